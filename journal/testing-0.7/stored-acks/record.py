"""A local cluster, senders and readers, and the record of all that they saw."""
import gzip, http.client, itertools, json, os, random, shutil, signal, ssl, subprocess, threading, time, urllib.parse
from collections import Counter
from datetime import datetime, timezone
import check

STORED = {"Prefer": "respond-async"}
SIZES = (2, 10)
WORK = os.environ.get("WORK", "target/stored-acks")
clusters = []

def iso(t): return datetime.fromtimestamp(t, timezone.utc).isoformat(timespec="milliseconds").replace("+00:00", "Z")
def seconds(text): return round(datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp(), 3)
def say(*words): print(time.strftime("%H:%M:%S"), *[str(word)[:900] for word in words], flush=True)

def wait(what, test, within=120):
    end = time.time() + within
    while not (found := test()):
        if time.time() > end: raise TimeoutError(what)
        time.sleep(.3)
    return found


class Cluster:
    def __init__(self, name, *options, lateness=20, home=os.environ.get("RELEASE", "."), up=True):
        self.dir, self.home, self.java, self.tls = os.path.abspath(f"{WORK}/{name}"), home, "", None
        self.port = int(os.environ["PORT"]) + 40 * len(clusters)
        self.options = ["--port", self.port, "--windows", "2s,10s", "--grace", "1s", "--lateness", f"{lateness}s", "--max-future", "10s", *options]
        self.lateness = lateness
        clusters.append(self)
        if up: self.up(*self.options)

    def run(self, *args, home=None, must=True, timeout=240):
        env = dict(os.environ, SWITCHYARD_JAVA_OPTS="-Xmx450m -XX:TieredStopAtLevel=1 " + self.java)
        done = subprocess.run([(home or self.home) + "/switchyard", *map(str, args), "--dir", self.dir], env=env, text=True, capture_output=True, timeout=timeout)
        if args[0] != "down": say(*args, "->", done.returncode, (done.stdout + done.stderr).strip()[-500:] if args[0] != "up" or done.returncode else "")
        if must and done.returncode: raise RuntimeError(args)
        return done

    def up(self, *args, **how):
        self.run("up", *args, **how)
        with open(self.dir + "/cluster.json") as file: about = json.load(file)
        self.token, self.nodes = about["token"], {each["name"]: each for each in about["processes"]}

    def signal(self, number, *names):
        say(signal.Signals(number).name, *names)
        for pid in [self.nodes[name]["pid"] for name in names]:
            try:
                if self.dir in open(f"/proc/{pid}/cmdline").read(): os.killpg(pid, number)
            except OSError: pass

    def kill(self, *names): self.signal(signal.SIGKILL, *names)

    def call(self, path, body=None, node=None, headers={}, timeout=6):
        port = int(self.nodes[node or random.choice(list(self.nodes))]["url"].rsplit(":", 1)[1])
        link = http.client.HTTPSConnection("127.0.0.1", port, timeout=timeout, context=self.tls) if self.tls else http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
        try:
            link.request("POST" if body else "GET", path, body, {"Authorization": "Bearer " + self.token, "Content-Type": "application/json", "Accept-Encoding": "gzip", **headers})
            reply = link.getresponse()
            text = gzip.decompress(reply.read()) if reply.getheader("Content-Encoding") else reply.read()
            return reply.status, json.loads(text) if text[:1] == b"{" else {"text": text.decode()}, reply.headers
        except (OSError, http.client.HTTPException):
            return 0, {}, {}
        finally:
            link.close()

    def get(self, path, within=120):
        last = [None]
        def once():
            last[0] = self.call(path, timeout=30)
            return last[0][0] == 200 and last[0][1]
        try: return wait(path, once, within)
        except TimeoutError: raise TimeoutError(path, last[0][:2])

    def inbox_files(self):
        return [os.path.join(at, name) for at, _, names in os.walk(self.dir) if "inbox" in at[len(self.dir):] for name in names]

    def remove(self):
        self.run("down", must=False)
        shutil.rmtree(self.dir, ignore_errors=True)


