#!/usr/bin/env python3
"""A job adds after `process` has returned and its window has sealed. The only record of that goes with one node's disk.

MODE=flip flips one bit of the record instead. --control restarts the node with its disk as it was."""
from ramps import *
import glob
def test():
    c = Cluster("--windows", "2s", "--lateness", "4s", "--grace", "1s", heap="512m")
    c.options += ["--jar", c.jar("""if (!e.meter().equals("slow")) { m.add(e.value()); return; } BigDecimal v = e.value();
        new Thread(() -> { try { Thread.sleep(14000); m.add("slow", v); } catch (Exception x) { } }).start();""")]
    with c:
        at = time.time(); c.send([event("acme", "slow", at)])
        say("sealed with", c.sealed(2, at)["totals"])
        say("stuck:", until("the version to be stuck", lambda: c.status().get("stuck")))
        def records(): return [(i, f) for i, p in enumerate(c.info()["processes"]) for f in glob.glob(p["data"] + "/**/*late-use*", recursive=True) for f in ([f] if os.path.isfile(f) else glob.glob(f + "/*"))]
        found = until("the record", records, 10); say("kept in", [f.replace(c.dir, "") for _, f in found])
        node, file = found[0]; c.signal(node, signal.SIGKILL); time.sleep(1)
        if CONTROL: pass
        elif os.environ.get("MODE") == "flip":
            data = bytearray(open(file, "rb").read()); data[len(data) // 2] ^= 1; open(file, "wb").write(data)
        else: shutil.rmtree(c.info()["processes"][node]["data"])
        c.run("up"); time.sleep(12)
        s = until("status", lambda: (lambda s: "stuck" in s and s)(c.status())); say("stuck:", s["stuck"], "warnings:", s["warnings"])
        good = "status still reports the missing addition"
        return good, good if s["stuck"] or "restate" in json.dumps(s["warnings"]) else f"status reports nothing, and the sealed window has {c.window(2, at)['totals']}"
main(test)
