"""Founds by `touch`, as the manual says. Two disks are lost beside a stale third, and `declare-current` goes on. No reader may then call the
span whole: windows of two ledger shards, usage, levels, export, a running sink, or a cluster restored from a backup. It needs root and PostgreSQL."""
from machines import *

class ByHand(Cluster):
    def start(self, n, *more):
        first = not self.id
        if first and n == 1: os.remove(self.tmp + "/charter.json.found")
        super().start(n, "--found")
        if first and n == 3:
            until(lambda: all("the order to found" in self.log(m) for m in (1, 2, 3)), 60, "the founders wait"); sh("touch", self.data(2) + "/found")

class Restoring(Cluster):
    def settled(self): return (lambda s: s.get("caught_up") and s)(self.status())

def main():
    tmp = tempfile.mkdtemp(prefix="pg-"); shutil.chown(tmp, "postgres"); tools = glob.glob("/usr/lib/postgresql/*/bin")[0]; port = int(os.environ.get("PORT", 20000)) + 90
    sh(tools + "/initdb", "-A", "trust", "-E", "UTF8", tmp + "/db", user="postgres", cwd=tmp); url = f"postgresql://postgres@127.0.0.1:{port}/postgres"
    others = [subprocess.Popen([tools + "/postgres", "-D", tmp + "/db", "-h", "127.0.0.1", "-p", str(port), "-k", tmp], user="postgres", cwd=tmp, stderr=subprocess.DEVNULL)]
    json.dump([{"name": "cpu", "type": "vm", "aggregate": "level", "key": "vm"}], open(tmp + "/m.json", "w")); whole = []
    def judge(what, passes, text): say(what, "PASSES" if passes else "refuses", str(text)[:300].strip()); whole.extend([what] * bool(passes))
    def read(c, name):
        for what, a, b in spans:
            done = c.cli("export", "--from", iso(a), "--to", iso(b)); judge(f"{name} export of {what}", done.returncode == 0, done.stdout + done.stderr)
            code, reply = c.ask(f"/v1/tenants/t1/usage?from={iso(a)}&to={iso(b)}"); judge(f"{name} usage of {what}", reply.get("status") == "final", reply)
        judge(name + " windows", any(c.ask(f"/v1/windows/10s/{iso(start)}{q}")[1].get("status") == "final" for q in ["", *[f"?tenant=t{i}" for i in range(8)]]), "")
    try:
        with ByHand(*FAST, "--max-future", "5s", "--logs", "2", "--ledger-shards", "2", "--meters", tmp + "/m.json", heap="384m") as c:
            others.append(subprocess.Popen(["./switchyard", "sink", "postgres", "--database", url, "--url", ",".join(f"http://127.0.0.1:{c.port(n)}" for n in (1, 2, 3))], env=c.env))
            c.send([event(f"t{i}", "vm", value=4, vm="a") for i in range(8)]); time.sleep(20); c.stop(3); time.sleep(2)
            at = time.time(); start = int(at) // 10 * 10; c.send([e for i in range(8) for e in (event(f"t{i}", at=at), event(f"t{i}", "vm", at=at, value=0, vm="a"))])
            for n in (1, 2): c.wipe(n)
            for n in (1, 2, 3): c.start(n)
            until(lambda: "only one member" in c.cli("status").stdout, 90, "the warning")
            def declare(): done = c.cli("declare-current", "n1", "--yes"); say(done.returncode, done.stdout, done.stderr); return until(c.settled, 12)
            until(declare, 90, "going on"); later = int(time.time()) // 10 * 10 + 20
            until(lambda: c.ask(f"/v1/windows/10s/{iso(later)}")[1].get("sealed"), 60, "a later window"); time.sleep(8)
            spans = [("the span", start, start + 10), ("later levels", later, later + 10)]; read(c, "live"); say("sink's exit:", others[1].poll())
            for what, a, b in spans:
                done = subprocess.run(["psql", url, "-Atc", f"select * from switchyard.period_totals('{iso(a)}', '{iso(b)}')"], capture_output=True, text=True)
                judge("PostgreSQL for " + what, done.returncode == 0, done.stdout + done.stderr)
            c.command("backup", tmp + "/file", "--close")
        with Restoring(*FAST, "--max-future", "5s", "--await-restore", "--meters", tmp + "/m.json", heap="384m") as c:
            say(c.command("restore", tmp + "/file", "--nothing-lost")); time.sleep(5); read(c, "restored")
        return [], whole
    finally:
        for process in reversed(others): process.terminate(); process.wait()
        shutil.rmtree(tmp)
run(main)
