"""A jar that spells a level's keys anew (`VM-a` for `vm-a`) takes traffic by a road that has no trial, and a stopped machine bills for ever.
Name the road: rollback (the default), waiting, restate, slow, quiet, guarded or move. In the control the new build spells the keys as before."""
from kit import *
ROAD = next((a for a in sys.argv[1:] if a[0] != "-"), "rollback"); NEW = ["--set", "prefix=" + ("vm-" if CONTROL else "VM-"), "--set", "other=1"]
def main():
    job = jar(SETS.replace('e.data().get("vm_id")', 'prefix + e.data().get("vm_id")'), DECLARES +
              'String prefix; public void configure(Map<String, String> s) { prefix = s.get("prefix"); try { Thread.sleep(Long.parseLong(s.getOrDefault("load_ms", "0"))); } catch (InterruptedException x) {} }')
    shape = ["--windows", "1s,4s", "--lateness", "4s", "--grace", "1s"] if ROAD == "quiet" else SMALL
    c = Cluster("c", *shape, "--jar", job, "--set", "prefix=vm-")
    t0 = ceil(c.log_time() + 1, 4); need(c.send([vm("a", 8, t0)]) == ["accepted"], "the start is accepted"); need(billed(c, t0, t0 + 4) == 32, "it bills")
    def tried(*command):
        done = c.cli(*command); say(*command[:3], "exits", done.returncode, done.stdout.strip()[-300:], done.stderr.strip()); need(done.returncode < 2, "an answer"); return done.returncode == 0
    if ROAD == "rollback":
        c.ok("deploy", "v2", "--jar", job, "--set", "prefix=vm-"); c.ok("ramp", "set", "v2", "100"); wait_for(c, c.log_time() + 8)
        tried("patch", "v1", *NEW); tried("rollback")
    if ROAD == "waiting":
        c.ok("deploy", "v2", "--jar", job, "--set", "prefix=vm-"); at = ceil(c.log_time() + 24, 4); c.ok("ramp", "set", "v2", "100", "--at", iso(at))
        tried("patch", "v2", *NEW); wait_for(c, at)
    if ROAD == "restate":
        c.ok("deploy", "v2", "--jar", job, *NEW); tried("restate", "--from", iso(t0), "--to", iso(t0 + 4), "--with", "v2")
    if ROAD == "slow": tried("patch", "v1", *NEW, "--set", "load_ms=11000")
    if ROAD == "quiet": wait_for(c, t0 + 132); tried("patch", "v1", *NEW)
    if ROAD == "guarded":
        c.ok("deploy", "v2", "--jar", job, *NEW)
        if tried("ramp", "start", "v2", "--steps", "100", "--over", "4s"):
            until(lambda: c.send([event("acme")]) and c.status()["ramp"]["phase"] in ("complete", "stopped", "rolled_back"), 90, "the plan ends"); say(c.status()["ramp"]["phase"])
    if ROAD == "move":
        c.ok("backup", tmp() + "/b", "--close"); c.ok("down"); c = Cluster("n", *shape, "--await-restore", "--jar", job, *NEW, offset=20)
        if not tried("restore", tmp() + "/b", "--nothing-lost"): return "a refusal", "a refusal"
    wait_for(c, c.log_time() + 8); need(c.send([vm("a", 0, c.log_time())]) == ["accepted"], "the stop is accepted")
    t = ceil(c.log_time() + 1, 4); got = billed(c, t, t + 8); say("warnings:", c.status()["warnings"])
    return "0 vCPU-seconds after the stop", f"{got} vCPU-seconds after the stop"
run(main)
