"""From the root of a built checkout: PORT=11000 python3 journal/testing-0.7/stored-acks/run.py SCENARIO"""
import base64, gzip, itertools, json, os, random, re, shutil, signal, ssl, subprocess, sys, time, traceback, uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from record import STORED, WORK, Cluster, Recorder, clusters, iso, say, seconds, wait

children = []


def loaded(name, *options, **how):
    cluster = Cluster(name, *options, **how)
    recorder = Recorder(cluster)
    recorder.start()
    recorder.storing()
    return cluster, recorder


def calm():
    """No inbox unasked; planted lies; copies leave the disk."""
    c = Cluster("calm")
    r = Recorder(c)
    r.ask = {}
    r.start()
    time.sleep(8)
    say("files of inboxes before anyone asks:", c.inbox_files())
    r.ask = STORED
    r.storing()
    marked = r.event(identity=("t1", "m0", "a-marked-event"))
    wait("the mark", lambda: r.send([marked], body=json.dumps([r.cloud(marked, mark="NEEDLE")]))[0]["status"] == "stored")
    began = time.time()
    def copies(): return subprocess.run(["grep", "-ls", "NEEDLE", "/dev/null", *c.inbox_files()], capture_output=True).stdout.split()
    wait("a copy to see", copies, 5)
    wait("copies go", lambda: not copies())
    say("copies gone after %d s" % (time.time() - began))
    return r.finish(lies=True)


def kills():
    """Kills, pauses, an emptied disk, all nodes at once, and an outage longer than lateness."""
    c, r = loaded("kills")
    for name in ("node-1", "node-2"):
        c.signal(signal.SIGSTOP, name); r.span("paused", 7); c.signal(signal.SIGCONT, name); time.sleep(2)
    c.kill("node-3"); r.span("killed", 5); c.up(); r.storing()
    c.kill("node-1"); time.sleep(1); shutil.rmtree(c.nodes["node-1"]["data"]); c.up(); r.storing()
    c.kill(*c.nodes); time.sleep(1); c.up(); r.storing()
    c.signal(signal.SIGSTOP, *c.nodes); time.sleep(5); c.signal(signal.SIGCONT, *c.nodes); r.storing()
    c.kill(*c.nodes); time.sleep(35); shutil.rmtree(c.nodes["node-2"]["data"]); c.up(); r.storing()
    r.span("after", 5)
    return r.finish()


def churn():
    """Inboxes that go after a second without requests, senders that come in bursts, and kills."""
    c = Cluster("churn", "--nodes", 4, up=False)
    c.java = "-Dswitchyard.inboxIdleMs=1000"
    c.up(*c.options)
    r = Recorder(c)
    def burst():
        time.sleep(random.uniform(0, 2))
        for _ in range(random.randrange(1, 25)): random.choice([r.plain, r.plain, r.awkward])(); time.sleep(.05)
    r.start(burst, r.read)
    for _ in range(8):
        name = random.choice(list(c.nodes))
        r.span("bursts", random.uniform(4, 8)); c.kill(name); time.sleep(.5)
        if random.random() < .5: shutil.rmtree(c.nodes[name]["data"])
        c.up()
    kept = r.finish()
    say("files of inboxes at the end:", c.inbox_files())
    return kept and not c.inbox_files()


def ramps():
    c, r = loaded("ramps")
    r.scales["v2"] = [1000]
    c.run("deploy", "v2", "--set", "scale=1000"); c.run("ramp", "set", "v2", "50"); time.sleep(6)
    c.kill("node-2"); c.run("ramp", "set", "v2", "100"); c.up(); c.run("rollback"); time.sleep(8)
    r.scales["v3"] = [7, 1]
    c.run("deploy", "v3", "--set", "scale=7"); c.run("ramp", "set", "v3", "50"); time.sleep(8)
    c.kill("node-1"); c.run("rollback", "--recompute"); c.up(); r.span("after", 5)
    return r.finish()


def grow():
    """From 3 nodes to 6, a kill at the split, and a node's removal."""
    c, r = loaded("grow")
    c.up("--nodes", 6)
    wait("a split", lambda: "split" in json.dumps(c.get("/v1/trail")), 240)
    c.kill("node-2"); r.span("split", 6); c.up(); r.storing()
    c.run("drain", "node-1")
    r.span("draining", 40); c.run("status"); c.kill("node-1")
    wait("removal", lambda: time.sleep(3) or c.run("remove", "node-1", must=False).returncode == 0)
    del c.nodes["node-1"]
    r.span("removed", 8)
    return r.finish()


