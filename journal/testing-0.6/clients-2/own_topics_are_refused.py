"""Two clusters read a topic each from one Kafka, with the default group. They share no record, and 0.5.0 bills both exactly. This release refuses the second
source. Its advice, an own --group, skips the backlog under auto.offset.reset=latest. The sources run first as 0.5.0 ($OLD5), as do the nodes
throughout. In the control the sources stay at 0.5.0."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from edges import *
def body(rig):
    old = "./switchyard"; new = old if CONTROL else os.path.abspath("switchyard"); k = Kafka(rig); os.chdir(os.environ["OLD5"])
    c = {"eu": Cluster(rig, *FAST, name="eu"), "us": Cluster(rig, *FAST, port=PORT + 20, name="us")}; start = time.time()
    open(rig.tmp + "/k.properties", "w").write("auto.offset.reset=latest\n")
    def caught_up(source, topic, group="switchyard"):
        until(lambda: source.poll() is not None or k.do("committed", group=group).get(topic + "-0") == k.do("ends", topic=topic)[topic + "-0"], 90, topic); return source
    def run(program, topic, group="switchyard"):
        source = rig.spawn([program, "source", "kafka", "--brokers", k.address, "--topic", topic, "--group", group, "--backfill", "--config", rig.tmp + "/k.properties", "--dir", c[topic].dir], topic)
        return caught_up(source, topic, group)
    produce = lambda topic, n: k.produce(topic, [event("acme") for _ in range(n)])
    for topic in c: k.do("create", topic=topic)
    sources = {topic: run(old, topic) for topic in c}
    for topic in c: produce(topic, 50); caught_up(sources[topic], topic)
    for topic in c: sources[topic].terminate(); sources[topic].wait(); produce(topic, 200)
    run(new, "eu"); second = run(new, "us")
    if "its own --group" in rig.log("us"): second = run(new, "us", "us")
    say(rig.log("us")); got = billed(c["us"], "acme", 10, start, time.time())[0]
    return got != 250, f"expected: 250 events billed; got: {got}, and the source's exit code is {second.poll()}"
main(body)
