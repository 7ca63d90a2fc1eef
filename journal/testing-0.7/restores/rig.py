"""Clusters to lose, senders and a reader that write down what they were told, and the check of that record."""
import collections, datetime, http.client, json, os, random, shutil, signal, ssl, subprocess, threading, time, uuid

SMALL, LARGE = 2, 10
SHAPE = ["--windows", f"{SMALL}s,{LARGE}s", "--lateness", "8s", "--grace", "1s", "--max-future", "20s"]
TENANTS = [f"t{n}" for n in range(24)]
COUNTED = {"accepted", "stored", "duplicate", "adjusted"}
HOME, FIRST_PORT = os.environ["SCRATCH"], int(os.environ["PORT"])
CLUSTERS, FAULTS = [], []


def stamp(s): return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(s))
def seconds(text): return int(datetime.datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp())
def log(*words): print(time.strftime("%T"), *words, flush=True)
def archive(name): return f"{HOME}/{name}.archive"


def expect(holds, claim):
    if not holds:
        FAULTS.append(claim)
        log("BROKEN:", claim[:700])


def wait(what, look, most_s=150):
    deadline = time.time() + most_s
    while not (seen := look()):
        if time.time() > deadline:
            raise TimeoutError(what)
        time.sleep(0.3)
    return seen


class Cluster:
    def __init__(self, name, *options, build=".", env=None, jvm=""):
        self.folder, self.build, self.env, self.jvm = f"{HOME}/{name}", build, env or {}, jvm
        CLUSTERS.append(self)
        self.must("up", "--port", str(FIRST_PORT + 20 * len(CLUSTERS)), *options)

    def start(self, *words):
        quick = "-XX:TieredStopAtLevel=1"
        env = {**os.environ, **self.env, "SWITCHYARD_JAVA_OPTS": f"-Xmx400m {quick} {self.jvm}", "SWITCHYARD_CLI_JAVA_OPTS": quick}
        return subprocess.Popen([self.build + "/.run/current/bin/switchyard", *words, "--dir", self.folder], env=env, text=True,
                                stdout=subprocess.PIPE, stderr=subprocess.PIPE)

    def run(self, *words, quiet=False):
        command = self.start(*words)
        out, err = command.communicate(timeout=400)
        if command.returncode or not quiet:
            log(os.path.basename(self.folder), " ".join(words)[:90], "->", command.returncode, (out[-350:] + " | " + err[-650:]).replace("\n", " "))
        return command.returncode, out, err

    def must(self, *words):
        code, out, _ = self.run(*words, quiet=True)
        if code:
            raise RuntimeError(f"{words[0]} exited {code}")
        return out

    def facts(self):
        with open(self.folder + "/cluster.json") as file:
            return json.load(file)

    def kill(self, *nodes):
        for n, process in enumerate(self.facts()["processes"]):
            try:
                with open(f"/proc/{process['pid']}/cmdline") as command:
                    if (not nodes or n in nodes) and self.folder in command.read():
                        os.killpg(process["pid"], signal.SIGKILL)
            except (OSError, KeyError):
                pass

    def ask(self, path, body=None):
        try:
            facts = self.facts()
            url = random.choice(facts["processes"])["url"]
            port = int(url.rsplit(":", 1)[1])
            link = (http.client.HTTPSConnection("127.0.0.1", port, timeout=20, context=ssl.create_default_context(cafile=self.folder + "/certs/ca.pem"))
                    if url.startswith("https") else http.client.HTTPConnection("127.0.0.1", port, timeout=20))
            link.request("POST" if body else "GET", path, body and json.dumps(body),
                         {"Authorization": "Bearer " + facts["token"], "Content-Type": "application/json"})
            reply = link.getresponse()
            return reply.status, json.loads(reply.read())
        except (OSError, ValueError, http.client.HTTPException) as failure:
            return 0, {"detail": repr(failure)}

    def read(self, path, ready=lambda body: True):
        last = None
        def look():
            nonlocal last
            last = self.ask(path)
            return last[0] == 200 and ready(last[1]) and last[1]
        try:
            return wait(path, look)
        except TimeoutError:
            raise TimeoutError(f"{path}: {str(last)[:600]}; warnings: {self.ask('/v1/status')[1].get('warnings')}") from None

    def status(self): return self.read("/v1/status")
    def archived_s(self): return seconds(self.status().get("archived_through") or stamp(0))

    def await_archive(self):
        now = time.time()
        wait("the archive gets further", lambda: self.archived_s() > now)

    def judge(self, events, query="?backfill=true"):
        """Sends until each has a verdict."""
        verdicts = {}
        def once():
            left = [event for event in events if event["id"] not in verdicts][:5000]
            for event, result in zip(left, self.ask("/v1/events" + query, left)[1].get("results", []) if left else []):
                if result["status"] != "unknown":
                    verdicts[event["id"]] = result
            return len(verdicts) == len(events)
        wait("verdicts", once)
        return verdicts

    def pages(self, path, key, after="0"):
        found = []
        while (page := self.read(f"{path}?after={after}"))[key]:
            found, after = found + page[key], page.get("cursor", page["next"])
        return found