def noting(r):
    """A list that gets each result from now on, with the time at which it came."""
    acked, send = [], r.send
    def noted(events, *args, **how):
        results = send(events, *args, **how)
        acked.extend((time.time(), event, result) for event, result in zip(events, results))
        return results
    r.send = noted
    return acked


def resend(r, attempts):
    left = list({each[:3]: 0 for each in map(tuple, attempts)})
    end = time.time() + 120
    while left and time.time() < end:
        some, left = left[:2000], left[2000:]
        left += [event for event, result in zip(some, r.send(some, query="?backfill=true", timeout=30)) if result["status"] == "unknown"]
    say("left unknown:", len(left))


def odd():
    c = Cluster("odd", lateness=60)
    r = Recorder(c)
    r.start(r.plain, r.read); r.storing()
    def named(tenant, meter, id=None): return r.event(identity=(tenant, meter, id or str(next(r.ids))))
    def show(name, events, **how):
        for node in c.nodes:
            made = events()
            body = how["body"](made) if "body" in how else None
            say(name, dict(Counter(each["status"] + each.get("reason", "") for each in r.send(made, how.get("headers"), body=body, node=node, timeout=60))))
    def lines(events): return [json.dumps(r.cloud(e)) if e else random.choice(['{"id": 1}', '7', '{"id":"x","source":"s","subject":"t1","type":"m","time":"never"}', '{"id":"x","source":"s","subject":"t1","type":"m","time":"%s","data":{"value":"1e99"}}' % iso(time.time())]) for e in events]
    show("long names", lambda: [named("é" * 500 + str(i % 3), "ü" * 505 + str(i), "i" * 1000 + str(next(r.ids))) for i in range(200)])
    show("many meters", lambda: [named("t1", f"meter-{i}") for i in range(6000)])
    show("names that are prefixes", lambda: [named("a" * (1 + i % 20), "a" * (1 + i % 131), "a" * (1 + i % 7) + str(next(r.ids))) for i in range(3000)])
    show("control characters", lambda: [named("t2", "m\0\n\"" + chr(i % 40) + "😀") for i in range(300)])
    show("huge values", lambda: [(*r.event()[:2], random.choice([-1, 1]) * random.randrange(10 ** random.randrange(1, 39))) for _ in range(3000)])
    show("nested data", lambda: [r.event() for _ in range(300)], body=lambda es: json.dumps([{**r.cloud(e, a={"b": [{"c": random.random()}] * random.randrange(9)}, **{f"k{random.randrange(99)}": "x"}), "ext": str(random.random())} for e in es]))
    for count in (1, 7, 8, 9, 30): show(f"{count} of 120 KB", lambda: [r.event() for _ in range(count)], body=lambda es: json.dumps([r.cloud(e, blob=os.urandom(60000).hex()) for e in es]))
    show("invalid between", lambda: [r.event(time.time() - random.choice([0, 0, 0, 70])) if i % 3 else None for i in range(6000)], body=lambda es: "[" + ",".join(lines(es)) + "]")
    show("gzipped lines", lambda: [r.event() if i % 50 else None for i in range(9000)], body=lambda es: gzip.compress("\n".join(lines(es)).encode()), headers={**STORED, "Content-Encoding": "gzip", "Content-Type": "application/x-ndjson"})
    show("one identity", lambda: (lambda e: [r.event(identity=e[0]) for _ in range(5000)])(r.event()))
    for count in (20000, 100000): show(count, lambda: [(*r.event()[:2], i) for i in range(count)], body=lambda es: json.dumps([r.cloud(e) for e in es], separators=(",", ":")))
    for prefer in ("wait=5, respond-async", "Respond-Async", "respond-async; x=1", "return=minimal,respond-async"): show(prefer, lambda: [r.event()], headers={"Prefer": prefer})
    return r.finish()


def dress(event):
    """Shapes of data that come and go, with words that repeat and words that don't."""
    own = random.Random(event[2])
    shape = random.Random(own.choice([own.randrange(4), int(event[1]) * 100 + own.randrange(40), event[2]]))
    kinds = [lambda: own.choice(["eu", "us", "", "é\n"]), lambda: "%032x" % own.getrandbits(128), lambda: own.randrange(10 ** own.randrange(1, 19)), lambda: {"in": [None, True, str(own.random())]}, lambda: "word " * own.choice([1, 20, 200])]
    return {f"k{shape.randrange(10 ** 6)}": shape.choice(kinds)() for _ in range(shape.choice([0, 1, 3, 12]))}


