"""An heir's two sources have a client.id, and some partitions are idle. Then damaged records around a sound one, and a new group with `latest` whose dead letters' topic was made beforehand."""
from edges import *
def body(rig):
    k = Kafka(rig); c = Cluster(rig, *FAST); k.do("create", topic="usage", partitions=4); open(rig.tmp + "/k", "w").write("client.id=billing\nauto.offset.reset=latest\n")
    def source(name, topic="usage"):
        s = c.start(name, "source", "kafka", "--brokers", k.address, "--topic", topic, "--backfill", "--config", rig.tmp + "/k")
        until(lambda: s.poll() is not None or "Reading" in rig.log(name), 60, name); time.sleep(4); say(name, s.poll(), rig.log(name)); return s
    caught_up = lambda: until(lambda: k.do("committed") == k.do("ends", topic="usage"), 40, "the sources")
    old = source("old"); [k.produce("usage", [event("acme")], p) for p in range(3)]; caught_up(); old.terminate(); old.wait(); c.must("backup", rig.tmp + "/b"); c.must("down")
    c = Cluster(rig, *FAST, "--await-restore", "--stock-job", port=PORT + 20, name="heir"); c.must("restore", rig.tmp + "/b")
    one = source("one"); two = source("two")
    k.do("produce", topic="usage", records=[{"value": v, "partition": 0} for v in ['{"a": [', json.dumps(event("sound")), "]}", "{", json.dumps(event("sound")), ","]]); caught_up()
    codes = one.poll(), two.poll(); [(s.terminate(), s.wait()) for s in (one, two)]; say(rig.log("one"), rig.log("two"))
    k.do("create", topic="new"); k.do("create", topic="new.dead-letters"); k.produce("new", [event("history")]); source("new", "new")
    return codes != (None, None), f"expected: both run; got: exit codes {codes}"
main(body)
