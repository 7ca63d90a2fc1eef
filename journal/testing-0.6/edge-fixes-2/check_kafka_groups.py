"""Two clusters read a topic each with the default group, through restarts and a forgotten group. Both must be exact."""
from edges import *
def body(rig):
    k = Kafka(rig); start = time.time(); cs = {t: Cluster(rig, *FAST, port=PORT + 20 * i, name=t) for i, t in enumerate(("usage", "usage2"))}; sent = dict.fromkeys(cs, 0)
    for t in cs: k.do("create", topic=t, partitions=2)
    def source(t, exe="./switchyard"): return rig.spawn([exe, "source", "kafka", "--brokers", k.address, "--topic", t, "--backfill", "--dir", cs[t].dir], t, env=cs[t].env())
    for turn in range(3):
        if turn == 1: k.do("forget-group")
        running = [source(t) for t in cs]
        for _ in range(12):
            for t in cs: k.produce(t, [event("acme") for _ in range(10)], _ % 2); sent[t] += 10
            time.sleep(1)
        until(lambda: any(p.poll() is not None for p in running) or sum(k.do("committed").values()) == sum(sent.values()), 60, "all is read")
        say([p.poll() for p in running])
        for p in running: p.terminate(); p.wait()
    got = {t: billed(c, "acme", 10, start, time.time())[0] for t, c in cs.items()}
    return got != sent, f"expected: {sent}; got: {got}"
main(body)
