"""A group that the brokers have forgotten passes for a new one, and the source says nothing of 200 records that were deleted unread.

By default the operator has made the topic of bookmarks with the brokers' default policy, so it is emptied as the offsets expire.
With --rights the source had no right to that topic, refuses to start, and is given the rights as it advises.
Retention and the life of offsets, a week each by default, are a minute here. In the control the source makes the topic itself."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from edges import *
RIGHTS, MARKS = "--rights" in sys.argv, "usage.dead-letters.bookmarks"
def body(rig):
    k = Kafka(rig, settings="""offsets.retention.minutes=1
offsets.retention.check.interval.ms=1000
log.retention.ms=60000
log.retention.check.interval.ms=1000
log.initial.task.delay.ms=1000
authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
allow.everyone.if.no.acl.found=true""")
    c = Cluster(rig, *FAST); start = time.time()
    k.do("create", topic="usage")
    if not CONTROL: k.do("deny" if RIGHTS else "create", topic=MARKS)
    def run(name, through):
        source = c.start(name, "source", "kafka", "--brokers", k.address, "--topic", "usage", "--backfill")
        until(lambda: source.poll() is not None or k.do("committed").get("usage-0") == through, 90, "the source")
        if source.poll() is None: time.sleep(3); source.terminate()
        say(name, "exited", source.wait(60), rig.log(name).strip())
        return source.returncode
    produce = lambda n: k.produce("usage", [event("acme") for _ in range(n)])
    produce(50)
    if run("first", 50) == 1 and MARKS in rig.log("first"): return False, "the source refuses to run without lasting bookmarks"
    produce(200)
    until(lambda: not k.do("committed") and not k.do("read", topic="usage") and (CONTROL or RIGHTS or not k.do("read", topic=MARKS)), 150, "retention", 2)
    produce(50)
    code = run("second", 300)
    if RIGHTS and not CONTROL and "Let the source create" in rig.log("second"):
        k.do("allow"); time.sleep(1); code = run("third", 300)
    if code not in (0, 1): raise Harness(f"the source exited {code}")
    return code == 0, f"expected: exit 1 at offsets 50 to 249; got: exit {code}, with {billed(c, 'acme', 10, start, time.time())[0]} of 300 events billed"
main(body)
