"""Sends the same odd events to release 0.6 ($OLD) and to this checkout, and compares all that a user can read.

    as_before.py SEED SECONDS plain|kills|roll|grow|zones [options of `up` for the new cluster]

kills: its nodes are killed and frozen meanwhile. roll: it begins as 0.6, one node steps back, the upgrade is finalized under load.
grow: three nodes join, so that its logs split and its tenants are widened, with relays between nodes. zones: kills, in three zones.
Unless plain, its archive is at last restored into a third cluster.
"""
import pathlib, sys
HERE = pathlib.Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parent.parent / "testing-0.6/core-5")); from rig import *
import atexit, collections, gzip, random, re, threading, urllib.parse
from decimal import Decimal
from odd_events import Sender, body

OLD, SEED, SECONDS, MODE, MORE = os.environ["OLD"], int(sys.argv[1]), int(sys.argv[2]), sys.argv[3], sys.argv[4:]
SETTINGS = ["--windows", "10s,20s", "--lateness", "90s", "--grace", "1s"]
TENANTS = ["acme", "ténant", "t" * 16, "t" * 17, "t" * 130] + [f"c{n}" for n in range(12)]
JOB = '''m.addAsSent(); String seen = Arrays.asList(e.source(), e.id(), e.time(), e.value(), e.hasValue(), e.data(), e.attribute("z"), e.attribute("seq")).toString();
         m.add("seen", BigDecimal.valueOf(seen.hashCode()));'''
r, differences = random.Random(SEED), []

def same(what, old, new, quiet=False):
    if old == new: return quiet or say("same:", what, len(old))
    differences.append(what)
    if isinstance(old, list): old, new = ([x for x in collections.Counter(map(str, a)) - collections.Counter(map(str, b))][:3] for a, b in ((old, new), (new, old)))
    say("DIFFERS:", what, "\n  0.6:", str(old)[:1500], "\n  new:", str(new)[:1500])

def post(c, text, lines=False, zipped=False, backfill=False):
    """The verdicts, and whether they took several tries."""
    headers = {**({"Content-Type": "application/x-ndjson"} if lines else {}), **({"Content-Encoding": "gzip"} if zipped else {})}
    for attempt in range(400):
        code, reply = c.call("/v1/events" + "?backfill=true" * backfill, gzip.compress(text, 1) if zipped else text, random.randrange(len(c.ports)), timeout=20, headers=headers)
        if code in (200, 422): return [{k: v for k, v in each.items() if k != "logged_at"} for each in reply["results"]], attempt > 0
        if code not in (0, 429, 503): return [{"status": code, "detail": reply}], False
        time.sleep(.2)
    raise Harness(f"no verdicts: {code} {str(reply)[:300]}")

def both(old, new, events, *request):
    (a, again), (b, again_too) = post(old, *request), post(new, *request)
    if again or again_too: a, b = ([{"status": "counts"} if each["status"] in ("accepted", "adjusted", "duplicate") else each for each in x] for x in (a, b))
    # Of copies that are alike to the byte, any may be the one that is accepted.
    first = {event: place for place, event in reversed(list(enumerate(events)))}
    same("verdicts", *([len(x), *sorted((first[event], str(verdict)) for event, verdict in zip(events, x))] for x in (a, b)), True)
    return [each["status"] for each in a]

def pages(c, path, without):
    """Numbers keep their spelling, and objects their order."""
    found, after = [], ""
    while True:
        link = http.client.HTTPConnection("127.0.0.1", c.ports[0], timeout=60)
        link.request("GET", path + after, headers={"Authorization": "Bearer " + c.token})
        reply = link.getresponse(); text = reply.read().decode(errors="backslashreplace"); link.close()
        need(reply.status == 200, f"{path}: {reply.status} {text[:300]}")
        page = json.loads(text, parse_float=lambda x: "#" + x, parse_int=lambda x: "#" + x)
        for each in page["events"]:
            # In both releases the scanner leaves `data` where it was sent, and the parser puts it last.
            for whole in (each.get("event"), each.get("rest")):
                if isinstance(whole, dict) and "data" in whole: whole["data"] = whole.pop("data")
        found += [json.dumps({k: v for k, v in each.items() if k not in without}) for each in page["events"]]
        if not page.get("next"): return sorted(found)
        after = "&after=" + urllib.parse.quote(page["next"])

def totals(c, first, last):
    final = lambda at: (lambda x: x[0] == 200 and x[1].get("status") == "final" and x[1])(c.window(10, at))
    return sorted((at, t["tenant"], t["meter"], t["count"], t["sum"], t["without_value"]) for at in range(first, last, 10)
                  for t in until(lambda: final(at), 120, f"{iso(at)} is final")["totals"])

