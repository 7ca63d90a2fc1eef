"""One node's copy of charter.json differs from the others', and nothing notices. Once it leads, unchanged resends count twice.
By default the copy has passed through a tool that holds JSON numbers as doubles (jq 1.6, JavaScript), which rounds the fingerprint key.
--bit: one bit of the file has gone bad instead.
--control: the copy is written anew with the same values."""
from machines import *

class Copies(Cluster):
    def start_with(self, n, text):
        own = f"{self.tmp}/charter-n{n}.json"; os.close(os.open(own, os.O_CREAT, 0o600)); open(own, "w").write(text)
        with open(f"{self.tmp}/n{n}.log", "a") as out:
            self.procs[n] = subprocess.Popen(["./switchyard", "node", f"n{n}=127.0.0.1:{self.port(n)}", "--charter", own, "--data", self.data(n)],
                env=self.env, stdin=subprocess.DEVNULL, stdout=out, stderr=out, start_new_session=True)

def main():
    with Copies("--windows", "2s,10s", "--lateness", "30s", "--grace", "1s", "--logs", "3", heap="384m") as c:
        text = open(c.tmp + "/charter.json").read()
        if CONTROL: text = json.dumps(json.loads(text))
        elif "--bit" in sys.argv: text = re.sub(r'(fingerprint_key_low" : -?\d+)(\d)', lambda m: m[1] + chr(ord(m[2]) ^ 1), text)
        else: text = json.dumps(json.loads(text, parse_int=lambda digits: int(float(digits))))
        c.stop(3); c.start_with(3, text); joined = until(lambda: not c.alive(3) or c.settled(), 60) and c.alive(3)
        def leads(): return sum(g["group"].startswith("partition") and g.get("leader") == "n3" for g in c.status().get("groups", []))
        now = time.time(); start = int(now) // 10 * 10; events = [event(f"t{i}", at=now) for i in range(90)]; c.send(events)
        if joined:
            c.command("drain", "n1"); c.command("drain", "n2")  # This only saves waiting for n3 to get its leaders back.
            until(lambda: leads() == 3, 90, "n3 leads")
        else: say("n3 was refused:", c.log(3)[-300:])
        reply = until(lambda: (lambda code, r: code in (200, 422) and r)(*c.ask("/v1/events?backfill=true", events)), 40, "verdicts")
        verdicts = [r["status"] for r in reply["results"]]; say("the same 90 events again:", {v: verdicts.count(v) for v in set(verdicts)}, "warnings:", c.status().get("warnings"))
        until(lambda: c.ask(f"/v1/windows/10s/{iso(start)}")[1].get("sealed"), 120, "sealed")
        rows = until(lambda: (lambda d: d.returncode == 0 and d.stdout)(c.cli("export", "--from", iso(start), "--to", iso(start + 10), "--format", "jsonl")), 40, "export")
        return "90 events invoiced", f"{sum(json.loads(row)['count'] for row in rows.splitlines())} events invoiced"
run(main)
