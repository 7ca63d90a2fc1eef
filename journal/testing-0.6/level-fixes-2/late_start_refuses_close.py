"""After `patch` adds a level and a start comes late, `backup --close` is refused, and advises what cannot be done. It should close and wait.
In the control there is no late start."""
from kit import *
def main():
    c = Cluster("c", "--windows", "2s,4s", "--lateness", "20s", "--grace", "1s"); t = c.log_time() - 1
    c.ok("patch", "v1", "--meters", meters(LEVEL)); need(c.send([event("acme") if CONTROL else vm("a", 8, t)]) == ["accepted"], "accepted"); time.sleep(6)
    done = c.cli("backup", tmp() + "/b", "--close"); say(done.stderr.strip()[-300:])
    return "exit 0", f"exit {done.returncode}"
run(main)
