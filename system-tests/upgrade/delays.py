"""Measures what an upgrade costs in time. A busy machine decides much of that, so the figures fail no run."""
import threading
import time

from nodes import iso, say

WINDOW_S, GRACE_S = 2, 1
ACK_GOAL_S, WINDOW_GOAL_S = 0.5, 1


class Delays(threading.Thread):
    """Reads each smallest window from when it is due until it is final, from one node after another."""

    def __init__(self, cluster, nodes, sender):
        super().__init__(daemon=True)
        self.cluster, self.nodes, self.sender, self.latest_s = cluster, nodes, sender, 0

    def run(self):
        start_s, turn = int(time.time()) // WINDOW_S * WINDOW_S, 0
        while self.sender.going:
            due_s, turn = start_s + WINDOW_S + GRACE_S, turn + 1
            time.sleep(max(0.01, due_s - time.time()))
            if self.cluster.call(self.nodes[turn % len(self.nodes)], f"/v1/windows/{WINDOW_S}s/{iso(start_s)}")[1].get("status") == "final":
                self.latest_s = max(self.latest_s, time.time() - due_s)
                start_s += WINDOW_S

    def report(self, phase):
        """Of the time since the last report."""
        (ack_s, self.sender.lately_s), (late_s, self.latest_s) = (self.sender.lately_s, 0), (self.latest_s, 0)
        verdict = "within" if ack_s <= ACK_GOAL_S and late_s <= WINDOW_GOAL_S else "OVER"
        say(f"{phase}: the longest ack took {ack_s:.2f} s, and the latest window was {late_s:.2f} s late: {verdict} {ACK_GOAL_S} s and {WINDOW_GOAL_S} s")
