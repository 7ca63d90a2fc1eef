"""A retry with a later time is a `duplicate`, which renews the identity for --remember. Within that time the cluster is restored from its archive,
and the same retry, unchanged, is backfilled. It must not count. The control has no restore."""
from fleet import *
def main():
    S = [*shape(), "--remember", "30s"]; a = Fleet("a", *S, "--archive", tmp() + "/archive"); t = int(time.time()); e = event("acme", at=t, value=100)
    need(a.send([e]) == ["accepted"], "the event"); wait_for(a, t + 27); retry = dict(e, time=iso(time.time())); need(a.send([retry]) == ["duplicate"], "the retry")
    wait_for(a, t + 38); catch_up(a, 0)
    if not CONTROL: a.lose(); a = Fleet("b", *S, "--await-restore", "--stock-job", offset=20); need(do(a, "restore", tmp() + "/archive").returncode == 0, "the restore")
    say("the same retry, backfilled:", a.send([retry], backfill=True))
    return {"m": 100}, invoice(a, t // 10 * 10, ceil(t + 31, 10))
run(main)
