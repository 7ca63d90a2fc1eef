"""A source with auto.offset.reset=latest has run without rights to its topic of bookmarks. The brokers forget its group in an outage (a week by
default, a minute here). The source refuses to start, and advises giving it those rights. With them it makes an empty topic, takes that for
proof of a new group, and skips 200 records that Kafka still has. In the control it has the rights from the start."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from edges import *
MARKS = "usage.dead-letters.bookmarks"
def body(rig):
    k = Kafka(rig, settings="""offsets.retention.minutes=1
offsets.retention.check.interval.ms=1000
authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
allow.everyone.if.no.acl.found=true""")
    c = Cluster(rig, *FAST); start = time.time(); k.do("create", topic="usage"); open(rig.tmp + "/k.properties", "w").write("auto.offset.reset=latest\n")
    if not CONTROL: k.do("deny", topic=MARKS)
    produce = lambda n: k.produce("usage", [event("acme") for _ in range(n)])
    def run(name, more=0):
        source = c.start(name, "source", "kafka", "--brokers", k.address, "--topic", "usage", "--backfill", "--config", rig.tmp + "/k.properties")
        caught_up = lambda: until(lambda: source.poll() is not None or k.do("committed") == k.do("ends", topic="usage"), 90, "the source")
        caught_up()
        if source.poll() is None: produce(more); caught_up(); time.sleep(3); source.terminate()
        say(name, "exited", source.wait(60), rig.log(name).strip())
        return source.returncode
    if run("first", 50) == 1: return False, "the source refuses to run without bookmarks"
    produce(200); until(lambda: not k.do("committed"), 150, "the offsets to expire", 2)
    code = run("second")
    if "Let the source create" in rig.log("second"): k.do("allow"); time.sleep(1); code = run("third")
    got = billed(c, "acme", 10, start, time.time())[0]
    return code == 0 and got != 250, f"expected: 250 events billed, or exit 1; got: exit {code}, with {got} billed"
main(body)
