"""The billing cluster's source is restarted just as a restored copy's source starts, as a supervisor does with one that keeps being refused.
Both have a client.id, both find the group empty, and they divide the topic. The control has no client.id."""
from edges import *
def body(rig):
    k = Kafka(rig, settings="group.initial.rebalance.delay.ms=3000"); c = Cluster(rig, *FAST); start = time.time(); k.do("create", topic="usage", partitions=2)  # Kafka's default.
    open(rig.tmp + "/k", "w").write("" if CONTROL else "client.id=billing\n")
    source = lambda c, name: c.start(name, "source", "kafka", "--brokers", k.address, "--topic", "usage", "--backfill", "--config", rig.tmp + "/k")
    def produce(n):
        for p in (0, 1): k.produce("usage", [event("acme") for _ in range(n)], p)
        until(lambda: k.do("committed") == k.do("ends", topic="usage"), 60, "the sources")
    real = source(c, "first"); produce(5); c.must("backup", rig.tmp + "/b")
    copy = Cluster(rig, *FAST, "--await-restore", "--stock-job", port=PORT + 20, name="copy"); copy.must("restore", rig.tmp + "/b")
    real.terminate(); real.wait(); real = source(c, "real"); drill = source(copy, "drill")
    until(lambda: all(s.poll() is not None or "Reading" in rig.log(n) for s, n in ((real, "real"), (drill, "drill"))), 60, "both sources"); time.sleep(5); say(rig.log("real"), rig.log("drill"))
    if real.poll() is not None: return False, "the billing source refused, so the lag shows"
    produce(50); codes = real.poll(), drill.poll(); got = billed(c, "acme", 10, start, time.time())[0]
    return got != 110, f"expected: 110 events billed; got: {got}, and the sources' exit codes are {codes}"
main(body)