def shapes():
    """Large requests that share entries, with long names and changing data. They are sifted and read back while a log is down."""
    c = Cluster("shapes", "--nodes", int(os.environ.get("NODES", 3)), lateness=40)
    r = Recorder(c)
    r.dress = dress
    def long_names(): r.send([r.event(identity=("T" * 1000, "M" * 1000 + str(i % 3), "I" * 1000 + str(next(r.ids)))) for i in range(random.choice([5, 100, 250]))], node=(r.to or ["node-1"])[0])
    def many(): r.send([r.event(time.time() + random.choice([0, 8])) for _ in range(random.choice([1, 300, 1200]))])
    r.start(r.plain, r.read); r.storing()
    r.start(*[long_names] * 3, many, many, lambda: java_send(r, 2000, "--dir", c.dir), gap=.4)
    r.span("heavy", 15)
    if len(c.nodes) > 3:
        pair = two_of_a_log(c)
        r.to = [name for name in c.nodes if name not in pair]
        c.kill(*pair); r.span("a log is down", 30)
    c.kill(*c.nodes); c.up(); r.storing(); r.span("back", 10)
    return r.finish()


def twins():
    """The same odd ids, times and amounts go to three tenants: judged, stored, and stored by the Java client. They must come out alike."""
    c = Cluster("twins", up=False)
    c.up("--port", c.port, "--windows", "1h,1d", "--lateness", "30d", "--max-future", "1h")
    r = Recorder(c)
    r.start(r.plain); r.storing(); r.stop()
    def digits(most): return "".join(random.choices("0123456789", k=random.randint(1, most)))
    def any_id(n): return random.choice([str(n), "%012d" % n, str(uuid.uuid4()), str(uuid.uuid4()).upper(), f"ev_{n:x}", f"{n}é😀", "9" * 25 + str(n), base64.b64encode(os.urandom(random.randint(9, 40))).decode(), f"-{n}", f" {n} "])
    def any_data(): return random.choice([{}, {"data": None}, {"data": 7}, {"data": {"other": [1.50, "x"]}}, {"data": "text"}, {"data_base64": "AAEC"}, {"data": {"value": -0.0}}, {"data": {"value": 1.5e-7}, "ext": "x"},
                                          {"data": {"value": random.choice("+-").strip("+") + str(int(digits(38))) + "." + digits(38)}}, {"data": {"value": 2 ** 63 - random.randint(-1, 1)}}, {"data": {"value": -2 ** 63}}])
    def any_time(): return iso(now - random.choice([0, random.uniform(0, 5), random.uniform(0, 29 * 86400)]))[:19] + random.choice(["", "." + digits(12)]) + "Z"
    now, ids = time.time(), itertools.count()
    batches = [[{"specversion": "1.0", "id": any_id(next(ids)), "source": random.choice(["s", "/a/b/" + digits(3), "é" * 400]), "type": random.choice(["m", "mm", "m" + digits(1)]), "time": any_time(), **any_data()} for _ in range(random.choice([1, 2, 17, 200, 900]))] for _ in range(60)]
    def post(tenant, batch, headers): return Counter(each["status"] for each in c.call("/v1/events", json.dumps([{**e, "subject": tenant} for e in batch]), headers=headers, timeout=60)[1]["results"])
    def everything(tenant, headers):
        with ThreadPoolExecutor(12) as pool: verdicts = sum(pool.map(lambda batch: post(tenant, batch, headers), batches), Counter())
        say(tenant, headers, verdicts)
        return verdicts
    everything("judged", {})
    say(subprocess.run([c.home + "/switchyard", "send", "-", "--acks", "stored", "--json", "--dir", c.dir], input="\n".join(json.dumps({**e, "subject": "java"}) for batch in batches for e in batch), text=True, capture_output=True).stdout)
    everything("stored", STORED); c.kill(*c.nodes); c.up(); time.sleep(15)
    def counted(tenant):
        span, found, after = f"from={iso((now // 86400 - 30) * 86400)}&to={iso((now // 86400 + 1) * 86400)}", [], ""
        while after is not None:
            page = c.get(f"/v1/tenants/{tenant}/events?{span}{after}")
            found += [json.dumps({**each["event"], "subject": ""}, sort_keys=True) for each in page["events"]]
            after = "&after=" + page["next"] if page.get("next") else None
        return sorted(found), c.get(f"/v1/tenants/{tenant}/usage?window=1h&from={iso((now // 86400 - 30) * 86400)}&to={iso((now // 3600 - 1) * 3600)}")["totals"]
    judged, stored, java = map(counted, ("judged", "stored", "java"))
    say(len(judged[0]), "events;", "alike:", judged == stored, judged == java, judged[1][:1], list(set(judged[0]) ^ set(stored[0]))[:2], list(set(judged[0]) ^ set(java[0]))[:2])
    return judged == stored == java and all(set(everything(tenant, {})) <= {"duplicate", "refused"} for tenant in ("stored", "java"))


