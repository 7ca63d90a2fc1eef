"""A steady sender that checks its own totals, for a cluster with windows of 10 s."""
import collections
import threading
import time

from nodes import event, iso, until

WINDOW_S = 10


class Broken(Exception):
    pass


def expect(holds, what):
    if not holds:
        raise Broken(what)


class Sender(threading.Thread):
    """Sends each batch until it counts, to one node after another, and notes the longest wait."""

    def __init__(self, cluster, nodes):
        super().__init__(daemon=True)
        self.cluster, self.nodes = cluster, nodes
        self.counts, self.longest_s, self.going = collections.Counter(), 0, True
        self.lately_s = 0  # The longest since a caller reset it.

    def run(self):
        turn = 0
        while self.going:
            began = time.time()
            events = [event(f"sender-{number}", at=began) for number in range(50)]
            while not self.counted(turn := turn + 1, events):
                time.sleep(0.01)
            self.counts[int(began) // WINDOW_S * WINDOW_S] += len(events)
            self.longest_s = max(self.longest_s, time.time() - began)
            self.lately_s = max(self.lately_s, time.time() - began)

    def counted(self, turn, events):
        nodes = self.nodes()
        results = nodes and self.cluster.call(nodes[turn % len(nodes)], "/v1/events", events)[1].get("results")
        return results and all(result["status"] in ("accepted", "duplicate") for result in results)

    def check(self):
        self.going = False
        self.join(60)
        expect(not self.is_alive(), "a batch never counted")
        for start_s, count in self.counts.items():
            path = f"/v1/windows/{WINDOW_S}s/{iso(start_s)}"
            rows = until(lambda: (reply := self.cluster.ask(path)[1]).get("sealed") and reply, 120, "sealing")["totals"]
            got = sum(row["count"] for row in rows if row["tenant"].startswith("sender-"))
            expect(got == count, f"{path} has {got} events of {count}")
        return f"all of {sum(self.counts.values())} events counted once; the longest wait for an ack was {self.longest_s:.1f} s"
