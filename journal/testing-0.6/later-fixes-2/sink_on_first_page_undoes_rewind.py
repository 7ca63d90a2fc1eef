"""A sink is paused in its first page, which began at position 0. Meanwhile --window is narrowed, and set back by a sink that is stopped before it has
copied anything. The first finds position 0 as it left it, and advances. In the control it is killed instead. A link holds one call, so each signal comes at a known point."""
from pooler import *
import http.server, threading
def body(rig):
    c = Cluster(rig, *FAST); pg = Postgres(rig); wanted, waiting, go = [], threading.Event(), threading.Event()
    class Link(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            if any(part in urllib.parse.unquote(self.path) for part in wanted): wanted.clear(); say("holding", self.path); waiting.set(); go.wait(60)
            link = http.client.HTTPConnection("127.0.0.1", c.ports[0]); link.request("GET", self.path, headers=dict(self.headers)); reply = link.getresponse(); text = reply.read()
            self.send_response(reply.status); self.send_header("Content-Length", len(text)); self.end_headers(); self.wfile.write(text)
        def log_message(*_): pass
    server = http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 70), Link); server.handle_error = lambda *_: None; threading.Thread(target=server.serve_forever, daemon=True).start()
    args = ["sink", "postgres", "--database", pg.url, "--interval", "1s", "--window"]
    def start_until(name, call, number):
        go.clear(); waiting.clear(); wanted.append(call)
        sink = rig.spawn(["./switchyard", *args, "2s,10s", "--url", f"http://127.0.0.1:{PORT + 70}"], name, env=c.env(SWITCHYARD_TOKEN=c.token))
        until(waiting.is_set, 30, "the sink to ask", .02); time.sleep(1.5); sink.send_signal(number); go.set(); return sink
    def total():
        try: return sum(row[1] for row in in_postgres(pg, t, t + 2).values())
        except Harness: return "a refusal"
    t = int(time.time()) // 2 * 2 + 2; c.send([event("acme", at=t, value=1000), event("other", at=t + 4)]); c.await_sealed(2, t + 4)
    first = start_until("first", "2s/" + iso(t + 4), signal.SIGKILL if CONTROL else signal.SIGSTOP)
    c.must(*args, "2s=4s,10s", "--once"); start_until("third", "/v1/changes", signal.SIGKILL)
    if not CONTROL: first.send_signal(signal.SIGCONT)
    time.sleep(5); c.must(*args, "2s,10s", "--once"); say(rig.log("first"), "missed:", pg.rows("select * from switchyard.missed")); got = total()
    return got not in (1000, "a refusal"), f"expected: {sum(row[1] for row in exported(c, t, t + 2).values())}, as export gives; got: {got}"
main(body)
