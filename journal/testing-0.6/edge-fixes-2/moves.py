"""What the scripts on backups, moves and retention share."""
import atexit, glob, pathlib, sys, urllib.parse
from decimal import Decimal
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent)); from rig import *
LEVEL = {"name": "vcpu_seconds", "type": "vm", "aggregate": "level", "key": "vm_id", "value": "vcpus"}

def shape(large=10, lateness=4, future=2): return ["--windows", f"2s,{large}s", "--lateness", f"{lateness}s", "--grace", "1s", "--max-future", f"{future}s"]
def meters(*definitions):
    path = f"{tmp()}/meters-{uuid.uuid4().hex[:6]}.json"
    with open(path, "w") as out: json.dump(list(definitions), out)
    return path
def vm(key, vcpus, at, tenant="acme"): return dict(event(tenant, "vm", at), data={"vm_id": key, "vcpus": vcpus})
def ceil(t, size): return -(-int(t) // size) * size
def wait_for(c, at): until(lambda: c.log_time() >= at, max(0, at - time.time()) + 60, "log time")
def show(done):
    say(f"{done.args[1]} exits {done.returncode}:", (done.stdout + done.stderr).strip()[-900:]); return done
def usage(c, a, b, tenant="acme", more="", node=0):
    return c.call(f"/v1/usage?tenant={urllib.parse.quote(tenant)}&from={iso(a)}&to={iso(b)}{more}", node=node)
def amounts(rows):
    """By meter, the amounts of an invoice's rows. An error's text stays as it is."""
    if isinstance(rows, str): return rows
    found = {}
    for row in rows: found[row["meter"]] = found.get(row["meter"], 0) + int(Decimal(str(row["sum"] if row.get("value") is None else row["value"])))
    return dict(sorted(found.items()))
def invoice(c, a, b, tenant="acme", node=0, within=90):
    last = []
    def ask():
        last[:] = usage(c, a, b, tenant, node=node)
        return last[0] == 200 and last[1].get("sealed") and last[1]
    try: reply = until(ask, within, "usage")
    except Harness: raise Harness(f"usage of {iso(a)} to {iso(b)} never sealed: {last}")
    return amounts(reply.get("adjusted_totals", reply["totals"]))
def export(c, a, b, *more):
    done = c.cli("export", "--from", iso(a), "--to", iso(b), "--format", "jsonl", *more)
    return [json.loads(line, parse_float=Decimal) for line in done.stdout.splitlines()] if done.returncode == 0 else f"exit {done.returncode}: {done.stderr.strip()}"
def catch_up(c, more=4):
    """Waits until status says that the archive has all that has happened so far."""
    now = c.log_time()
    until(lambda: secs(c.status().get("archived_through") or iso(0)) > now + more, 90, "the archive catches up")
def lose(c):
    for node in range(len(c.ports)): c.signal(node, signal.SIGKILL)

class Postgres:
    def __init__(self, offset=99):
        self.bin, self.port = sorted(glob.glob("/usr/lib/postgresql/*/bin"))[-1], PORT + offset
        self.dir = tempfile.mkdtemp(prefix="sy-pg-")
        self.user = ["runuser", "-u", "postgres", "--"] if os.getuid() == 0 else []
        if self.user: shutil.chown(self.dir, "postgres")
        atexit.register(self.stop)
        self.tool("initdb", "-D", self.dir + "/d", "-A", "trust", "-U", "postgres", "-E", "UTF8", "-N")
        self.tool("pg_ctl", "-D", self.dir + "/d", "-w", "-l", self.dir + "/log", "-o", f"-p {self.port} -h 127.0.0.1 -k '' -F -c jit=off", "start")
        self.url = f"postgresql://postgres@127.0.0.1:{self.port}/postgres"
    def tool(self, name, *args, check=True): subprocess.run([*self.user, f"{self.bin}/{name}", *args], check=check, cwd="/", stdout=subprocess.DEVNULL)
    def stop(self):
        self.tool("pg_ctl", "-D", self.dir + "/d", "-m", "immediate", "stop", check=False); shutil.rmtree(self.dir, ignore_errors=True)
    def rows(self, query):
        done = subprocess.run([self.bin + "/psql", self.url, "-XAtc", f"SELECT row_to_json(t) FROM ({query}) t"], capture_output=True, text=True)
        return [json.loads(line, parse_float=Decimal) for line in done.stdout.splitlines()] if done.returncode == 0 else done.stderr.strip().splitlines()[0]
    def period(self, a, b, schema="switchyard"): return self.rows(f"SELECT * FROM {schema}.period_totals('{iso(a)}', '{iso(b)}')")
    def sink(self, c, *more): return c.cli("sink", "postgres", "--database", self.url, "--once", *more)

class Minio:
    """A private S3 on loopback, with the bucket `usage`."""
    def __init__(self, offset=97):
        for name in [n for n in os.environ if n.startswith("AWS_")]: del os.environ[name]
        self.port, self.dir = PORT + offset, tmp() + "/minio"
        os.environ.update(AWS_ENDPOINT_URL=f"http://127.0.0.1:{self.port}", AWS_REGION="us-east-1", AWS_EC2_METADATA_DISABLED="true", AWS_ACCESS_KEY_ID="testing",
                          AWS_SECRET_ACCESS_KEY="testing-secret", AWS_SHARED_CREDENTIALS_FILE=tmp() + "/none", AWS_CONFIG_FILE=tmp() + "/none")
        os.makedirs(self.dir + "/usage"); self.start(); atexit.register(self.stop)
    def start(self):
        env = dict(os.environ, MINIO_ROOT_USER="testing", MINIO_ROOT_PASSWORD="testing-secret", MINIO_UPDATE="off", MINIO_BROWSER="off")
        self.process = subprocess.Popen([os.path.expanduser("~/.cache/switchyard-minio/bin/minio"), "server", self.dir, "--address", f"127.0.0.1:{self.port}", "--certs-dir", tmp() + "/minio-certs"], env=env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        def ready():
            try:
                link = http.client.HTTPConnection("127.0.0.1", self.port, timeout=2); link.request("GET", "/minio/health/cluster"); return link.getresponse().status == 200
            except OSError: return False
        until(ready, 40, "MinIO starts")
    def stop(self): self.process.kill(); self.process.wait()

def slow_adder():
    """A job that leaves the amounts of `slow` events to a thread. That adds them, too late, once the returned file exists."""
    cue = tmp() + "/cue"
    return jar('if (!e.meter().equals("slow")) { m.addAsSent(); return; } Thread t = new Thread(() -> { try { for (int i = 0; i < 3000 && !new java.io.File("%s").exists(); i++) Thread.sleep(100); m.add("m", 5); } catch (Exception x) {} }); t.setDaemon(true); t.start();' % cue), cue
