"""A job leaves additions to a thread, so its windows seal short. It is caught only after a restore from the archive, which brought that very build back.
The windows that it sealed before the loss must then be incomplete. The control has no restore."""
from fleet import *
def main():
    cue = tmp() + "/cue"
    J = jar('m.add("m", 1); if (!e.meter().equals("slow")) return; Thread t = new Thread(() -> { try { Thread.sleep(500); while (!new java.io.File("%s").exists()) Thread.sleep(100); m.add("m", 1000); } catch (Exception x) {} }); t.setDaemon(true); t.start();' % cue)
    a = Fleet("a", *shape(), "--jar", J, "--archive", tmp() + "/archive"); t = int(time.time()); t0 = t // 10 * 10
    need(a.send([event("acme", "slow", t)]) == ["accepted"], "the event"); say("sealed as", invoice(a, t0, t0 + 10)); a.sealed(10, t0 + 10)
    if not CONTROL:
        catch_up(a, 4); a.lose(); a = Fleet("b", *shape(), "--await-restore", "--stock-job", offset=20); need(do(a, "restore", tmp() + "/archive").returncode == 0, "the restore")
    open(cue, "w"); a.send([event("other", "slow")]); until(lambda: "late_use" in str(a.call("/v1/trail")[1]), 40, "it is caught"); time.sleep(4); say(a.status()["warnings"])
    got = bill(a, t0, t0 + 10); say(got)
    return "410", got[:3] if isinstance(got, str) else got
run(main)
