"""One tenant sends 600 MB of late events after another's ten. Each that was refused must be billed by `late bill`, and the other tenant is still served."""
from rig import *
import collections
def main():
    c = Cluster("c", *FAST, heap="1g"); at = c.log_time() // 10 * 10 - 600; seen = collections.Counter()
    def late(tenant, n, **data):
        reply = c.call("/v1/events", [event(tenant, at=at, **data) for _ in range(n)])[1]
        return ["full" if "late list" in r.get("detail", "") else r["status"] for r in reply["results"]]
    need(late("quiet", 10) == ["refused"] * 10, "refusals")
    while seen["refused"] < 10_000 and seen["full"] < 500: seen.update(late("flood", 50, text="x" * 60_000)); time.sleep(.05)
    say(seen); served = late("quiet", 10), c.send([event("flood")])
    time.sleep(35); say(c.status().get("warnings")); done = c.cli("late", "bill", timeout=600); say(done.stdout, done.stderr); time.sleep(3)
    def billed(tenant): return count(until(lambda: c.call(f"/v1/usage?tenant={tenant}&from={iso(at)}&to={iso(at + 10)}"), 60, "usage")[1].get("adjusted_totals"))
    say(subprocess.run(f"du -sm {c.dir}/*/refusals {c.dir}/*/*/refusals", shell=True, capture_output=True, text=True).stdout)
    after = late("flood", 1); c.ok("down"); c.ok("up"); c.load()
    return ((["refused"] * 10, ["accepted"]), 3, 20, True, ["refused"], seen["full"]), (served, done.returncode, billed("quiet"), billed("flood") >= seen["refused"], after, c.json("late")["dropped"])
run(main)
