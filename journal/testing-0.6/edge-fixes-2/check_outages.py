"""Java clients of this release and of 0.5.0 send through a 45 s loss of two nodes, in a cluster that 0.5.0 founded.
Then all lose power, one for good, and 0.5.0's command must bring the rest back with declare-current. Every event must count once."""
from machines import *
SOURCE = """import dev.switchyard.client.*; import java.time.*; import java.util.*; import java.util.concurrent.*;
public class S { public static void main(String[] a) throws Exception { Map<String, Integer> seen = new ConcurrentHashMap<>();
  try (SwitchyardClient c = SwitchyardClient.builder().url(a[0]).token(System.getenv("SWITCHYARD_TOKEN")).backfill(true).connect()) {
    while (!new java.io.File(a[2]).exists()) { Thread.sleep(20);
      c.send(UsageEvent.of(a[1], "m", "s", UUID.randomUUID().toString(), Instant.now(), 1)).thenAccept(r -> seen.merge("" + r.isCounted(), 1, Integer::sum)); } }
  System.out.println(seen.getOrDefault("true", 0) + " " + seen.getOrDefault("false", 0)); } }"""
def main():
    old = os.environ["OLD5"]
    with Cluster(*FAST, root=old) as c:
        for n in (1, 2, 3): c.stop(n); c.roots[n] = "."; c.start(n); c.settle()
        open(c.tmp + "/S.java", "w").write(SOURCE); sh("javac", "-proc:none", "-cp", old + "/.run/current/lib/*", c.tmp + "/S.java"); start = int(time.time()) // 10 * 10
        senders = {name: subprocess.Popen(["java", "-Xmx256m", "-cp", f"{root}/.run/current/lib/*:{c.tmp}", "S", f"http://127.0.0.1:{c.port(1)}", name, c.tmp + "/stop"], env=c.env, stdout=subprocess.PIPE, text=True)
                   for name, root in (("old", old), ("new", "."))}
        try:
            time.sleep(6); c.kill(2); c.kill(3); time.sleep(35)
            for c.root in (old, "."):
                for args in (["status"], ["rollback"], ["upgrade", "status"], ["ramp", "status"]):
                    d = c.cli(*args); say(c.root == old, args, d.returncode, d.stderr[-200:])
            c.start(2); c.start(3); c.settle(); time.sleep(3)
            for n in (1, 2, 3): c.signal(n, signal.SIGSTOP)
            for n in (1, 2, 3): c.power_off(n)
            c.start(1); c.start(2); time.sleep(12); c.root = old
            for n in (1, 2): d = c.cli("declare-current", f"n{n}", "--yes"); say(d.returncode, d.stdout, d.stderr)
            c.send([event("x", at=time.time() + 30)]); time.sleep(5); open(c.tmp + "/stop", "w").close()
            told = {name: tuple(map(int, p.communicate(timeout=90)[0].split()[-2:])) for name, p in senders.items()}; end = int(time.time()) // 10 * 10 + 10
        finally:
            for p in senders.values(): p.kill()
        billed = lambda t: sum(x["count"] for x in until(lambda: (lambda r: r.get("sealed") and r["adjusted_totals"])(c.ask(f"/v1/usage?tenant={t}&from={iso(start)}&to={iso(end)}")[1]), 90, "usage"))
        return {t: (billed(t), 0) for t in told}, told
run(main)
