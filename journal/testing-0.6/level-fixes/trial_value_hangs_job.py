"""A sound job prices each vCPU in turn, and the first is free. For a heartbeat with no value it is run with 2^30, and counts as hung,
so every tenant's windows stay pending. Release 0.5.0 bills on. In the control the heartbeat repeats the value."""
from kit import *
def main():
    job = jar('int n = e.value().intValue(); BigDecimal units = BigDecimal.ZERO;'
              'for (int i = 1; i < n; i++) units = units.add(new BigDecimal(12).divide(new BigDecimal(i), MathContext.DECIMAL64));'
              'm.setLevel(Meter.level("vcpu_seconds"), e.data().get("vm_id"), units);', DECLARES)
    c = Cluster("c", *SMALL, "--jar", job); t = ceil(c.log_time() + 2, 4)
    beat = dict(event("acme", "vm", t + 2), data={"vm_id": "a", **({"value": 4} if CONTROL else {})})
    need(c.send([event("acme", "vm", t, vm_id="a", value=4), beat]) == ["accepted"] * 2, "accepted")
    until(lambda: c.status()["stuck"] or usage(c, t, t + 8)[1].get("sealed"), 90, "stuck or sealed")
    stuck = c.status()["stuck"]
    return 176, f"stuck: {stuck[0]}" if stuck else billed(c, t, t + 8)
run(main)
