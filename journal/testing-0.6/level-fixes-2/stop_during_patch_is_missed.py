"""Machines stop, on time, while `patch` adds their level. Each had run for 10 ms, and its start arrives after the patch has returned.
Those that ran while the old build was handing over bill for ever. In the control the stops also arrive after the patch."""
from kit import *
import threading
def at_ms(key, vcpus, ms): return dict(vm(key, vcpus, 0), time=iso(ms // 1000)[:-1] + f".{ms % 1000:03}Z")
def main():
    c = Cluster("c", "--windows", "2s,4s", "--lateness", "20s", "--grace", "1s")
    new = ["--meters", meters(LEVEL)] if "stock" in sys.argv else ["--jar", jar(SETS, DECLARES + "public void configure(Map<String, String> s) { try { Thread.sleep(2000); } catch (InterruptedException x) {} }")]
    done, later = [], []; patch = threading.Thread(target=lambda: done.append(c.ok("patch", "v1", *new))); patch.start()
    while patch.is_alive():
        ms = int(time.time() * 1000); stop = at_ms(str(ms), 0, ms); later += [at_ms(str(ms), 8, ms - 10)] + [stop] * CONTROL
        if not CONTROL: need(c.send([stop]) == ["accepted"], "the stop is accepted")
        time.sleep(.1)
    need(done and set(c.send(later)) == {"accepted"}, "the starts are accepted")
    t = ceil(c.log_time() + 2, 4); got = billed(c, t, t + 4); say("warnings:", c.status()["warnings"])
    return "0 vCPU-seconds after the last stop", f"{got} vCPU-seconds after the last stop"
run(main)
