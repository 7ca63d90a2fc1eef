"""A sender's clock is fast. Its stop is accepted, `patch` adds the level, and then the start comes, dated after the patch and before the stop.
It bills for ever. In the control the stop also arrives after the patch."""
from kit import *
def main():
    c = Cluster("c", "--windows", "30s", "--lateness", "5s", "--grace", "1s", "--max-future", "70s")
    t = ceil(c.log_time(), 30); start, stop = vm("a", 8, t + 28), vm("a", 0, t + 29)
    if not CONTROL: need(c.send([stop]) == ["accepted"], "the stop is accepted")
    wait_for(c, t + 17)  # Workers commit every 15 s.
    c.ok("patch", "v1", "--meters", meters(LEVEL)); need(c.log_time() < t + 28, "the patch is quick")
    need(set(c.send([start] + [stop] * CONTROL)) == {"accepted"}, "the start is accepted")
    return "8 vCPU-seconds", f"{billed(c, t, t + 30)} vCPU-seconds"
run(main)
