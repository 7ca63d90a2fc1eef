"""All three machines are lost. Two come back from copies of their disks, some 70 s old, and the operator runs `declare-current`, which says that
invoices so far wait for `confirm-restore`. While log time stands still they do not: one that had 200 events is sealed and complete with 100.
--level: the machines' uptime carries the time on, and a VM's stop was lost. A later invoice bills that VM, as complete.
--control: the uptime carries the time on. With --level, the stop precedes the copies."""
from machines import *
LEVEL = "--level" in sys.argv
def invoice(c, start):
    path = f"/v1/tenants/acme/usage?from={iso(start)}&to={iso(start + 10)}"
    code, r = until(lambda: (lambda code, r: (code == 410 or code == 200 and (r.get("sealed") or r.get("settled"))) and (code, r))(*c.ask(path)), 90, "an invoice")
    say(code, json.dumps({k: v for k, v in r.items() if k != "windows"})[:420])
    return sum(float(row.get("value", row["sum"])) for row in r["adjusted_totals"]) if r.get("sealed") and r.get("status") == "final" else "held"
def main():
    with tempfile.NamedTemporaryFile("w", suffix=".json") as meters:
        json.dump([{"name": "vcpu_seconds", "type": "vm", "aggregate": "level", "key": "vm_id", "value": "value"}], meters); meters.flush()
        c = Cluster(*FAST, "--max-future", "5s", "--logs", "1", *["--meters", meters.name] * LEVEL, heap="320m"); c.env["SWITCHYARD_JAVA_OPTS"] += " -XX:TieredStopAtLevel=1"
        with c:
            now = time.time(); start = int(now) // 10 * 10; stop = lambda: c.send([event("acme", "vm", value=0, vm_id="a")])
            c.send([event("acme", "vm", value=8, vm_id="a")] if LEVEL else [event("acme", at=now) for _ in range(100)]); invoice(c, start)
            if LEVEL and CONTROL: stop(); time.sleep(2)
            for n in (1, 2): c.signal(n, signal.SIGSTOP)
            for n in (1, 2): sh("cp", "-a", c.data(n), c.data(n) + ".copy")
            for n in (1, 2): c.signal(n, signal.SIGCONT)
            copied = time.time(); time.sleep(3)
            if LEVEL: stop(); start = int(time.time()) // 10 * 10 + 10
            else: late = [event("acme", at=now) for _ in range(100)]; until(lambda: c.ask("/v1/events?backfill=true", late)[0] == 200, 30, "a backfill")
            right = invoice(c, start); time.sleep(0 if LEVEL or CONTROL else max(0, copied + 60 - time.time()))
            for n in (1, 2, 3): c.wipe(n)
            for n in (1, 2):
                os.rename(c.data(n) + ".copy", c.data(n))
                if not (LEVEL or CONTROL): c.power_off(n)
                c.start(n)
            until(lambda: all(c.call(n, "/healthz")[0] == 200 for n in (1, 2)), 90, "the nodes start"); time.sleep(5)
            for n in (1, 2): say(c.command("declare-current", f"n{n}", "--yes", via=[n]).strip())
            until(lambda: (s := c.status()) and not s.get("degraded"), 60, "a leader"); time.sleep(5); say(c.status().get("warnings"))
            time.sleep(0 if LEVEL else 10)
            if LEVEL: start = int(time.time()) // 10 * 10 + 10
            got = invoice(c, start); done = c.cli("export", "--from", iso(start), "--to", iso(start + 10)); say("export exits", done.returncode, done.stdout[-200:], done.stderr[-200:])
            if got == "held":
                c.command("confirm-restore", "--corrections")
                if invoice(c, start) == "held": return "confirm-restore frees it", "it stays held"
            good = f"{right:.0f} billed, or the invoice held"
            return good, good if got in (right, "held") else f"{got:.0f} billed, sealed and complete"
run(main)