def flood():
    """One tenant passes the limit on long names. Nobody else may wait."""
    c, r = loaded("flood", "--spread", 1)
    seen = Counter()
    def names(): seen.update(each["status"] for each in r.send([r.event(identity=("flood", os.urandom(500).hex(), str(next(r.ids)))) for _ in range(800)]))
    r.stop(); r.start(names, names, r.plain, r.plain, gap=.1)
    for _ in range(4):
        r.span("all", 6); say("the flood", seen, [line for line in c.call("/metrics")[1].get("text", "").splitlines() if line.startswith(("switchyard_inbox_held", "switchyard_inbox_undel"))])
    return r.finish()


def archive():
    """The cluster is lost. Senders resend only what was acknowledged from archived_through on, or not at all."""
    first, second = (os.path.abspath(f"{WORK}/archive-{name}") for name in ("first", "second"))
    c, r = loaded("archived", "--archive", first)
    acked, before = noting(r), time.time()
    wait("the archive", lambda: seconds(c.get("/v1/status").get("archived_through") or iso(1)) > before + 25, 200)
    c.kill(*c.nodes); r.stop()
    r.cluster = Cluster("restored", "--await-restore", "--stock-job", "--archive", second)
    old = list(acked)
    r.start(r.plain, r.plain); r.span("before the restore", 8)
    through = seconds(json.loads(r.cluster.run("restore", first, "--json").stdout)["archived_through"])
    lost = [(*event, result) for at, event, result in old if at >= through or result["status"] == "unknown"]
    for *_, result in lost:
        if result["status"] != "refused": result["status"] = "unknown"
    r.reads = [read for read in r.reads if read[2] <= through and not read[3]]
    r.start(); resend(r, [each for each in lost if each[3]["status"] != "refused"]); r.storing()
    try: return r.finish()
    finally: shutil.rmtree(first), shutil.rmtree(second)


