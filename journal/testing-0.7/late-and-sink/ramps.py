"""The guard rolls a slow candidate back. Its windows must turn final, and be exact. No way of ramping it again may ship the base's code."""
import shutil, threading
from kit import *


def slow_jar():
    folder = TMP + "/job"; os.makedirs(folder + "/META-INF/services")
    open(folder + "/META-INF/services/dev.switchyard.job.Job", "w").write("Slow\n")
    open(folder + "/Slow.java", "w").write("""import dev.switchyard.job.*; public class Slow implements Job { public void process(Event e, Meters m) {
        if (e.data().get("slow") != null) java.util.concurrent.locks.LockSupport.parkNanos(200_000_000); m.addAsSent(); } }""")
    subprocess.run(["javac", "-proc:none", "-cp", OLD + "/.run/current/lib/*", folder + "/Slow.java"], check=True)
    return shutil.move(shutil.make_archive(folder, "zip", folder), folder + ".jar")


def body():
    c, jar = Cluster("a", *SHORT), slow_jar()
    c.must("deploy", "v2", "--jar", jar, "--set", "k=1")
    start, stop, data, sent = time.time(), threading.Event(), {}, []
    cleanup.callback(stop.set)
    def traffic():
        while not stop.wait(.4):
            batch = [event(f"{len(sent) + i}", time.time(), meter="m", **data) for i in range(20)]
            c.send(batch, True); sent.extend(batch)
    sender = threading.Thread(target=traffic, daemon=True); sender.start()
    def ramp(): return c.call("/v1/status")[1].get("ramp") or {}
    again = ["ramp", "start", "v2", "--steps", "50,100", "--first", "acme", "--allow-unseen", "--over", "5m"]
    c.must(*again[:-1], "100s")
    wait("the first step", lambda: ramp().get("percent") == 50); time.sleep(12); data["slow"] = 1
    wait("the rollback", lambda: ramp().get("percent") == 0); back = time.time()
    wait("finality", lambda: c.call(f"/v1/windows/2s/{iso(back // 2 * 2 - 2)}")[1].get("status") == "final")
    say(f"final {time.time() - back:.1f} s after the rollback")
    c.kill(0); c.must("up"); stop.set(); sender.join()
    expect("the total", c.counts(start, time.time()), {"m": len(sent)})
    say(c.must("trail"))

    def refused(when):
        for words in again, ["ramp", "set", "v2", "100"], ["ramp", "set", "v2", "10", "--at", iso(time.time() // 10 * 10 + 60)]:
            done = c.run(*words)
            expect(f"{when}, {words[1]}: {(done.stdout + done.stderr).strip()}", done.returncode, 1)
    refused("after the guard")
    expect("the same deploy", c.run("deploy", "v2", "--jar", jar, "--set", "k=1").returncode, 1)
    c.must("down"); c.must("up"); refused("after a restart")
    c.must("patch", "v2", "--jar", jar); refused("with its jar only")
    c.must("patch", "v2", "--set", "k=1"); c.must("ramp", "set", "v2", "100")
    time.sleep(12); say(c.run("rollback", "--recompute").stdout); refused("after a recompute")


main(body)
