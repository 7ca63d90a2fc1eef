"""check_resends.py SEED SECONDS: with --remember 20s, retries bear new times, and every record that was acknowledged is sent again and again, unchanged,
through kills, reboots, pauses, lost disks and widenings. No such record may count later, and invoices must fit the verdicts.
ROOM=N limits each node's identities. --control: no faults."""
import collections, random, threading
from machines import *
R, END, stop, lock = random.Random(sys.argv[1]), int(sys.argv[2]), threading.Event(), threading.Lock()
acked, records, counted, maybe, bad, tally, born = {}, [], collections.Counter(), set(), [], collections.Counter(), {}
def key(e): return e["subject"], e["id"], e["time"]
def post(c, es):
    began = time.time(); code, r = c.call(R.randint(1, 3), "/v1/events?backfill=true", es, 6)
    with lock:
        tally[code] += 1
        for e, x in zip(es, r.get("results") or [{"status": "unknown"}] * len(es)):
            k, v = key(e), "forgotten" if x.get("may_have_counted") else x["status"]; tally[v] += 1
            if v in ("accepted", "adjusted"):
                counted[k] += 1
                if acked.get(k, (1e11,))[0] < began: bad.append(("an acknowledged record counted later", k, acked[k], v, began))
                elif k[:2] in born and time.time() - born[k[:2]] < 19: bad.append(("counted again within --remember", k, v, began))
                born[k[:2]] = began
            if v in ("accepted", "adjusted", "duplicate") and k not in acked: acked[k] = time.time(), v; records.append(e)
            if v == "unknown" and k not in acked: maybe.add(k)
def fresh(c):
    while not stop.wait(.2):
        es = [event(f"t{R.randint(0, 3)}", at=time.time() + R.choice((0, 0, -3, -12, 4))) for _ in range(R.choice((0, 1, 20)))]
        es += [dict(e, time=iso(time.time() + R.choice((0, 0, 4, -4)))) for e in R.choices(records[-2500:], k=R.choice((1, 10))) + es[:2]] if records else []
        es and post(c, es)
def again(c):
    while not stop.wait(.15): records and post(c, R.choices(records[-R.choice((3000, 6000, 10**6)):], k=R.choice((5, 400))))
def main():
    c = Cluster(*FAST, "--max-future", "5s", "--remember", "20s", "--logs", "4", heap="384m")
    c.env["SWITCHYARD_JAVA_OPTS"] += " -XX:TieredStopAtLevel=1" + (" -Dswitchyard.mostIdentities=" + os.environ["ROOM"] if "ROOM" in os.environ else "")
    with c:
        first = int(time.time()) // 10 * 10 - 20; ts = [threading.Thread(target=f, args=(c,), daemon=True) for f in (fresh, fresh, again, again)]; [t.start() for t in ts]; end = time.time() + END; widths = {}
        while time.time() < end:
            time.sleep(R.uniform(6, 14)); f = R.choice("kill kill power pause wipe widen widen bill".split()); some = R.choice(([R.randint(1, 3)], [1, 2, 3]))
            if CONTROL: continue
            if len(c.running()) < 3: bad.append(("a node exited", c.running()))
            say(f, some, len(bad))
            if f in ("kill", "power"): [(c.kill if f == "kill" else c.power_off)(n) for n in some]
            if f == "pause": [c.signal(n, signal.SIGSTOP) for n in some]; time.sleep(R.choice((3, 10))); [c.signal(n, signal.SIGCONT) for n in some]
            if f == "wipe": c.wipe(some[0])
            if f == "bill": c.cli("late", "bill"); maybe.add("bill")
            if f == "widen":
                b = c.ask(f"/v1/tenants/t{R.randint(0, 1)}/destination")[1].get("bucket"); widths[b] = widths.get(b, 1) * 2
                say(c.ask(f"/v1/commands?revision={c.status().get('revision')}", {"command": "widen", "widths": {b: widths[b]}}))
            [c.start(n) for n in (1, 2, 3)]; c.settle()
        time.sleep(8); s = c.status(); stop.set(); [t.join() for t in ts]; last = int(time.time()) // 10 * 10 + 20; say(dict(tally), s.get("remembered_since"), s.get("warnings"))
        for t in "t0", "t1", "t2", "t3":
            u = until(lambda: (lambda code, r: code == 200 and r.get("sealed") and r)(*c.ask(f"/v1/tenants/{t}/usage?from={iso(first)}&to={iso(last)}")), 60, "an invoice")
            n, low = sum(r["count"] for r in u["adjusted_totals"]), sum(k[0] == t for k in counted); high = low + sum(k[0] == t and k not in counted for k in maybe); say(t, low, n, high)
            if not low <= n <= high: bad.append(("an invoice", t, low, n, high))
        for x in bad[:6]: say(x)
        return {}, dict(collections.Counter(x[0] for x in bad))
run(main)