def move():
    """backup --close under load, with a kill, and a restore."""
    c = Cluster("closed", lateness=10)
    r = Recorder(c)
    r.start(r.plain, r.plain, r.plain, r.read); r.storing(100)
    file = c.dir + ".backup"
    c.kill("node-3"); time.sleep(3)
    c.run("backup", file, "--close"); r.span("closed", 3); r.stop()
    listed = r.gather(c, int(r.began // 10 * 10 - 10), int(time.time() // 10 * 10 + 10))
    closed = max(each[1] for each in listed)
    c.run("down")
    r.cluster = new = Cluster("moved", "--await-restore", "--stock-job", lateness=10)
    early = Recorder(new)
    early.ids = itertools.count(10 ** 9)
    early.start(early.plain, early.plain); early.span("before the restore", 8)
    new.run("restore", file, "--nothing-lost"); early.storing(); early.stop()
    stored_early = [tuple(each[:3]) for each in early.attempts if each[3]["status"] == "stored"]
    time.sleep(4)
    again = r.send([tuple(each[:3]) for each in r.attempts if each[3]["status"] == "stored"] + stored_early, query="?backfill=true", timeout=60)
    say("stored events, sent again:", Counter(each["status"] for each in again))
    r.attempts = [each for each in r.attempts if each[1] <= closed and int(each[0][2]) < 10 ** 9]
    return r.finish(list_events=lambda *_: listed) and {each["status"] for each in again} == {"duplicate"}


def upgrade():
    """OLD names a built 0.6."""
    c = Cluster("upgrade", home=os.environ["OLD"])
    r = Recorder(c)
    r.start()
    new = os.environ.get("RELEASE", ".")
    for name in c.nodes:
        c.signal(signal.SIGTERM, name); wait("its end", lambda: c.call("/healthz", node=name)[0] == 0); time.sleep(3); c.kill(name)
        c.up("--only", name, home=new); time.sleep(5); wait("caught up", lambda: c.get("/v1/status")["caught_up"])
        c.run("token", "create", "early-" + name, "--role", "ingest", "--acks", "stored", home=new, must=False)
        r.span(name + " is new", 3)
    say("files of inboxes before finalize:", c.inbox_files())
    c.home = new
    c.run("upgrade", "finalize"); r.storing(); c.kill("node-1"); r.span("killed", 4); c.up()
    return r.finish()


def two_of_a_log(c):
    """Two nodes of one log that leave control and the ledger a majority."""
    groups = {group["group"]: {each["node"] for each in group["replicas"]} for group in json.loads(c.run("status", "--json").stdout)["groups"]}
    say(groups)
    vital = [groups["control"], groups["ledger"]]
    return next(pair for name, nodes in groups.items() if name.startswith("partition") for pair in itertools.combinations(nodes, 2) if all(len(each & set(pair)) < 2 for each in vital))


def down():
    """One log is down for far longer than lateness, and meanwhile the inboxes that hold its events are killed too."""
    c, r = loaded("down", "--nodes", 6)
    time.sleep(10)
    pair = two_of_a_log(c)
    r.to = [name for name in c.nodes if name not in pair]
    r.stop(); r.start(r.plain, r.plain, r.plain, r.read)
    c.kill(*pair)
    for _ in range(6): r.span("a log is down", 10)
    c.run("status"); r.start(r.awkward)
    c.kill(*r.to); time.sleep(1); c.up(); r.to = None; r.storing(); r.span("back", 10)
    return r.finish()


def rolling():
    """Each node in turn comes back empty, and the next goes as soon as caught_up allows."""
    c, r = loaded("rolling")
    for name in list(c.nodes) * 3:
        c.kill(name); time.sleep(.5); shutil.rmtree(c.nodes[name]["data"]); c.up("--only", name)
        wait("its return", lambda: c.call("/v1/status", node=name)[1].get("caught_up"))
    r.span("after", 10)
    return r.finish()


def in_turn():
    """A log loses two nodes in turn, so no inbox is lost. What inboxes keep for it is sifted, damaged and read back."""
    c = Cluster("in-turn", "--nodes", 6, up=False)
    c.java = "-Dswitchyard.inboxSiftAfterS=2"
    c.up(*c.options)
    r = Recorder(c)
    r.dress = dress
    r.start(r.plain, r.plain, r.plain, r.read); r.storing(100)
    pair = two_of_a_log(c)
    r.to = [name for name in c.nodes if name not in pair]
    c.kill(pair[0]); r.span("one is down", 22); c.kill(pair[1]); r.span("a log is down", 5)
    r.span("a log is down", 45); c.run("status")
    for name in r.to:
        c.kill(name); time.sleep(.5)
        leftovers = [f for f in c.inbox_files() if f"/{name}/" in f and "left-" in f and "parity" not in f]
        say(len(leftovers), "leftovers")
        if leftovers and name == r.to[0]:
            with open(random.choice(leftovers), "r+b") as file: file.seek(40); file.write(b"damage")
        c.up("--only", name); r.span("restarted", 12)
    c.up(); r.to = None; r.span("back", 10)
    return r.finish()


def full():
    """Under `unshare -m`, as root. Small disks, a log that is down, and large events until the inboxes are full."""
    c = Cluster("full", "--nodes", 6)
    c.run("down")
    for data in [node["data"] for node in c.nodes.values()]:
        subprocess.run(f"mv {data} {data}.old && mkdir {data} && mount -t tmpfs -o size=600m small {data} && cp -a {data}.old/. {data}", shell=True, check=True)
    c.up()
    r = Recorder(c)
    r.start(r.plain, r.read); r.storing(40)
    pair = two_of_a_log(c)
    r.to = [name for name in c.nodes if name not in pair]
    c.kill(pair[0]); r.span("one is down", 20); c.kill(pair[1])
    def large(): r.send(events := [r.event() for _ in range(20)], body=json.dumps([r.cloud(e, blob=base64.b64encode(os.urandom(15000)).decode()) for e in events]))
    r.start(large, large, large, gap=.1)
    for _ in range(7):
        r.span("filling", 8)
        say([line[17:] for name in r.to for line in c.call("/metrics", node=name)[1].get("text", "").splitlines() if line.startswith(("switchyard_inbox_backlog", "switchyard_inbox_limit"))], [shutil.disk_usage(c.nodes[name]["data"]).free >> 20 for name in r.to])
    r.stop(); c.kill(*r.to); r.to = None; r.start(r.plain, r.read); c.up(); r.storing(); r.span("back", 10)
    return r.finish()


def declared():
    """Two disks are lost at once. Events may be too, but the cluster must go on, and say so."""
    c, r = loaded("declared")
    time.sleep(5); c.kill("node-2", "node-3"); time.sleep(1)
    for name in ("node-2", "node-3"): shutil.rmtree(c.nodes[name]["data"]); c.up("--only", name)
    time.sleep(15); say(c.run("status", must=False).stdout)
    for name in ("node-2", "node-3"): c.run("declare-current", name, "--yes", must=False); time.sleep(20); print(c.run("status").stdout)
    r.storing(); r.stop()
    before = [each for each in r.attempts if each[3]["status"] != "refused"]
    for *_, result in before: result["status"] = "unknown"
    resend(r, before); c.run("confirm-restore", "--corrections", must=False)
    r.reads, r.settled = [], True
    return r.finish()


def java_down():
    """The Java client begins while a log is down and no inbox is open."""
    c = Cluster("java-down", "--nodes", 6, lateness=60)
    r = Recorder(c)
    c.kill(*two_of_a_log(c)); time.sleep(3)
    began = time.time()
    java_send(r, 2000, "--dir", c.dir, "--patience", "25s")
    say("it took %.0f s" % (time.time() - began))
    went_on = r.attempts[0][3]["status"] == "stored"
    c.up()
    return went_on and r.finish()


def memory():
    """The logs have no memory for more identities, and soon no overdraft either."""
    c = Cluster("memory", up=False)
    c.java = "-Dswitchyard.mostIdentities=10000 -Dswitchyard.overdraftBytes=300000"
    c.up(*c.options)
    r = Recorder(c)
    r.start(gap=.05); r.storing()
    for _ in range(7): r.span("filling", 10)
    c.run("status"); c.kill("node-1"); r.span("killed", 5); c.up("--only", "node-1"); r.span("back", 15)
    c.run("retention", "--remember", "20s"); r.span("shortened", 30); r.storing()
    return r.finish()


def disks():
    """Writes fail on two nodes, and then on all."""
    c, r = loaded("disks")
    def limit(size, *names):
        for name in names: subprocess.run(["prlimit", "--pid", str(c.nodes[name]["pid"]), f"--fsize={size}:"])
    for names in (["node-1"], ["node-2", "node-3"], list(c.nodes)):
        limit(0, *names); r.span(f"full: {names}", 25 if len(names) == 2 else 8); limit("unlimited", *names); c.up(); r.storing()
    return r.finish()


def widen():
    c = Cluster("widen", "--logs", 6, "--spread", 1, up=False)
    c.java = "-Dswitchyard.widenFromEventsPerS=1"
    c.up(*c.options)
    r = Recorder(c)
    event = r.event
    r.event = lambda at=None, identity=None: event(at, identity or (("big", "m0", str(next(r.ids))) if random.random() < .8 else None))
    r.start(); r.storing()
    wait("a widening", lambda: "widen" in json.dumps(c.get("/v1/trail")), 150)
    c.kill("node-2"); r.span("widened", 8); c.up(); r.span("after", 15)
    return r.finish()


def overload():
    c = Cluster("overload")
    r = Recorder(c)
    r.start(r.plain, r.awkward, r.read); r.storing()
    flood = subprocess.Popen([c.home + "/switchyard", *"load --acks stored --via http --rate 2000000 --for 20s --prefix load --dir".split(), c.dir])
    r.span("flooded", 15); c.kill("node-2"); r.span("flooded and killed", 10); c.up()
    say("load exits", flood.wait())
    return r.finish() and flood.returncode == 0


def java_send(r, count, *options, env=None):
    """Through the Java client. It tells no logged_by."""
    events = [r.event() for _ in range(count)]
    done = subprocess.run([r.cluster.home + "/switchyard", "send", "-", "--acks", "stored", "--json", *options], input="\n".join(json.dumps(r.cloud(e)) for e in events), text=True, capture_output=True, env=env)
    say("send ->", done.returncode, done.stdout.replace("\n", "")[:200], done.stderr)
    r.attempts += [[*e, {"status": "stored", "logged_by": time.time() + 2} if done.returncode == 0 else {"status": "unknown"}] for e in events]


def tls():
    """With zones, a token's default, and the Java client."""
    c = Cluster("tls", lateness=60, up=False)
    os.makedirs(c.dir)
    def command(*args): return subprocess.run([c.home + "/switchyard", *map(str, args)], cwd=c.dir, env=env, text=True, capture_output=True, check=True).stdout
    env = dict(os.environ, SWITCHYARD_JAVA_OPTS="-Xmx450m -XX:TieredStopAtLevel=1")
    c.nodes = {f"node-{i + 1}": {"url": f"https://127.0.0.1:{c.port + 3 * i}"} for i in range(3)}
    c.token = json.loads(command("init", *[f"{name}={node['url'][8:]}@z{name[-1]}" for name, node in c.nodes.items()], "--tls", "--json", *c.options[2:]))["token"]
    command("certs", "--charter", "charter.json")
    env.update(SWITCHYARD_TOKEN=c.token, SWITCHYARD_CA=c.dir + "/certs/ca.pem", SWITCHYARD_URL=",".join(node["url"] for node in c.nodes.values()))
    c.tls = ssl.create_default_context(cafile=env["SWITCHYARD_CA"])
    def start(name): c.nodes[name]["pid"] = own([c.home + "/switchyard", "node", name, "--found", "--data", f"{c.dir}/{name}", "--certs", "certs/" + name], f"{c.dir}/{name}.log", cwd=c.dir, env=env).pid
    for name in c.nodes: start(name)
    def ready():
        status = c.get("/v1/status?partial=true")
        if "confirm-time" in json.dumps(status): command("confirm-time", iso(time.time())[:19] + "Z")
        return c.call("/v1/status")[1].get("caught_up")
    wait("ready", ready)
    token = json.loads(command("token", "create", "edge", "--role", "ingest", "--acks", "stored", "--json"))["token"]
    r = Recorder(c)
    r.start(); r.storing()
    for query in ("", "?acks=judged", "?backfill=true", "?acks=nonsense"):
        say("by the token's default", query, c.call("/v1/events" + query, json.dumps(r.cloud(e := r.event())), headers={"Authorization": "Bearer " + token})[:2])
        r.attempts.append([*e, {"status": "unknown"}])
    r.start(lambda: java_send(r, 5000, "--zone", "z1", env=env))
    time.sleep(10); c.kill("node-1"); r.span("killed", 12); start("node-1"); r.span("back", 10)
    return r.finish()


def kafka():
    """The source through kills and the loss of the cluster. KAFKA is the class path of a broker."""
    first, second = (os.path.abspath(f"{WORK}/archive-{name}") for name in ("first", "second"))
    c = Cluster("kafka", "--archive", first, lateness=40)
    port, java = c.port + 30, ["java", "-Xmx400m", "-XX:TieredStopAtLevel=1", "-Dorg.slf4j.simpleLogger.defaultLogLevel=error", "-cp", os.environ["KAFKA"]]
    with open(settings := WORK + "/broker.properties", "w") as file:
        file.write(f"process.roles=broker,controller\nnode.id=1\nlisteners=PLAINTEXT://127.0.0.1:{port},CONTROLLER://127.0.0.1:{port + 1}\ncontroller.listener.names=CONTROLLER\n"
                   f"controller.quorum.voters=1@127.0.0.1:{port + 1}\nlog.dirs={WORK}/broker\noffsets.topic.num.partitions=1\noffsets.topic.replication.factor=1\n")
    subprocess.run([*java, "kafka.tools.StorageTool", "format", "--cluster-id=c3dpdGNoeWFyZC10ZXN0cw", "-c", settings], check=True, stdout=subprocess.DEVNULL)
    own([*java, "kafka.Kafka", settings], WORK + "/broker.log")
    topic = own([*java, os.path.dirname(__file__) + "/Topic.java", f"127.0.0.1:{port}"], WORK + "/topic.log", stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    topic.stdout.readline()
    r, commits = Recorder(c), [(0, 0)]
    def offset(line="?"):
        print(line, file=topic.stdin, flush=True)
        return int(topic.stdout.readline())
    def produce():
        for event in [r.event() for _ in range(30)]:
            print(json.dumps(r.cloud(event)), file=topic.stdin)
            r.attempts.append([*event, {"status": "stored", "logged_by": float("inf")}])
        committed = offset()
        commits.append((time.time(), committed))
    def source(*more): return own([c.home + "/switchyard", "source", "kafka", f"--brokers=127.0.0.1:{port}", "--topic=usage", "--acks=stored", "--json", "--dir", r.cluster.dir, *more], WORK + "/source.log")
    def progress():
        goal = len(r.attempts) + 1000
        wait("the source's progress", lambda: commits[-1][1] > goal)
    running = source(); r.start(produce, gap=.1); progress()
    c.kill("node-1"); progress(); c.up()
    running.kill(); c.kill(*c.nodes); c.up(); running = source(); progress()
    now = time.time() + 100  # Only an old bookmark is trusted.
    wait("the archive", lambda: seconds(c.get("/v1/status").get("archived_through") or iso(1)) > now, 200)
    say([line for name in c.nodes for line in c.call("/metrics", node=name)[1].get("text", "").splitlines() if line.startswith("switchyard_client_stored")])
    c.kill(*c.nodes); running.kill(); r.stop()
    r.cluster = Cluster("restored", "--await-restore", "--stock-job", "--archive", second)
    through = seconds(json.loads(r.cluster.run("restore", first, "--json").stdout)["archived_through"])
    say("committed", offset(), "; set back to", offset(max(committed for at, committed in commits if at < through)))
    running = source("--backfill")
    wait("the source's answer", lambda: running.poll() or offset() == len(r.attempts))
    if running.poll():
        say("it asks for", offset(re.findall(r"never have counted: offsets (\d+) to", open(WORK + "/source.log").read())[-1]))
        running = source("--backfill")
    wait("the source's end", lambda: offset() == len(r.attempts))
    running.terminate(); running.wait()
    running = source(); r.start(produce, gap=.05); progress(); r.stop()
    wait("the source's end", lambda: offset() == len(r.attempts))
    return r.finish()


def give_up(frozen=False):
    """Two nodes of an inbox stay away until it is given up. Senders resend only from the time that the command prints."""
    c, r = loaded("give-up", "--nodes", 6)
    acked = noting(r)
    time.sleep(10)
    pair = two_of_a_log(c)
    c.signal(signal.SIGSTOP if frozen else signal.SIGKILL, *pair); r.to = [name for name in c.nodes if name not in pair]; r.span("two are down", 25)
    lost = set(re.findall(r"(inbox-\d+) may have stored", c.run("status").stdout))
    since = min(seconds(re.search(r"stored ack from (\S+) on", c.run("give-up-inbox", inbox, "--yes").stdout)[1]) for inbox in lost)
    r.span("given up", 10); c.signal(signal.SIGCONT, *pair); r.to = None; c.up(); r.span("back", 10); r.stop()
    doubtful = [(*event, result) for at, event, result in acked if at >= since and result["status"] == "stored"]
    for *_, result in doubtful: result["status"] = "unknown"
    usage = f"/v1/tenants/t1/usage?window=10s&from={iso(since // 10 * 10)}&to={iso(since // 10 * 10 + 10)}"
    say("an invoice meanwhile:", c.call(usage)[:2]); c.run("backup", c.dir + ".backup")
    resend(r, doubtful); c.run("confirm-restore", "--corrections")
    say("and now:", c.call(usage)[:2])
    restored = Cluster("restored", "--await-restore", "--stock-job")
    restored.run("restore", c.dir + ".backup"); restored.run("confirm-restore", "--resends"); print(restored.run("status").stdout)
    say("from the backup:", restored.call(usage)[:2])
    return r.finish()


def give_up_frozen(): return give_up(frozen=True)


def own(command, log, **how):
    """A process that ends with the scenario."""
    file = open(log, "a")
    children.append(subprocess.Popen(command, **{"stdout": file, "stderr": file, "start_new_session": True, **how}))
    return children[-1]


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    os.makedirs(WORK, exist_ok=True)
    kept = False
    try:
        kept = globals()[sys.argv[1]]()
    except Exception:
        traceback.print_exc()
        clusters[-1].run("status", must=False)
    finally:
        for child in children:
            if child.poll() is None: os.killpg(child.pid, signal.SIGKILL)
        for cluster in clusters:
            subprocess.run(f"grep -rhE -A3 'ERROR|Exception' --include='*.log' {cluster.dir} | cut -c1-260 | head -12", shell=True)
            cluster.remove() if kept else cluster.run("down", must=False)
    sys.exit(not kept)
