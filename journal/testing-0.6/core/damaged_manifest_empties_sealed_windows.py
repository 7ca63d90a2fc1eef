"""One bit goes bad in the MANIFEST of one running node's sealed history (RocksDB). The next snapshot takes the file unchecked, and vouches for it.
After that node's plain restart, sealed windows that had usage are sealed and empty whenever it leads.
--spread: the other two machines are first given new disks, one at a time, each until `caught_up`. Then no copy has the windows.
--any-bit: the bit is in a record's body, not in its length. Then the node never starts again, nor does one that has copied from it.
--control: no bit goes bad."""
import threading
from machines import *
SPREAD, ANY = "--spread" in sys.argv, "--any-bit" in sys.argv

def main():
    with Cluster(*FAST, "--logs", "3", heap="384m") as c:
        bad = c.leader("ledger") % 3 + 1; others = [n for n in (1, 2, 3) if n != bad]
        def snapshot(): return max(glob.glob(c.data(bad) + "/logs/ledger/snapshots/0*"), default=None)
        def next_snapshot():
            """One comes every few minutes. Another tenant's backfills only bring it sooner."""
            before, stop = snapshot(), threading.Event()
            def hurry():
                while not stop.wait(.02): c.ask("/v1/events?backfill=true", [event(f"other{i}", at=time.time() - 100) for i in range(8)])
            for _ in range(3): threading.Thread(target=hurry, daemon=True).start()
            try: until(lambda: snapshot() != before, 620, "a snapshot of the ledger")
            finally: stop.set()
        def lead():
            for n in others: c.command("drain", f"n{n}")  # With three nodes, this moves only leaders.
            until(lambda: c.leader("ledger") == bad, 90, "it leads the ledger")
        def bill():
            r = until(lambda: (lambda code, r: code == 200 and r.get("sealed") and r)(*c.ask(f"/v1/tenants/acme/usage?from={iso(start)}&to={iso(start + 10)}")), 45)
            return sum(int(row["sum"]) for row in r["adjusted_totals"]) if r else "no answer"
        until(snapshot, 60, "the first snapshot")
        if SPREAD: lead()  # A new term also closes the log's first file, so that it is trimmed, as in any older cluster.
        manifest, = glob.glob(c.data(bad) + "/**/db/MANIFEST-*", recursive=True); record = os.path.getsize(manifest)
        now = time.time(); start = int(now) // 10 * 10; c.send([event("acme", at=now, value=10) for _ in range(100)])
        say("the sealed invoice has", bill()); next_snapshot()
        if os.path.getsize(manifest) <= record: raise Harness("the MANIFEST has not grown")
        if not CONTROL: flip(manifest, record + (12 if ANY else 5), 0x40); say(f"flipped one bit of {os.path.relpath(manifest, c.tmp)}")
        next_snapshot(); say("the next snapshot is made; the invoice has", bill())
        def back(n):
            c.start(n); until(lambda: not c.alive(n) or c.settled(), 60); time.sleep(3)
            if not c.alive(n):
                c.start(n); until(lambda: not c.alive(n), 30)
                if not c.alive(n): say(f"n{n} exits with {c.procs[n].returncode} at each start:", *re.findall(r"DamageException.*", c.log(n))[-1:])
        if SPREAD:
            for n in others:
                if len(c.running()) == 3: c.settle(); c.stop(n); c.wipe(n); back(n); say(f"n{n} has had a new disk")
        c.stop(bad); back(bad)
        if len(c.running()) == 3 and SPREAD:
            for n in others: c.command("undrain", f"n{n}")
            c.command("drain", f"n{bad}"); until(lambda: c.leader("ledger") != bad, 90, "another node leads")
        elif len(c.running()) == 3: lead()
        got, s = bill(), c.status(); say("caught_up:", s.get("caught_up"), "warnings:", s.get("warnings"), "leader:", c.group("ledger").get("leader"))
        say("window:", c.ask(f"/v1/windows/10s/{iso(start)}?tenant=acme"))
        if got != "no answer": done = c.cli("export", "--from", iso(start), "--to", iso(start + 10), "--tenant", "acme"); say("export exits", done.returncode, repr(done.stdout))
        return "1000 billed, 3 nodes run", f"{got} billed, {len(c.running())} nodes run"
run(main)
