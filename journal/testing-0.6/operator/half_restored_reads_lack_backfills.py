"""A restore from an archive loses its connection at its last step, the backfills. Each reader is then asked for a span with 1 in time and 1,000 backfilled.
Each must refuse, or give 1,001. --control lets the restore end."""
from kit import *
import http.server, threading
def main():
    L, _ = size_beginning_soon(120); place = tmp() + "/archive"; a = Cluster("a", *shape(large=L), "--archive", place); t = ceil(time.time(), 2)
    need(a.send([event("acme", at=t)]) == ["accepted"], "accepted"); a.sealed(2, t + 2)
    need(a.send([event("acme", at=t, value=1000)], backfill=True) == ["adjusted"], "adjusted"); say(invoice(a, t, t + 2)); catch_up(a); lose(a)
    b = Cluster("b", *shape(large=L), "--await-restore", "--stock-job", "--archive", tmp() + "/second", offset=20); reached = threading.Event()
    class Proxy(http.server.BaseHTTPRequestHandler):
        def log_message(self, *_): pass
        def do_GET(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if "backfill=true" in self.path and not CONTROL: return reached.set()
            link = http.client.HTTPConnection("127.0.0.1", b.ports[0]); link.request(self.command, self.path, body or None, dict(self.headers)); r = link.getresponse(); text = r.read()
            self.send_response(r.status)
            for k, v in r.getheaders():
                if k.lower() not in ("content-length", "transfer-encoding", "connection"): self.send_header(k, v)
            self.send_header("Content-Length", len(text)); self.send_header("Connection", "close"); self.end_headers(); self.wfile.write(text)
        do_POST = do_GET
    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 90), Proxy).serve_forever, daemon=True).start()
    restore = subprocess.Popen(["./switchyard", "restore", place, "--url", f"http://127.0.0.1:{PORT + 90}"], env=dict(os.environ, SWITCHYARD_TOKEN=b.token)); atexit.register(restore.kill)
    need(restore.wait(120) == 0 if CONTROL else reached.wait(120), "the restore reaches its backfills"); restore.kill(); time.sleep(10); got = {}
    code, reply = usage(b, t, t + 2); say("usage", code, reply)
    if code == 200 and reply.get("sealed"): got["usage"] = amounts(reply["adjusted_totals"]).get("m")
    rows = amounts(export(b, t, t + 2)); say("export", rows)
    if not isinstance(rows, str): got["export"] = rows.get("m")
    done = show(b.cli("events", "--tenant", "acme", "--from", iso(t), "--to", iso(t + 2)))
    if done.returncode == 0: got["events"] = sum(json.loads(line)["event"]["data"]["value"] for line in done.stdout.splitlines())
    say(b.call(f"/v1/invoice-standing?from={iso(t)}&to={iso(t + 2)}"), b.status()["warnings"])
    if show(b.cli("backup", tmp() + "/backup")).returncode == 0:
        lose(b); c = Cluster("c", *shape(large=L), "--await-restore", "--stock-job", offset=40); show(c.ok("restore", tmp() + "/backup")); time.sleep(3)
        rows = amounts(export(c, t, t + 2)); say("export, restored from that backup:", rows)
        if not isinstance(rows, str): got["backup"] = rows.get("m")
    return dict.fromkeys(got, 1001), got
run(main)
