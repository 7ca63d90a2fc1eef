#!/usr/bin/env python3
"""Times restores and archiving on one machine. It works with release 0.6 too: run it in the root of a built checkout.

  measure.py make FOLDER EVENTS RATE [UP_OPTION...]   fills an archive, notes the invoices, and kills the cluster
  measure.py restore FOLDER                           restores it into three new nodes, and compares
  measure.py cost FOLDER STORE RATE WARM_S SECONDS    the nodes' CPU and the archive's lag, with STORE off, folder or s3

STORE=s3 in the environment makes the first two use MinIO, which must be on the PATH. PORT is the first of 20 ports.
"""
import collections, contextlib, hashlib, json, os, re, shutil, signal, subprocess, sys, time, urllib.request
from datetime import datetime, timezone
from pathlib import Path

PORT = int(os.environ.get("PORT", 7400))
SY = os.environ.get("SWITCHYARD", "./switchyard")
LOAD = ["--load", "meterline", "--via", "client", "--late", "0", "--too-late", "0", "--early", "0", "--stray", "0", "--skew", "0s",
        "--burst", "1", "--reads", "0"]
verb, root = sys.argv[1], Path(sys.argv[2]).resolve()
root.mkdir(parents=True, exist_ok=True)


def sy(*args):
    done = subprocess.run([SY, *map(str, args)], capture_output=True, text=True)
    if done.returncode:
        sys.exit(f"{args} exited {done.returncode}: {done.stdout[-700:]}{done.stderr[-700:]}")
    return done.stdout


