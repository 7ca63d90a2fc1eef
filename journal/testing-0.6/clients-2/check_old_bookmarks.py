"""Bookmarks that an older source (the argument, OLD4 or OLD5, names a built checkout) wrote must place this release's source once the group is forgotten:
with auto.offset.reset=latest, an added partition, records that were deleted unread, and another --dead-letters."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from edges import *
def body(rig):
    k = Kafka(rig); old = os.environ[sys.argv[1]] + "/switchyard"; folder = rig.tmp + "/cluster"; start = time.time()
    env = {**os.environ, "SWITCHYARD_JAVA_OPTS": "-Xmx384m"}
    cli = lambda *args: subprocess.run([old, *args, "--dir", folder], env=env, capture_output=True, text=True)
    rig.undo.append(lambda: cli("down")); cli("up", "--port", str(PORT), *FAST).check_returncode()
    open(rig.tmp + "/k.properties", "w").write("\ufeffauto.offset.reset = latest \r\n")
    args = ["source", "kafka", "--brokers", k.address, "--topic", "usage", "--backfill", "--config", rig.tmp + "/k.properties"]
    def run(name, source):
        until(lambda: source.poll() is not None or k.do("committed") == k.do("ends", topic="usage"), 90, name)
        return source
    produce = lambda n, p: k.produce("usage", [event("acme") for _ in range(n)], p)
    k.do("create", topic="usage", partitions=2); produce(7, 0); produce(7, 1)
    source = run("old", rig.spawn([old, *args, "--dir", folder], "old", env=env))
    produce(50, 0); produce(50, 1); run("old", source).terminate(); source.wait(); cli("down")
    k.do("forget-group"); k.do("grow", topic="usage", partitions=3); k.do("forget-producers")
    for p in range(3): produce(100, p)
    k.do("trim", topic="usage", before=67)
    c = Cluster(rig); args += ["--dead-letters", "other"]
    code = run("gap", c.start("gap", *args)).poll(); say(code, rig.log("gap"))
    run("new", c.start("new", *args, "--accept-gap", "usage-0@57-66"))
    got = code, "offsets 57 to 66" in rig.log("gap"), billed(c, "acme", 10, start, time.time())[0]
    return got != (1, True, 390), f"expected: (1, True, 390); got: {got}"
main(body)
