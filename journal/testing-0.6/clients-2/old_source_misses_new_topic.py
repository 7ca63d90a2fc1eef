"""This release's source writes its bookmarks. The source then goes back to 0.5.0 (a built checkout in $OLD5), against nodes of 0.5.0 throughout.
While it is stopped, the topic is deleted and made again. 0.5.0 cannot read the topic's id from the new bookmarks, so it names no gap, and with
auto.offset.reset=latest it also skips the new topic's first records. In the control 0.5.0 wrote the bookmarks."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from edges import *
def body(rig):
    new = os.path.abspath("switchyard"); k = Kafka(rig); os.chdir(os.environ["OLD5"]); c = Cluster(rig, *FAST); start = time.time()
    k.do("create", topic="usage"); open(rig.tmp + "/k.properties", "w").write("auto.offset.reset=latest\n")
    produce = lambda n: k.produce("usage", [event("acme") for _ in range(n)])
    def run(program, name, more=0):
        source = rig.spawn([program, "source", "kafka", "--brokers", k.address, "--topic", "usage", "--backfill", "--config", rig.tmp + "/k.properties", "--dir", c.dir], name)
        caught_up = lambda: until(lambda: source.poll() is not None or k.do("committed") == k.do("ends", topic="usage"), 90, "the source")
        caught_up()
        if source.poll() is None: produce(more); caught_up(); time.sleep(3); source.terminate()
        say(name, "exited", source.wait(60), rig.log(name).strip()); return source.returncode
    if run("./switchyard" if CONTROL else new, "first", 50): raise Harness("the first source failed")
    k.do("delete", topic="usage"); k.do("forget-producers"); time.sleep(2); k.do("create", topic="usage"); produce(80)
    code = run("./switchyard", "second")
    return code == 0, f"expected: exit 1, naming the topic that was made again; got: exit {code}, with {billed(c, 'acme', 10, start, time.time())[0]} of 130 events billed"
main(body)
