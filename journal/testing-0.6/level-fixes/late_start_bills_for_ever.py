"""A machine runs for 2 s. Its stop is accepted, `patch` then adds the level, and its start arrives late. It bills for ever, and
`export` says nothing. Release 0.5.0 bills 0. In the control the stop also arrives after the patch."""
from kit import *
def main():
    c = Cluster("c", "--windows", "2s,4s", "--lateness", "40s", "--grace", "1s")
    t0 = c.log_time() - 3; start, stop = vm("a", 8, t0), vm("a", 0, t0 + 2)
    if not CONTROL: need(c.send([stop]) == ["accepted"], "the stop is accepted")
    say(c.ok("patch", "v1", "--meters", meters(LEVEL)).stdout.strip())
    need(set(c.send([start] + [stop] * CONTROL)) == {"accepted"}, "the start is accepted")
    t = ceil(c.log_time() + 1, 4); c.sealed(4, t + 4)
    done = c.ok("export", "--from", iso(t), "--to", iso(t + 8)); say("export:", done.stdout, done.stderr)
    reply = sealed_usage(c, t, t + 8); say("usage:", reply); time.sleep(2); say("status:", c.status()["warnings"])
    return "0 vCPU-seconds after the stop", f"{value(reply['adjusted_totals'])} vCPU-seconds after the stop"
run(main)
