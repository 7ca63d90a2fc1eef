"""Local clusters for these scripts. $PORT is the first of 100 ports, $NEW this release's checkout and $OLD a built 0.6.0."""
import contextlib, json, os, signal, subprocess, sys, tempfile, time, urllib.error, urllib.request

PORT, NEW, OLD = int(os.environ.get("PORT", 16500)), os.environ.get("NEW", "."), os.environ.get("OLD")
SHORT = ["--windows", "2s,10s", "--lateness", "6s", "--max-future", "2s", "--grace", "1s"]
cleanup = contextlib.ExitStack()
TMP = cleanup.enter_context(tempfile.TemporaryDirectory())
os.chmod(TMP, 0o755)
wrong = []


def iso(t): return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(t))
def say(*words): print(time.strftime("%T"), *words, flush=True)
def event(name, at, tenant="acme", meter=None, **data):
    return dict(id=name, source="s", subject=tenant, type=meter or name, time=iso(at), data={"value": 1, **data})


def expect(what, got, right):
    say("ok   " if got == right else "WRONG", what, "" if got == right else f"{got}, not {right}")
    if got != right: wrong.append(what)


def wait(what, test, seconds=150):
    end = time.time() + seconds
    while not (found := test()):
        if time.time() > end: raise TimeoutError(what)
        time.sleep(.5)
    return found


class Cluster:
    def __init__(self, name, *options, root=NEW, port=PORT):
        self.dir, self.root = f"{TMP}/{name}", root
        cleanup.callback(self.run, "down")
        self.must("up", "--port", str(port), *options)

    def run(self, *words, root=None):
        env = dict(os.environ, SWITCHYARD_JAVA_OPTS="-Xmx384m")
        return subprocess.run([f"{root or self.root}/switchyard", *words, "--dir", self.dir], env=env, text=True, capture_output=True, timeout=280)

    def must(self, *words, **more):
        done = self.run(*words, **more)
        if done.returncode: raise RuntimeError(f"{words}: {done.stdout} {done.stderr}")
        return done.stdout

    def info(self): return json.load(open(self.dir + "/cluster.json"))

    def kill(self, node):
        pid = self.info()["processes"][node]["pid"]
        if self.dir in open(f"/proc/{pid}/cmdline").read(): os.killpg(pid, signal.SIGKILL)
        time.sleep(1)

    def call(self, path, body=None):
        """From the first node that answers."""
        info = self.info()
        for node in info["processes"]:
            request = urllib.request.Request(node["url"] + path, body and json.dumps(body).encode(),
                                             {"Authorization": "Bearer " + info["token"], "Content-Type": "application/json"})
            try: reply = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30)
            except urllib.error.HTTPError as refusal: reply = refusal
            except OSError: continue
            with contextlib.suppress(OSError, ValueError): return reply.status, json.load(reply)
        return 0, {}

    def send(self, events, backfill=False):
        """The set of verdicts. A duplicate of an attempt with no verdict is `retried`."""
        verdicts, tried = {}, []
        def attempt():
            left = [i for i in range(len(events)) if i not in verdicts]
            for i, result in zip(left, self.call("/v1/events" + "?backfill=true" * backfill, [events[i] for i in left])[1].get("results", [])):
                if result["status"] != "unknown":
                    verdicts[i] = "perhaps" if result.get("may_have_counted") else result["status"]
                    if tried and verdicts[i] == "duplicate": verdicts[i] = "retried"
            tried.append(True)
            return len(verdicts) == len(events)
        wait("verdicts", attempt)
        return set(verdicts.values())

    def await_forgotten(self, t): wait("forgetting", lambda: (self.call("/v1/status")[1].get("certain_since") or "") > iso(t), 200)

    def counts(self, start, end, *more):
        words = ["export", "--from", iso(start // 10 * 10), "--to", iso(end // 10 * 10 + 10), "--format", "jsonl", "--wait", "2m", *more]
        return {row["meter"]: row["count"] for row in map(json.loads, self.must(*words).splitlines())}


def main(body):
    """Exits 1 if an answer was wrong, and 2 if the script proved nothing."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with cleanup:
        try: body()
        except Exception as failure:
            say("unproven:", repr(failure))
            sys.exit(1 if wrong else 2)
    sys.exit(bool(wrong))
