"""A sink is paused in its long poll. Meanwhile --window is narrowed, and then set back, by a sink that is stopped before it has copied anything. The first
one goes on, finds its own choice, and stores its old position. The windows that were pruned are never copied again, and then count as empty.
In the control the first sink is killed instead. A link between sink and cluster holds the feed's call, so that each signal comes at a known point."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from pooler import *
import http.server, threading
def body(rig):
    c = Cluster(rig, *FAST); pg = Postgres(rig); hold, waiting, go = threading.Event(), threading.Event(), threading.Event()
    class Link(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            if self.path.startswith("/v1/changes") and hold.is_set(): hold.clear(); waiting.set(); go.wait(20)
            link = http.client.HTTPConnection("127.0.0.1", c.ports[0]); link.request("GET", self.path, headers=dict(self.headers)); reply = link.getresponse(); text = reply.read()
            self.send_response(reply.status); self.send_header("Content-Length", len(text)); self.end_headers(); self.wfile.write(text)
        def log_message(*_): pass
    server = http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 70), Link); server.handle_error = lambda *_: None; threading.Thread(target=server.serve_forever, daemon=True).start()
    args = ["sink", "postgres", "--database", pg.url, "--interval", "1s", "--window"]
    start = lambda name: rig.spawn(["./switchyard", *args, "2s,10s", "--url", f"http://127.0.0.1:{PORT + 70}"], name, env=c.env(SWITCHYARD_TOKEN=c.token))
    def at_feed(sink, number):
        go.clear(); waiting.clear(); hold.set(); until(waiting.is_set, 60, "the sink to ask", .02); sink.send_signal(number)
    def total():
        try: return sum(row[1] for row in in_postgres(pg, t, t + 2).values())
        except Harness: return "a refusal"
    t = int(time.time()) // 2 * 2 + 2; c.send([event("acme", at=t, value=1000)]); first = start("first"); until(lambda: total() == 1000, 90, "the copy")
    at_feed(first, signal.SIGKILL if CONTROL else signal.SIGSTOP); now = time.time(); c.send([event("other", at=now)]); c.call(f"/v1/windows/2s/{iso(now // 2 * 2)}?wait=10s"); go.set()
    c.must(*args, "2s=4s,10s", "--once")
    third = start("third"); at_feed(third, signal.SIGKILL); go.set()
    if not CONTROL: first.send_signal(signal.SIGCONT)
    time.sleep(8); c.must(*args, "2s,10s", "--once"); say(rig.log("first"), "missed:", pg.rows("select * from switchyard.missed")); got = total()
    return got not in (1000, "a refusal"), f"expected: {sum(row[1] for row in exported(c, t, t + 2).values())}, as export gives; got: {got}"
main(body)