class Recorder:
    def __init__(self, cluster):
        self.cluster, self.began, self.ids = cluster, time.time(), itertools.count()
        self.attempts, self.reads, self.replies, self.broken, self.threads = [], [], [], [], []
        self.scales, self.stopping, self.to, self.ask = {"v1": [1]}, threading.Event(), None, STORED
        self.settled = False  # Whether an incomplete window that can no longer change counts as sealed.
        self.dress = None  # Gives an event more data, which must come back unchanged.

    def event(self, at=None, identity=None):
        identity = identity or (f"t{random.randrange(24)}", f"m{random.randrange(2)}", str(next(self.ids)))
        return identity, seconds(iso(at or time.time())), random.getrandbits(60)

    def cloud(self, event, **more):
        (tenant, meter, id), at, value = event
        return {"specversion": "1.0", "id": id, "source": "s", "subject": tenant, "type": meter, "time": iso(at), "data": {"value": value, **more, **(self.dress(event) if self.dress else {})}}

    def send(self, events, headers=None, query="", body=None, node=None, timeout=6):
        """An event of None is one that the body has, and that must be refused."""
        began, headers = time.time(), self.ask if headers is None else headers
        node = node or self.to and random.choice(self.to)
        code, reply, head = self.cluster.call("/v1/events" + query, body or json.dumps([self.cloud(each) for each in events]), node, headers, timeout)
        results = reply.get("results") or [{"status": "refused" if code in (400, 413, 415) else "unknown"} for _ in events]
        seen = Counter(result["status"] for result in results)
        due = (429, 503) if seen["unknown"] else (422,) if seen["refused"] else (202,) if seen["stored"] else (200,)
        if "results" in reply and (len(results) != len(events) or code not in due or code == 202 and head.get("Preference-Applied") != "respond-async"):
            self.broken.append(("a reply's status", code, seen))
        if seen["stored"] and ("Prefer" not in headers or "backfill" in query): self.broken.append(("stored unasked", query))
        for event, result in zip(events, results):
            if "logged_by" in result: result["logged_by"] = seconds(result["logged_by"])
            if event: self.attempts.append([*event, result])
            elif result["status"] in check.COUNTS: self.broken.append(("an invalid event", result))
        self.replies.append((began, time.time() - began, code, seen, "Prefer" in headers))
        return results

    def plain(self): self.send([self.event() for _ in range(30)])

    def awkward(self):
        """Events at the edges of time, and other copies of recent ones, by every path."""
        now, late = time.time(), self.cluster.lateness
        def when(): return now + random.choice([0, -late + random.uniform(-3, 4), 10 + random.uniform(-3, 2), -random.uniform(0, late + 8)])
        events = [self.event(when()) for _ in range(15)]
        for identity, at, value, _ in random.sample(self.attempts[-600:], min(10, len(self.attempts))):
            events.append(random.choice([(identity, at, value), self.event(at, identity), self.event(when(), identity)]))
        events.append(self.event(when(), events[0][0]))
        self.send(events, *random.choice([(self.ask, ""), (self.ask, ""), ({}, ""), (self.ask, "?backfill=true")]))

    def read(self, size=None, start=None):
        size = size or random.choice(SIZES)
        start = start or int((time.time() - random.choice([3, 4, 5, random.uniform(3, 45)])) // size * size)
        code, reply, _ = self.cluster.call(f"/v1/windows/{size}s/{iso(start)}", timeout=20)
        if self.settled and reply.get("settled"): reply.update(status="final", sealed=True)
        if code == 200 and reply["status"] == "final":
            rows = sorted([row["tenant"], row["meter"], row["owner"], row["count"], int(row["sum"])] for row in reply["totals"] if not row["tenant"].startswith("load"))
            self.reads.append([size, start, seconds(reply["as_of"]), reply["sealed"], reply["version"], rows])
            return reply["sealed"]

    def start(self, *jobs, gap=.15):
        self.stopping.clear()
        def repeat(job):
            while not self.stopping.wait(gap): job()
        for job in jobs or [self.plain] * 3 + [self.awkward] * 2 + [self.read] * 2:
            self.threads.append(threading.Thread(target=repeat, args=[job], daemon=True))
            self.threads[-1].start()

    def stop(self):
        self.stopping.set()
        for thread in self.threads: thread.join()

    def storing(self, requests=20):
        since = len(self.replies)
        wait("stored acks", lambda: sum(bool(reply[3]["stored"]) for reply in self.replies[since:]) >= requests)

    def span(self, name, seconds):
        """Says what the senders who ask for stored acks get in the next seconds."""
        began = time.time()
        time.sleep(seconds)
        replies = [reply for reply in self.replies if reply[0] >= began and reply[4]]
        say(name, dict(sum((reply[3] for reply in replies), Counter())), dict(Counter(reply[2] for reply in replies)), "slowest %.1f s" % max([0] + [reply[1] for reply in replies]))

    def gather(self, cluster, first, last):
        listed = []
        for tenant in {each[0][0] for each in self.attempts}:
            after = ""
            while after is not None:
                page = cluster.get(f"/v1/tenants/{urllib.parse.quote(tenant, safe='')}/events?from={iso(first)}&to={iso(last)}{after}" + "&incomplete=true" * self.settled, 60)
                for each in page["events"]:
                    e = each["event"]
                    event = (tenant, e["type"], e["id"]), seconds(e["time"]), int(e["data"]["value"])
                    listed.append([*event, seconds(each["logged_at"]), each["status"]])
                    if self.dress and {**e, "time": 0, "data": {**e["data"], "value": event[2]}} != {**self.cloud(event), "time": 0}: self.broken.append(("an event changed", e, self.cloud(event)))
                after = "&after=" + urllib.parse.quote(str(page["next"])) if page.get("next") else None
        return listed

    def finish(self, lies=False, list_events=None):
        self.stop()
        times = [each[1] for each in self.attempts]
        first, last = int(min(times) // 10 * 10), int(max(times) // 10 * 10 + 10)
        for size in SIZES:
            for start in range(first, last, size): wait(f"{size} s at {iso(start)} seals", lambda: self.read(size, start), 150)
        listed, adjustments, after = (list_events or self.gather)(self.cluster, first, last), [], 0
        while (page := self.cluster.get(f"/v1/adjustments?after={after}"))["adjustments"]:
            adjustments += [[int(a["window"][:-1]), seconds(a["start"]), a["tenant"], a["meter"], a["count"], int(a["sum"])] for a in page["adjustments"]]
            after = page["next"]
        record = dict(attempts=self.attempts, listed=listed, reads=self.reads, adjustments=adjustments, scales=self.scales, sizes=SIZES)
        found = self.broken + check.faults(record)
        say("sent", dict(Counter(each[3]["status"] for each in self.attempts)), "counted", len(listed), "reads", len(self.reads))
        for kind, count in Counter(fault[0] for fault in found).items():
            say("BROKEN", count, kind)
            for fault in [fault for fault in found if fault[0] == kind][:4]: say("   ", fault)
        if found:
            with gzip.open(self.cluster.dir + ".json.gz", "wt") as file: json.dump(record, file)
        else:
            say("every promise kept", *(["; lies missed:", check.uncaught_lies(record)] if lies else []))
        return not found
