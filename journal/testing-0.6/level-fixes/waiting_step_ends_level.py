"""`ramp set v2 100 --at T` is allowed, since v2 has the level. Before T, `patch` takes the level from v2. The step then ends every
running key, with no --end-levels and no warning. The control leaves the patch out."""
from kit import *
def main():
    c = Cluster("c", *SMALL, "--meters", meters(LEVEL)); c.ok("deploy", "v2", "--meters", meters(LEVEL))
    need(c.send([vm("a", 8, c.log_time() + 1)]) == ["accepted"], "accepted"); t = ceil(c.log_time() + 35, 4)
    say(c.ok("ramp", "set", "v2", "100", "--at", iso(t)).stdout.strip())
    if not CONTROL:
        p = c.cli("patch", "v2", "--meters", meters({"name": "calls", "type": "call"})); say("patch:", p.returncode, p.stdout.strip(), p.stderr.strip(), c.status()["warnings"])
        need(c.log_time() < t - 5, "the patch came before the step")
    return "64 vCPU-seconds", f"{billed(c, t + 4, t + 12)} vCPU-seconds"
run(main)