class Record:
    """Senders and a reader of one line of clusters. A version multiplies amounts by its entry in `scales`."""

    def __init__(self, stored=False, scales=None, levels=True):
        self.levels, self.source = levels, "s"
        self.stored, self.scales, self.from_s = stored, scales or {}, int(time.time()) // LARGE * LARGE - 6 * LARGE
        self.events, self.acked_s, self.windows = {}, {}, collections.defaultdict(list)
        self.adjustments, self.adjusted_to, self.changed_to, self.changes = [], "0", "0", {}
        self.threads, self.stopping, self.lost_s, self.born_s = [], threading.Event(), [], time.time()

    def new(self, count, ago_s):
        made = [{"specversion": "1.0", "id": uuid.uuid4().hex, "source": self.source, "subject": random.choice(TENANTS), "type": "m",
                 "time": stamp(max(self.born_s, time.time() - ago_s())), "data": {"value": random.randint(1, 999), "key": random.randrange(8)}} for _ in range(count)]
        self.events.update((event["id"], event) for event in made)
        return made

    def send(self, cluster, events, query):
        for event, result in zip(events, cluster.ask("/v1/events" + query, events)[1].get("results", [])):
            if result["status"] in COUNTED:
                self.acked_s[event["id"]] = time.time()

    def watch(self, cluster):
        code, page = cluster.ask(f"/v1/changes?after={self.changed_to}")
        if code == 409:
            FAULTS.append("the feed of changes refused its cursor") if not self.lost_s else None
            log("changes: 409", page.get("detail"))
            self.changed_to = "0"
        for change in page.get("changes", []):
            key = (change["size"], change["start"])
            expect(change["version"] >= self.changes.get(key, {"version": 0})["version"], f"the feed went back: {change} after {self.changes.get(key)}")
            self.changes[key] = change
            status, window = cluster.ask("/v1/windows/%s/%s" % key)
            if status == 200 and "version" in window:
                self.windows[key].append((time.time(), window))
        self.changed_to = page.get("cursor", page.get("next", self.changed_to))
        more = bool(page.get("changes"))
        code, page = cluster.ask(f"/v1/adjustments?after={self.adjusted_to}")
        if code == 409:
            log("adjustments: 409, so the reader begins again")
            self.adjustments, self.adjusted_to = [], "0"
        self.adjustments += page.get("adjustments", [])
        self.adjusted_to = page.get("cursor", page.get("next", self.adjusted_to))
        return more or code != 200 or bool(page["adjustments"])

    def load(self, cluster):
        def loop(step, pause_s):
            while not self.stopping.wait(pause_s):
                step()
        self.stopping.clear()
        steps = [(lambda: self.send(cluster, self.new(30, lambda: random.choice([0, 0, 0, 4])), "?acks=stored" if self.stored else ""), 0.1),
                 (lambda: self.send(cluster, self.new(4, lambda: random.uniform(10, 60)), "?backfill=true"), 0.5),
                 (lambda: self.watch(cluster), 0.5)]
        self.threads = [threading.Thread(target=loop, args=step, daemon=True) for step in steps]
        for thread in self.threads:
            thread.start()

    def rest(self):
        self.stopping.set()
        for thread in self.threads:
            thread.join()

    def lose(self, cluster):
        self.promised_s = cluster.archived_s()
        cluster.kill()
        self.rest()
        shutil.rmtree(cluster.folder, ignore_errors=True)
        log("lost; status had said", stamp(self.promised_s))

    def restore(self, cluster, url, *options):
        code, out, err = cluster.run("restore", url, "--json", *options)
        if code:
            raise RuntimeError("the restore failed")
        through_s = seconds(json.loads(out)["archived_through"])
        expect(options or through_s >= self.promised_s, f"restored through {stamp(through_s)}, but status had said {stamp(self.promised_s)}")
        self.resend(cluster, through_s)

    def resend(self, cluster, through_s):
        self.lost_s.append(through_s)
        again = [event for key, event in self.events.items() if self.acked_s.get(key, through_s) >= through_s]
        verdicts = cluster.judge(again)
        log("resent:", dict(collections.Counter(result["status"] for result in verdicts.values())))
        expect(all(result["status"] in COUNTED for result in verdicts.values()), "a resend was refused")
        self.acked_s.update((key, time.time()) for key in verdicts)

    def check(self, cluster, past=True):
        self.rest()
        cluster.judge([event for key, event in self.events.items() if key not in self.acked_s])
        to_s = max(seconds(event["time"]) for event in self.events.values()) // LARGE * LARGE + LARGE
        span = f"from={stamp(self.from_s)}&to={stamp(to_s)}"
        usage = {(tenant, size): cluster.read(f"/v1/tenants/{tenant}/usage?window={size}s&{span}", lambda body: body.get("sealed"))
                 for tenant in TENANTS for size in (SMALL, LARGE)}
        wait("the feeds end", lambda: not self.watch(cluster))
        final = {key: cluster.read("/v1/windows/%s/%s" % key) for key in self.changes}
        for fault in self.faults(usage, final, to_s):
            expect(False, fault)
        self.tell_lies(usage, final, to_s)
        expect(self.adjustments == cluster.pages("/v1/adjustments", "adjustments"), "a reader that went on has other adjustments than a new one")
        old = random.sample(list(self.events.values()), 300)
        for name, copies in (("backfill", old), ("new time", [{**event, "time": stamp(time.time())} for event in old])):
            got = collections.Counter(result["status"] for result in cluster.judge(copies).values())
            expect(set(got) == {"duplicate"}, f"old events, as {name}: {got}")
        if past:
            self.check_past(cluster, to_s)
        log("checked", len(self.events), "events,", len(final), "windows,", len(self.adjustments), "adjustments; warnings:", [text for text in cluster.status()["warnings"] if "smallest amount" not in text])

    def check_past(self, cluster, to_s):
        period = ["--from", stamp(self.born_s // LARGE * LARGE), "--to", stamp(to_s)]
        code, out, _ = cluster.run("events", "--tenant", "t1", *period, quiet=True)
        listed = collections.Counter(json.loads(line)["event"]["id"] for line in out.splitlines())
        sent = collections.Counter(key for key, event in self.events.items() if event["subject"] == "t1")
        expect(listed == sent, f"events exits {code}, lacks {sum((sent - listed).values())} and has {sum((listed - sent).values())} too many")
        for start_s in (self.born_s + LARGE, *self.lost_s):
            expect(cluster.run("audit", f"{LARGE}s", stamp(start_s // LARGE * LARGE), quiet=True)[0] == 0, "audit fails")
        if not self.scales:
            base = cluster.status()["versions"][0]["name"]
            code, out, _ = cluster.run("restate", *period, "--with", base, "--dry-run", "--json")
            expect(code == 0 and not json.loads(out)["adjustments"], "restating finds a difference")

    def faults(self, usage, final, to_s):
        owners = {(key[0], seconds(key[1]), row["tenant"]): row["owner"] for key, window in final.items() for row in window["totals"]}
        counts, sums, fed = collections.Counter(), collections.Counter(), collections.Counter()
        for event in self.events.values():
            for size in (SMALL, LARGE):
                owner = owners.get((f"{size}s", seconds(event["time"]) // size * size, event["subject"]))
                counts[event["subject"], size] += 1
                sums[event["subject"], size] += event["data"]["value"] * self.scales.get(owner, 1)
        for adjustment in self.adjustments:
            fed[adjustment["tenant"], int(adjustment["window"][:-1])] += adjustment["count"] * (adjustment["meter"] == "m")
        for key, window in final.items():
            for row in window["totals"]:
                fed[row["tenant"], int(key[0][:-1])] += row["count"] * (row["meter"] == "m")
        for key, reply in usage.items():
            row = next(row for row in reply.get("adjusted_totals", reply["totals"]) if row["meter"] == "m")
            if (row["count"], int(row["sum"])) != (counts[key], sums[key]):
                yield f"{key}: billed {row['count']} for {row['sum']}, sent {counts[key]} for {sums[key]}"
            level = next((int(row["value"]) for row in reply.get("adjusted_totals", reply["totals"]) if row["meter"] == "held"), None)
            if self.levels and level != self.held(key[0], to_s):
                yield f"{key}: a level of {level}, and not {self.held(key[0], to_s)}"
            if fed[key] != counts[key]:
                yield f"{key}: the feeds give {fed[key]} of {counts[key]}"
        for key, seen in self.windows.items():
            for (at_s, before), (_, after) in zip(seen, seen[1:] + [(0, final[key])]):
                safe = all(at_s < lost_s for lost_s in self.lost_s[:1])
                if after["version"] < before["version"]:
                    yield f"{key}: version {before['version']} fell to {after['version']}"
                elif (after["version"] == before["version"] or safe and before["sealed"]) and after["totals"] != before["totals"]:
                    yield f"{key}: the rows of version {before['version']} changed (now {after['version']})"
                elif safe and any(owners.get((key[0], seconds(key[1]), row["tenant"])) != row["owner"] for row in before["totals"]):
                    yield f"{key}: an owner changed"

    def held(self, tenant, to_s):
        """Each key has an amount until its next event. Of those at one time, the smallest wins."""
        keys = collections.defaultdict(dict)
        for event in self.events.values():
            if event["subject"] == tenant:
                steps, at_s = keys[event["data"]["key"]], seconds(event["time"])
                steps[at_s] = min(steps.get(at_s, 999), event["data"]["value"])
        return sum(steps[at_s] * (next_s - at_s) for steps in keys.values() for at_s, next_s in zip(sorted(steps), sorted(steps)[1:] + [to_s]))

    def tell_lies(self, usage, final, to_s):
        """The check must notice an event that the cluster never had, and a version that it never reached."""
        honest = len(list(self.faults(usage, final, to_s)))
        self.events["lie"] = {**next(iter(self.events.values())), "id": "lie"}
        expect(honest or list(self.faults(usage, final, to_s)), "a planted event passed")
        del self.events["lie"]
        key = next(iter(self.windows))
        self.windows[key].append((time.time(), {**final[key], "version": final[key]["version"] + 1}))
        expect(len(list(self.faults(usage, final, to_s))) > honest, "a planted version passed")
        self.windows[key].pop()
