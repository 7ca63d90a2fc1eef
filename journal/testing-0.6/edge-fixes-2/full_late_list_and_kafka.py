"""A Kafka backlog of one tenant has grown too late, and is larger than the late list. Another tenant's timely events follow it.
Default: this release's source. `late bill` must not exit 0 while refused events are unbilled.
--old: the source of 0.5.0 ($OLD5), and a cluster that it founded and that is not finalized. The timely events must count.
--control: the backlog fits the list. It needs about 4.5 GB of disk."""
import edges
from machines import *
OLD = "--old" in sys.argv
def main():
    rig = edges.Rig(); root = os.environ["OLD5"] if OLD else "."
    try:
        k = edges.Kafka(rig); k.do("create", topic="usage", partitions=1)
        with Cluster("--windows", "2s,10s", "--lateness", "30s", "--grace", "1s", root=root, heap="1g") as c:
            c.root = "."
            for n in (1, 2, 3) if OLD else (): c.stop(n); c.start(n); c.settle()
            at = int(time.time()) // 10 * 10 - 600; sent = 0
            def billed(tenant, start, end):
                path = f"/v1/usage?tenant={tenant}&from={iso(start // 10 * 10)}&to={iso(end // 10 * 10 + 10)}"
                return sum(x["count"] for x in until(lambda: (lambda r: "adjusted_totals" in r and r)(c.ask(path)[1]), 90, "usage")["adjusted_totals"])
            # Most of the backlog goes by HTTP, to spare the disk. It stops short of the limit, so all of it is listed.
            while sent < (500 if CONTROL else 8800):
                es = [event("flood", at=at, text="x" * 60_000) for _ in range(50)]
                until(lambda: c.verdicts(es) == ["refused"] * 50, 60, "refusals"); sent += 50
            source = rig.spawn([root + "/switchyard", "source", "kafka", "--brokers", k.address, "--topic", "usage", "--url", f"http://127.0.0.1:{c.port(1)}"], "source", env=c.env)
            settled = lambda: k.do("committed") == k.do("ends", topic="usage")
            k.produce("usage", [event("flood", at=at, text="x" * 60_000) for _ in range(200)]); until(settled, 30); time.sleep(8)
            k.produce("usage", [event("flood", at=at, text="x" * 1000) for _ in range(30_000)]); sent += 30_200
            began = time.time(); k.produce("usage", [event("quiet") for _ in range(100)]); ended = time.time()
            until(settled, 40); say("committed", k.do("committed"), "of", k.do("ends", topic="usage"), "source", source.poll(), rig.log("source")[-700:])
            quiet = billed("quiet", began, ended); say("the other tenant:", quiet, c.status().get("warnings"))
            d = c.cli("late", "bill", timeout=400); say("late bill exits", d.returncode, d.stdout, d.stderr)
            until(settled, 60); time.sleep(3); flood = billed("flood", at, at); page = c.ask("/v1/late-events?limit=1")[1]
            say("billed", flood, "of", sent, "listed", len(page["events"]), "dropped", page["dropped"], "warnings", c.status().get("warnings"), "the other tenant:", billed("quiet", began, ended))
            return (100, quiet) if OLD else ("no false all-clear", "no false all-clear" if d.returncode or flood == sent else f"exit 0 with {flood} of {sent} billed")
    finally: rig.close()
run(main)