def adjustments(c):
    sums, after = collections.defaultdict(lambda: [0, 0]), 0
    while (page := c.call(f"/v1/adjustments?after={after}")[1])["adjustments"]:
        for a in page["adjustments"]:
            row = sums[a["window"], a["start"], a["tenant"], a["meter"]]; row[0] += a["count"]; row[1] += Decimal(a["sum"])
        after = page["next"]
    return sorted(sums.items())

class Zoned(Cluster):
    """`up` knows no zones, so these are separate nodes."""
    def __init__(self, *options):
        self.ports, self.nodes, self.dir, self.root = [PORT + 20 + 3 * n for n in range(3)], {}, tmp() + "/new", "."
        os.mkdir(self.dir); self.charter = ["--charter", self.dir + "/charter.json"]
        done = subprocess.run(["./switchyard", "init", *[f"n{n}=127.0.0.1:{p}@z{n}" for n, p in enumerate(self.ports)], *self.charter, *options], capture_output=True, text=True)
        self.token = re.search("sy_[0-9a-f]+", done.stdout + done.stderr).group(0)
        atexit.register(lambda: [self.signal(n, signal.SIGKILL) for n in self.nodes])
        self.up(); until(lambda: self.cli("confirm-time", iso(time.time())).returncode == 0, 90, "confirm-time", 2)
    def up(self):
        for n in range(3):
            if n not in self.nodes or self.nodes[n].poll() is not None:
                with open(f"{self.dir}/n{n}.log", "a") as log:
                    self.nodes[n] = subprocess.Popen(["./switchyard", "node", f"n{n}", "--found", "--data", f"{self.dir}/n{n}", *self.charter], stdout=log, stderr=log,
                                                     env=dict(os.environ, SWITCHYARD_JAVA_OPTS="-Xmx512m"), start_new_session=True)
    def cli(self, *args):
        if args != ("up",): return subprocess.run(["./switchyard", *args, "--url", f"http://127.0.0.1:{self.ports[0]}"], env=dict(os.environ, SWITCHYARD_TOKEN=self.token), capture_output=True, text=True)
        self.up(); until(lambda: all(self.call("/readyz", node=n)[0] == 200 for n in range(3)), 120, "ready")
        return subprocess.CompletedProcess(args, 0, "", "")
    def info(self): return {"processes": [{"log": f"{self.dir}/n{n}.log"} for n in self.nodes]}
    def signal(self, node, number):
        if self.nodes[node].poll() is None: os.killpg(self.nodes[node].pid, number)

class Growing(Cluster):
    def cli(self, *args):
        options = "-Xmx400m -Dswitchyard.widenFromEventsPerS=1 -Dswitchyard.mostDirectNodes=0"
        return subprocess.run(["./switchyard", *args, "--dir", self.dir], env=dict(os.environ, SWITCHYARD_JAVA_OPTS=options), capture_output=True, text=True)

def restart(c, node, root, number):
    c.signal(node, number)
    until(lambda: c.call("/healthz", node=node, timeout=2)[0] == 0, 60, "it stops"); time.sleep(2 if number == signal.SIGKILL else 6)
    c.root = root; c.ok("up"); say("restarted", node, "from", root)

def faults(c, end):
    f = random.Random(SEED)
    if MODE == "roll":
        for node, root in [(n, ".") for n in range(len(c.ports))] + [(0, OLD), (1, OLD), (0, "."), (1, ".")]:
            time.sleep(4); restart(c, node, root, signal.SIGKILL)
        until(lambda: c.cli("upgrade", "finalize").returncode == 0, 60, "finalize", 2); say("finalized")
        time.sleep(10); restart(c, 2, ".", signal.SIGKILL); time.sleep(5)
    if MODE == "grow":
        time.sleep(10); c.ok("up", "--nodes", "6"); c.load()
        until(lambda: sum(g["group"].startswith("partition") for g in c.status()["groups"]) >= 6, 240, "a split", 2); say("split")
        until(lambda: "widen" in c.cli("trail").stdout, 180, "a widening", 5); say("widened")
        end = time.time() + SECONDS
    while time.time() < end:
        time.sleep(3); node = f.randrange(len(c.ports))
        if MODE in ("plain", "roll"): continue
        if f.random() < .5: restart(c, node, ".", signal.SIGKILL)
        else: c.signal(node, signal.SIGSTOP); time.sleep(f.choice([.3, 1, 3])); c.signal(node, signal.SIGCONT)

