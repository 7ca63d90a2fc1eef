"""A copy is restored beside a cluster that still bills, as in a drill, and its source is started with the same command and file of properties.
That file has a client.id, so neither source sees the other, and they divide the topic. The control has no client.id."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from edges import *
def body(rig):
    k = Kafka(rig); c = Cluster(rig, *FAST); start = time.time(); k.do("create", topic="usage", partitions=2)
    open(rig.tmp + "/k.properties", "w").write("" if CONTROL else "client.id=billing\n")
    source = lambda c, name: c.start(name, "source", "kafka", "--brokers", k.address, "--topic", "usage", "--backfill", "--config", rig.tmp + "/k.properties")
    def produce(n):
        for p in (0, 1): k.produce("usage", [event("acme") for _ in range(n)], p)
        until(lambda: k.do("committed") == k.do("ends", topic="usage"), 90, "the sources")
    real = source(c, "real"); produce(5); c.must("backup", rig.tmp + "/b")
    copy = Cluster(rig, *FAST, "--await-restore", "--stock-job", port=PORT + 20, name="copy"); copy.must("restore", rig.tmp + "/b")
    drill = source(copy, "drill"); until(lambda: drill.poll() is not None or "Reading" in rig.log("drill"), 60, "the second source"); time.sleep(3)
    produce(50); codes = real.poll(), drill.poll(); say(rig.log("real"), rig.log("drill")); got = billed(c, "acme", 10, start, time.time())[0]
    return got != 110, f"expected: 110 events billed; got: {got}, and the sources' exit codes are {codes}"
main(body)