def seconds(text): return datetime.strptime(text, "%Y-%m-%dT%H:%M:%S%z").timestamp()
def iso(time_s): return datetime.fromtimestamp(time_s, timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
def gigabytes(folder): return round(sum(file.stat().st_size for file in folder.rglob("*") if file.is_file()) / 1e9, 2)


@contextlib.contextmanager
def store(kind):
    if kind != "s3":
        yield root / "archive" if kind == "folder" else None
        return
    (root / "archive/bucket").mkdir(parents=True, exist_ok=True)
    os.environ.update(AWS_REGION="us-east-1", AWS_ACCESS_KEY_ID="measure", AWS_SECRET_ACCESS_KEY="measure-secret", MINIO_BROWSER="off",
                      AWS_ENDPOINT_URL=f"http://127.0.0.1:{PORT + 19}", MINIO_ROOT_USER="measure", MINIO_ROOT_PASSWORD="measure-secret",
                      MINIO_UPDATE="off", AWS_EC2_METADATA_DISABLED="true")
    minio = subprocess.Popen(["minio", "server", "--quiet", "--address", f"127.0.0.1:{PORT + 19}", root / "archive"],
                             stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        time.sleep(2)
        yield "s3://bucket/one"
    finally:
        minio.kill()


class Cluster:
    def __init__(self, *options):
        self.dir = root / "cluster"
        shutil.rmtree(self.dir, ignore_errors=True)
        sy("up", "--dir", self.dir, "--port", PORT, *options)
        self.token = json.loads((self.dir / "cluster.json").read_text())["token"]

    def __enter__(self): return self

    def __exit__(self, *_):
        for pid in self.pids():
            with contextlib.suppress(OSError):
                os.kill(pid, signal.SIGKILL)
        time.sleep(1)
        for log in self.dir.rglob("node-*.log"):
            shutil.copy(log, root)
        shutil.rmtree(self.dir, ignore_errors=True)

    def pids(self):
        """The nodes and their workers."""
        found = []
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if str(self.dir) in (process / "cmdline").read_text() and "--rate" not in (process / "cmdline").read_text():
                    found.append(int(process.name))
        return found

    def cpu_s(self):
        """In all, and by the threads' names."""
        used = collections.Counter()
        for pid in self.pids():
            for stat in [Path(f"/proc/{pid}/stat"), *Path(f"/proc/{pid}/task").glob("*/stat")]:
                with contextlib.suppress(OSError):
                    name, rest = stat.read_text().split("(", 1)[1].rsplit(")", 1)
                    used["all" if "task" not in str(stat) else re.sub(r"[-#\d]+$", "", name)] += sum(map(int, rest.split()[11:13])) / 100
        return used

    def call(self, path, body=None):
        request = urllib.request.Request(f"http://127.0.0.1:{PORT}{path}", body and json.dumps(body).encode(),
                                         {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"})
        with urllib.request.urlopen(request) as reply:
            return reply.read().decode()

    def status(self): return json.loads(self.call("/v1/status"))
    def identities(self): return float(re.search(r"^switchyard_identities (\S+)", self.call("/metrics"), re.M)[1])

    def probe(self, name):
        """The verdicts on one event for each of 100 tenants, with the present time."""
        now = self.status()["log_time"]
        events = [{"specversion": "1.0", "id": name, "source": "probe", "subject": f"probe-{i}", "type": "calls", "time": now,
                   "data": {"value": 1}} for i in range(100)]
        return self.call("/v1/events", events)

    def invoices(self, span):
        rows = sy("export", "--dir", self.dir, "--from", span[0], "--to", span[1], "--wait", "3m")
        return [rows.count("\n"), hashlib.sha256("".join(sorted(rows.splitlines())).encode()).hexdigest()]


def make(events, rate, *options):
    with store(os.environ.get("STORE", "folder")) as url, Cluster(
            "--archive", url, "--windows", "10s", "--lateness", "10s", "--max-future", "5s", *options) as lost:
        first_s = time.time() // 10 * 10
        lost.probe("old")
        while (lacking := float(events) - lost.identities()) > 0:  # The cluster may not hold that rate.
            sy("load", "--dir", lost.dir, *LOAD, "--rate", rate, "--for", f"{int(1.05 * lacking / float(rate)) + 2}s")
        span = [iso(first_s), iso(time.time() // 10 * 10 + 10)]
        noted = {"span": span, "invoices": lost.invoices(span), "identities": lost.identities()}
        until_s = time.time() + int(os.environ.get("SETTLE_S", 0))
        while seconds(lost.status().get("archived_through") or iso(0)) <= until_s:
            time.sleep(0.5)
    (root / "noted.json").write_text(json.dumps(noted))
    print(noted, {part.name: gigabytes(part) for part in (root / "archive").iterdir() if part.is_dir()})


def restore():
    noted = json.loads((root / "noted.json").read_text())
    with store(os.environ.get("STORE", "folder")) as url, Cluster(
            "--await-restore", "--stock-job", "--windows", "10s", "--lateness", "10s", "--max-future", "5s") as heir:
        began_s = time.time()
        sy("restore", url, "--dir", heir.dir)
        restored_s = time.time() - began_s
        while True:
            with contextlib.suppress(OSError):
                if '"status":"unknown"' not in heir.probe("new"):
                    break
        accepted_s = time.time() - began_s
        verdicts = heir.probe("old")
        exact = heir.invoices(noted["span"]) == noted["invoices"] and verdicts.count('"status":"duplicate"') == 100
        print(f"began at {datetime.fromtimestamp(began_s, timezone.utc):%T.%f}; {heir.identities():,.0f} identities of {noted['identities']:,.0f};",
              f"{noted['invoices'][0]} rows {'exact' if exact else 'WRONG ' + verdicts[:200]}; the command took {restored_s:.1f} s;",
              f"events accepted after {accepted_s:.1f} s")
        sys.exit(not exact)


def cost(kind, rate, warm_s, measured_s):
    with store(kind) as url, Cluster(*(["--archive", url] if url else [])) as cluster:
        load = subprocess.Popen([SY, "load", "--dir", cluster.dir, *LOAD, "--rate", rate, "--for", f"{int(warm_s) + int(measured_s) + 1}s",
                                 "--json"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        while not cluster.identities():
            time.sleep(0.2)
        time.sleep(int(warm_s))
        before, identities, began_s, lags = cluster.cpu_s(), cluster.identities(), time.time(), []
        while time.time() < began_s + int(measured_s):
            lags.append(time.time() - seconds(cluster.status().get("archived_through") or iso(time.time())))
            time.sleep(0.25)
        used, millions = cluster.cpu_s() - before, (cluster.identities() - identities) / 1e6
        rate_m = millions / (time.time() - began_s)
        load.communicate()
        threads = ", ".join(f"{name} {cpu_s / millions:.2f}" for name, cpu_s in used.most_common(int(os.environ.get("THREADS", 40)))
                            if "THREADS" in os.environ or re.search("archiv|state-|sdk|GC Thread", name))
        print(f"{kind}: {rate_m:.2f}M/s, {used['all'] / millions:.2f} CPU-s a million ({threads}); lag {sorted(lags)[len(lags) // 2]:.1f} s,",
              f"at most {max(lags):.1f}; totals {'exact' if load.returncode == 0 else 'NOT CONFIRMED'}")
    shutil.rmtree(root / "archive", ignore_errors=True)


{"make": make, "restore": restore, "cost": cost}[verb](*sys.argv[3:])
