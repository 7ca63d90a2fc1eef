"""A throwaway cluster of separate `switchyard node` processes. Run scripts that use it from the root of a checkout."""
import fcntl, getpass, glob, http.client, json, os, re, shutil, signal, ssl, struct, subprocess, sys, tempfile, time, uuid
from datetime import datetime, timezone

CONTROL = "--control" in sys.argv
FAST = ["--windows", "2s,10s", "--lateness", "6s", "--grace", "1s"]

def iso(t): return datetime.fromtimestamp(t, timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
def seconds(text): return datetime.strptime(text[:19], "%Y-%m-%dT%H:%M:%S").replace(tzinfo=timezone.utc).timestamp()
def say(*a): print(time.strftime("%H:%M:%S"), *a, flush=True)
def event(tenant, meter="m", at=None, value=1, id=None, **data):
    return {"id": id or uuid.uuid4().hex, "source": "s", "subject": tenant, "type": meter, "time": iso(at or time.time()), "data": {"value": value, **data}}

class Harness(Exception):
    """The harness failed, or the trigger was not reached."""

def until(test, within, what=None, every=0.3):
    end = time.time() + within
    while time.time() < end:
        got = test()
        if got: return got
        time.sleep(every)
    if what: raise Harness("timed out: " + what)

def flip(path, offset, mask=1):
    """Flips bits of one byte, in place."""
    with open(path, "r+b") as f:
        f.seek(offset); byte = f.read(1); f.seek(offset); f.write(bytes([byte[0] ^ mask])); f.flush(); os.fsync(f.fileno())

def sh(*args, **more):
    done = subprocess.run(args, capture_output=True, text=True, timeout=60, **more)
    if done.returncode: raise Harness(f"{args[0]} failed: {done.stderr}")
    return done.stdout

def own_network():
    """Runs this script again in namespaces of its own, where `cut` may be used. It needs root."""
    outer = os.environ.get("OUTER_NETWORK")
    if not outer: os.execvpe("unshare", ["unshare", "-n", "-m", sys.executable, *sys.argv], dict(os.environ, OUTER_NETWORK=os.readlink("/proc/self/ns/net")))
    if outer == os.readlink("/proc/self/ns/net"): sys.exit(2)
    sh("ip", "link", "set", "lo", "up"); Cluster.isolated = True

def run(main):
    """main() returns (expected, got)."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try: expected, got = main()
    except Harness as e: print("harness failed:", e); sys.exit(2)
    except Exception:
        import traceback; traceback.print_exc(); print("harness failed"); sys.exit(2)
    print(f"expected: {expected}; got: {got}"); sys.exit(int(expected != got))

class Cluster:
    """Node N is named nN. Leaving the `with` stops them all and deletes their data."""
    isolated, join = False, True
    def __init__(self, *options, founders=3, heap="512m", root="."):
        self.root, self.roots = root, {}
        self.base = int(os.environ.get("PORT", 20000)); self.tmp = tempfile.mkdtemp(prefix="sy-")
        self.options, self.founders, self.procs, self.ports, self.id, self.wrapper = options, founders, {}, {}, None, {}
        self.tls = "--tls" in options
        self.env = dict(os.environ, SWITCHYARD_JAVA_OPTS=f"-Xmx{heap} -XX:ActiveProcessorCount=2")
    def __enter__(self):
        try:
            first = range(1, self.founders + 1)
            done = self.sy("init", *[f"n{n}=127.0.0.1:{self.port(n)}" for n in first], "--charter", self.tmp + "/charter.json", *self.options)
            found = re.search(r"sy_[0-9a-f]+", done.stdout + done.stderr)
            if done.returncode or not found: raise Harness("init failed: " + done.stderr)
            self.token = self.env["SWITCHYARD_TOKEN"] = found.group(0)
            if self.tls:
                if self.sy("certs", "--charter", self.tmp + "/charter.json", "--out", self.tmp + "/certs").returncode: raise Harness("certs failed")
                self.env["SWITCHYARD_CA"] = self.tmp + "/certs/ca.pem"; self.trust = ssl.create_default_context(cafile=self.env["SWITCHYARD_CA"])
            for n in first: self.start(n, "--found")
            until(lambda: self.cli("confirm-time", iso(time.time())).returncode == 0, 90, "confirm-time", 2)
            self.id = self.settle()["cluster_id"]
        except BaseException:
            self.__exit__(); raise
        return self
    def __exit__(self, *_):
        for n in list(self.procs): self.kill(n)
        for n in self.ports: self.forget_boot(n)
        if os.environ.get("KEEP_LOGS"):
            os.makedirs(os.environ["KEEP_LOGS"], exist_ok=True)
            for log in glob.glob(self.tmp + "/*.log"): shutil.copy(log, os.environ["KEEP_LOGS"])
        shutil.rmtree(self.tmp, ignore_errors=True)
    def sy(self, *args, timeout=120): return subprocess.run([self.root + "/switchyard", *args], env=self.env, capture_output=True, text=True, timeout=timeout)
    def cli(self, *args, via=None, **k): return self.sy(*args, "--url", ",".join(f"http{'s' * self.tls}://127.0.0.1:{self.port(n)}" for n in via or self.running()), **k)
    def port(self, n): return self.ports.setdefault(n, self.base + 3 * (n - 1))
    def data(self, n): return f"{self.tmp}/n{n}"
    def log(self, n): return open(f"{self.tmp}/n{n}.log", errors="replace").read()
    def start(self, n, *more):
        if self.alive(n): return
        self.kill(n)
        seeds = ["--join", ",".join(f"127.0.0.1:{p}" for m, p in self.ports.items() if m != n)] if self.join else []
        if self.tls:
            if not os.path.exists(f"{self.tmp}/certs/n{n}"): self.sy("certs", f"n{n}=127.0.0.1", "--out", self.tmp + "/certs")
            more = [*more, "--certs", f"{self.tmp}/certs/n{n}"]
        with open(f"{self.tmp}/n{n}.log", "a") as out:
            out.write(f"==== start at {time.strftime('%H:%M:%S')}\n"); out.flush()
            self.procs[n] = subprocess.Popen([*self.wrapper.get(n, []), self.roots.get(n, self.root) + "/switchyard", "node", f"n{n}=127.0.0.1:{self.port(n)}", "--charter", self.tmp + "/charter.json",
                "--data", self.data(n), *seeds, *more], env=self.env, stdin=subprocess.DEVNULL, stdout=out, stderr=out, start_new_session=True,
                group=41000 + n if self.isolated else None)
    def alive(self, n):
        process = self.procs.get(n)
        return process is not None and process.poll() is None
    def running(self): return [n for n in sorted(self.procs) if self.alive(n)]
    def signal(self, n, number):
        if self.alive(n): os.killpg(self.procs[n].pid, number)  # A child that has not been reaped, so the pid is still ours.
    def kill(self, n):
        self.signal(n, signal.SIGKILL)
        if n in self.procs: self.procs.pop(n).wait()
    def stop(self, n):
        if self.alive(n): self.procs[n].terminate(); until(lambda: not self.alive(n), 40)
        self.kill(n)
    def forget_boot(self, n):
        if self.id:
            for folder in glob.glob(f"/dev/shm/switchyard-{getpass.getuser()}/*-{self.id}-n{n}"): shutil.rmtree(folder, ignore_errors=True)
    def power_off(self, n):
        """Kills it, and drops what lasts only as long as a boot: its notes in /dev/shm, and its witness of the time."""
        self.kill(n); self.forget_boot(n)
        if os.path.exists(self.data(n) + "/control/witness.json"): os.remove(self.data(n) + "/control/witness.json")
    def wipe(self, n): self.power_off(n); shutil.rmtree(self.data(n), ignore_errors=True)
    def cut(self, pairs, how="drop"):
        """Drops all packets between each pair of nodes, and mends every other link."""
        if not self.isolated: raise Harness("not in a namespace of its own")
        rules = "".join(f"meta skgid {41000 + x} tcp dport {self.port(y)}-{self.port(y) + 2} {how}\n" for a, b in pairs for x, y in ((a, b), (b, a)))
        sh("nft", "-f", "-", input="table inet cuts {}\ndelete table inet cuts\ntable inet cuts { chain out { type filter hook output priority 0;\n%s}\n}\n" % rules)
    def call(self, n, path, body=None, timeout=10):
        link = http.client.HTTPSConnection("127.0.0.1", self.port(n), timeout=timeout, context=self.trust) if self.tls else http.client.HTTPConnection("127.0.0.1", self.port(n), timeout=timeout)
        if body is not None and not isinstance(body, (bytes, str)): body = json.dumps(body)
        try:
            link.request("GET" if body is None else "POST", path, body, {"Authorization": "Bearer " + self.token, "Content-Type": "application/json"})
            reply = link.getresponse(); text = reply.read()
            try: return reply.status, json.loads(text)
            except ValueError: return reply.status, {"text": text.decode(errors="replace")}
        except (OSError, http.client.HTTPException) as e: return 0, {"error": repr(e)}
        finally: link.close()
    def ask(self, path, body=None, timeout=10, via=None):
        """The first answer from any running node."""
        code, reply = 0, {}
        for n in via or self.running():
            code, reply = self.call(n, path, body, timeout)
            if code: break
        return code, reply
    def status(self, via=None):
        code, reply = self.ask("/v1/status", timeout=7, via=via)
        return reply if code == 200 else {}
    def settled(self):
        s = self.status()
        return s if s.get("caught_up") and not s.get("degraded") and all(g.get("leader") and not g.get("moving_to") for g in s["groups"]) \
            and all(self.call(n, "/readyz")[0] == 200 for n in self.running()) else None
    def settle(self, within=120): return until(self.settled, within, "every replica current")
    def group(self, name, via=None): return next((g for g in self.status(via).get("groups", []) if g["group"] == name), {})
    def leader(self, name): return int(until(lambda: self.group(name).get("leader"), 30, "a leader of " + name)[1:])
    def placement(self, via=None): return {g["group"]: sorted(int(r["node"][1:]) for r in g["replicas"]) for g in self.status(via).get("groups", [])}
    def command(self, *args, **k):
        done = self.cli(*args, **k)
        if done.returncode: raise Harness(f"{args} failed: {done.stdout} {done.stderr}")
        return done.stdout
    def verdicts(self, events, via=None, timeout=10): return [r["status"] for r in self.ask("/v1/events", events, timeout, via)[1].get("results", [])]
    def send(self, events, within=60):
        """Sends until all count."""
        until(lambda: self.ask("/v1/events", events, 30)[0] == 200, within, "events accepted")

class OwnDisks(Cluster):
    """Each node's data folder is on a small file system of its own. It needs root, for loop mounts."""
    size = "500M"
    def disk(self, n): return f"{self.tmp}/disk{n}"
    def data(self, n): return self.disk(n) + "/data"
    def mount(self, n): sh("mount", "-o", "loop,discard", self.disk(n) + ".img", self.disk(n))
    def unmount(self, n): until(lambda: subprocess.run(["umount", self.disk(n)], capture_output=True).returncode == 0, 20, "umount")
    def start(self, n, *more):
        if not os.path.exists(self.disk(n)):
            os.mkdir(self.disk(n)); sh("truncate", "-s", self.size, self.disk(n) + ".img"); sh("mkfs.ext4", "-q", "-m0", "-b4096", self.disk(n) + ".img"); self.mount(n)
        super().start(n, *more)
    def fill(self, n, leave=0):
        if not os.path.ismount(self.disk(n)): raise Harness("not mounted")
        with open(self.disk(n) + "/filler", "ab") as f:
            for step in (1 << 24, 1 << 20, 1 << 16, 4096):
                try:
                    while shutil.disk_usage(self.disk(n)).free - step >= leave: os.posix_fallocate(f.fileno(), os.fstat(f.fileno()).st_size, step)
                except OSError: pass
    def unfill(self, n):
        if os.path.exists(self.disk(n) + "/filler"): os.remove(self.disk(n) + "/filler")
    def power_cut(self, nodes):
        """Each disk loses what was not synced."""
        for n in nodes: self.signal(n, signal.SIGSTOP)
        for n in nodes:
            if not os.path.ismount(self.disk(n)): raise Harness("not mounted")
            folder = os.open(self.disk(n), os.O_RDONLY)
            try:
                if os.major(os.fstat(folder).st_dev) != 7: raise Harness("not a loop device")
                fcntl.ioctl(folder, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN, with no flush
            finally: os.close(folder)
        for n in nodes: self.kill(n)
        for n in nodes: self.unmount(n); self.mount(n); self.power_off(n)
    def __exit__(self, *_):
        for n in list(self.procs): self.kill(n)
        for n in self.ports:
            if os.path.ismount(self.disk(n)): self.unmount(n)
        super().__exit__()
