"""A throwaway local cluster for the scripts of known issues. Run them from the root of a checkout."""
import http.client, json, os, shutil, signal, subprocess, sys, tempfile, threading, time, traceback, uuid
from datetime import datetime, timezone

CONTROL = "--control" in sys.argv

def iso(t):
    text = datetime.fromtimestamp(t, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%f")[:-3]
    return (text[:-4] if text.endswith(".000") else text) + "Z"
def secs(text): return datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp()
def say(*a): print(time.strftime("%H:%M:%S"), *a, flush=True)
def event(tenant, meter="m", at=None, **data):
    return {"id": uuid.uuid4().hex, "source": "s", "subject": tenant, "type": meter, "time": iso(at or time.time()), "data": {"value": 1, **data}}
def sleep_until(t): time.sleep(max(0, t - time.time()))

class Harness(Exception):
    """The script could not do what it set out to do, which says nothing about the bug."""

def until(what, test, within=60, every=.3):
    end = time.time() + within
    while time.time() < end:
        found = test()
        if found: return found
        time.sleep(every)
    raise Harness("timed out waiting for " + what)

class Cluster:
    """Three nodes in a temp folder. Leaving the `with` stops them and deletes it."""
    def __init__(self, *options, heap="768m", port=None):
        self.port = port or int(os.environ.get("PORT", 20000))
        self.tmp = tempfile.mkdtemp(prefix="sy-"); self.dir = self.tmp + "/c"
        self.options, self.heap, self.stopping = list(options), heap, threading.Event()
    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        done = self.cli("up", "--port", str(self.port), *self.options)
        if done.returncode: self.__exit__(); raise Harness("up failed: " + done.stderr)
        self.refresh()
        return self
    def refresh(self):
        self.token = self.info()["token"]
        self.ports = [int(node["url"].rsplit(":", 1)[1]) for node in self.info()["processes"]]
    def __exit__(self, *_):
        self.stopping.set(); self.cli("down")
        if not os.environ.get("KEEP"): shutil.rmtree(self.tmp, ignore_errors=True)
    def file(self, name, value):
        with open(f"{self.tmp}/{name}", "w") as out: out.write(value if isinstance(value, str) else json.dumps(value))
        return f"{self.tmp}/{name}"
    def cli(self, *args, timeout=170):
        env = dict(os.environ, SWITCHYARD_JAVA_OPTS="-Xmx" + self.heap)
        return subprocess.run(["./switchyard", *args, "--dir", self.dir], env=env, capture_output=True, text=True, timeout=timeout)
    def run(self, *args, must=True, timeout=170):
        """A command whose output is shown."""
        done = self.cli(*args, timeout=timeout)
        say("$ switchyard", " ".join(args).replace(self.tmp + "/", ""), "-> exit", done.returncode, (done.stdout + done.stderr).strip()[:700])
        if must and done.returncode: raise Harness(args[0] + " failed")
        return done
    def info(self): return json.load(open(self.dir + "/cluster.json"))
    def signal(self, node, number):
        """Signals a node and its workers, if the pid is still that node's."""
        pid = self.info()["processes"][node]["pid"]
        try:
            if self.dir in open(f"/proc/{pid}/cmdline").read(): os.killpg(pid, number); return True
        except OSError: pass
        return False
    def call(self, path, body=None, node=0, timeout=30):
        link = http.client.HTTPConnection("127.0.0.1", self.ports[node], timeout=timeout)
        if body is not None and not isinstance(body, (bytes, str)): body = json.dumps(body)
        try:
            link.request("GET" if body is None else "POST", path, body, {"Authorization": "Bearer " + self.token, "Content-Type": "application/json"})
            reply = link.getresponse(); text = reply.read()
            try: return reply.status, json.loads(text)
            except ValueError: return reply.status, {"text": text}
        except (OSError, http.client.HTTPException) as e: return 0, {"error": repr(e)}
        finally: link.close()
    def get(self, path, node=0): return self.call(path, node=node)[1]
    def send(self, events, want="accepted", node=0):
        """Sends until each event has a verdict, and insists on that verdict or `duplicate`."""
        path = "/v1/events" + ("?backfill=true" if want == "adjusted" else "")
        for _ in range(60):
            results = self.call(path, events, node)[1].get("results")
            if results:
                odd = [r for r in results if r["status"] not in (want, "duplicate", "unknown")]
                if odd: raise Harness(f"wanted {want}, got {odd[0]}")
                events = [e for e, r in zip(events, results) if r["status"] == "unknown"]
                if not events: return
            time.sleep(.5)
        raise Harness("events got no verdict")
    def background(self, make, every=.25):
        """Sends make() again and again, until the cluster stops."""
        def loop():
            for _ in range(int(900 / every)):
                if self.stopping.wait(every): return
                self.call("/v1/events", make(), timeout=5)
        threading.Thread(target=loop, daemon=True).start()
    def jar(self, body, members="", name="job"):
        """Builds a job whose process(Event e, Meters m) has that body."""
        out = f"{self.tmp}/{name}"; os.makedirs(out + "/META-INF/services")
        open(out + "/J.java", "w").write("import dev.switchyard.job.*; import java.math.*; import java.util.*; public class J implements Job { %s public void process(Event e, Meters m) { %s } }" % (members, body))
        open(out + "/META-INF/services/dev.switchyard.job.Job", "w").write("J\n")
        subprocess.run(["javac", "--release", "17", "-cp", ".run/current/lib/*", "-proc:none", out + "/J.java"], check=True)
        return shutil.move(shutil.make_archive(out, "zip", out), out + ".jar")
    def status(self): return self.get("/v1/status")
    def trail(self): return self.cli("trail").stdout
    def window(self, size, at, tenant=None):
        return self.get(f"/v1/windows/{size}s/{iso(at // size * size)}" + (f"?tenant={tenant}" if tenant else ""))
    def sealed(self, size, at, tenant=None, within=120):
        """The sealed window that holds `at`."""
        return until("a window to seal", lambda: (lambda w: w if w.get("sealed") else None)(self.window(size, at, tenant)), within)
    def owners(self, size, at): return self.get(f"/v1/windows/{size}s/{iso(at // size * size)}/owners").get("owners", {})
    def usage(self, tenant, start, end, size=None):
        return self.call(f"/v1/tenants/{tenant}/usage?from={iso(start)}&to={iso(end)}" + (f"&window={size}s" if size else ""))

def main(test):
    """test() returns (expected, got). Exits 1 if they differ, and 2 if the harness failed."""
    try: expected, got = test()
    except Harness as e: print("harness:", e); sys.exit(2)
    except Exception: traceback.print_exc(); print("harness: failed"); sys.exit(2)
    print(f"expected {expected}; got {got}")
    sys.exit(0 if expected == got else 1)
