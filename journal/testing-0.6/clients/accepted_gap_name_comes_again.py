"""The source was once given --accept-gap usage-0@0, and keeps it. The topic is made again, which the operator accepts too.
The new topic's first 200 records are then deleted unread, and the old option passes them. The control has dropped the old option."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from edges import *
import re
def body(rig):
    k = Kafka(rig); c = Cluster(rig, *FAST); start = time.time()
    k.do("create", topic="usage")
    def run(name, through, *gaps):
        source = c.start(name, "source", "kafka", "--brokers", k.address, "--topic", "usage", "--backfill", *[f"--accept-gap={gap}" for gap in gaps])
        until(lambda: source.poll() is not None or k.do("committed").get("usage-0") == through, 90, "the source")
        if source.poll() is None: source.terminate()
        say(name, "exited", source.wait(60), rig.log(name).strip())
        return source.returncode
    named = lambda name: re.search(r"add --accept-gap (\S+)", rig.log(name))[1]
    produce = lambda n: k.produce("usage", [event("acme") for _ in range(n)])
    run("empty", 0); produce(20); k.do("trim", topic="usage", before=10)
    run("gap", 20); run("gap-accepted", 20, named("gap"))
    k.do("delete", topic="usage"); k.do("forget-producers"); time.sleep(2); k.do("create", topic="usage")
    run("made-again", 0, named("gap"))
    gaps = [named("made-again")] + [named("gap")] * (not CONTROL)
    run("made-again-accepted", 0, *gaps)
    produce(250); k.do("trim", topic="usage", before=200)
    code = run("second-gap", 250, *gaps)
    if code not in (0, 1): raise Harness(f"the source exited {code}")
    return code == 0, f"expected: exit 1 at offsets 0 to 199; got: exit {code}, with {billed(c, 'acme', 10, start, time.time())[0]} of 270 events billed and 10 given up"
main(body)