def main():
    import decimal; decimal.getcontext().prec = 200
    from concurrent.futures import ThreadPoolExecutor
    job = jar(JOB, root=OLD)
    old = Cluster("old", *SETTINGS, "--jar", job, root=OLD)
    options = [*SETTINGS, "--jar", job, "--archive", tmp() + "/archive", *MORE]
    new = Zoned(*options) if MODE == "zones" else (Growing if MODE == "grow" else Cluster)("new", *options, offset=20, root=OLD if MODE == "roll" else ".")
    began, sent, seen = int(time.time()) // 20 * 20, [], collections.Counter()
    def times(r): return r.choices([time.time() - r.randrange(4), time.time() + r.randrange(25), began - 200 - r.randrange(60), began + 5000], [85, 11, 3, 1])[0]
    tenants = [json.dumps({"id": str(n), "source": "s", "subject": f"u{n}", "type": "m", "time": iso(time.time()), "data": {"value": n, f"k{n % 30000}": 1}}) for n in range(100_000)]
    say("100,000 tenants in a request:", collections.Counter(both(old, new, tenants, ("[" + ",".join(tenants) + "]").encode())))
    faulty = ThreadPoolExecutor().submit(faults, new, time.time() + SECONDS)
    while not faulty.done():
        senders = [Sender(r, r.choice([["acme"], r.sample(TENANTS, r.choice([1, 5, 17]))]), times, 0) for _ in range(r.choice([1, 1, 3]))]
        for _ in range(5):
            events = [r.choice(senders).event() for _ in range(r.choice([1, 1, 3, 30, 300]))]
            events += r.choices(events, k=r.randrange(3)) + r.choices(sent[-300:] or events, k=r.randrange(5)); r.shuffle(events)
            lines, text = body(r, events)
            verdicts = both(old, new, events, text, lines, r.random() < .2, r.random() < .15)
            seen.update(verdicts); sent += [e for e, v in zip(events, verdicts) if v in ("accepted", "counts")]; time.sleep(.05)
    faulty.result(); say(dict(seen))
    now = str(int(time.time()))
    same("the Java client", *(subprocess.run(["java", "-Dfile.encoding=UTF-8", "-cp", root + "/.run/current/lib/*", str(HERE / "Send.java"), f"http://127.0.0.1:{c.ports[0]}", c.token, now],
                                             capture_output=True, text=True, check=True).stdout for c, root in ((old, OLD), (new, "."))))
    last = int(now) // 10 * 10 + 40
    expected = totals(old, began - 20, last)
    same("totals", expected, totals(new, began - 20, last))
    counted = [[e for t in TENANTS + ["java", "u99999"] for e in pages(c, f"/v1/tenants/{urllib.parse.quote(t)}/events?from={iso(began - 400)}&to={iso(last)}", ["logged_at"])] for c in (old, new)]
    same("events", *counted)
    # Since 0.7, a late event leaves its list once another copy counts.
    identities = {tuple(json.loads(e)["event"][k] for k in ("subject", "type", "source", "id")) for e in counted[0]}
    def listed(c, name): return pages(c, f"/v1/{name}-events?limit=1000", ["refused_at", "logged_at", "partition", "node"])
    same("late", *([e for e in listed(c, "late") if tuple(json.loads(e)[k] for k in ("tenant", "meter", "source", "id")) not in identities] for c in (old, new)))
    same("refused", listed(old, "refused"), listed(new, "refused"))
    same("adjustments", adjustments(old), adjustments(new))
    same("audits that fail", [], [(iso(at), done.stdout[-300:], done.stderr) for at in range(began, last - 19, 40) if (done := new.cli("audit", "20s", iso(at))).returncode])
    def resend(c): return [v for at in range(0, len(sent), 500) for v in post(c, "\n".join(sent[at:at + 500]).encode(), True, False, True)[0] if v["status"] != "duplicate"]
    same("resends that are no duplicates", [], resend(new))
    same("errors in logs", [], [line for p in new.info()["processes"] for line in open(p["log"], errors="replace") if " ERROR " in line or "\tat dev.switchyard" in line][:20])
    if MODE != "plain":
        corrections = adjustments(old); old.ok("down")
        for node in range(len(new.ports)): new.signal(node, signal.SIGKILL)
        third = Cluster("third", *SETTINGS, "--await-restore", "--stock-job", "--logs", "2", offset=60)
        third.ok("restore", tmp() + "/archive")
        same("resends after a restore that are no duplicates", [], resend(third))
        same("totals after a restore", expected, totals(third, began - 20, last))
        same("adjustments after a restore", corrections, adjustments(third))
    return [], sorted(set(differences))

run(main)
