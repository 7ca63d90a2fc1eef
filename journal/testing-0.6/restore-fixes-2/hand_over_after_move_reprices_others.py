"""v2, with the price 7, had one tenant's half of the buckets for a while, and was rolled back. The cluster moves to one with v1's very code. The operator deploys
v2's code there, and runs the command that `restore` prints. Each tenant's backfill must get its owner's price. The control has no move."""
from fleet import *
def main():
    J = priced(); a = Fleet("a", *shape(), "--jar", J); a.ok("deploy", "v2", "--jar", J, "--set", "price=7")
    a.ok("ramp", "start", "v2", "--steps", "5,100", "--over", "1h", "--by", "buckets", "--first", "canary", "--last", "acme", "--allow-unseen", "--allow-diff")
    until(lambda: a.send([event("acme", value=0), event("canary", value=0)]) and "ramp_step" in str(a.call("/v1/trail")[1]), 60, "the first step"); t0 = ceil(time.time() + 5, 10)
    wait_for(a, t0 + 1); both = lambda value: [event(t, at=t0 + 1, value=value) for t in ("acme", "canary")]
    need(a.send(both(1)) == ["accepted"] * 2, "the events"); a.ok("rollback")
    if not CONTROL:
        file = tmp() + "/last"; a.ok("backup", file, "--close"); a.lose(); a = Fleet("b", *shape(), "--await-restore", "--jar", J, offset=20)
        done = show(a.ok("restore", file, "--nothing-lost")); a.ok("deploy", "v2", "--jar", J, "--set", "price=7")
        for words in re.findall(r"switchyard (restate .*--later-backfills)", done.stdout + done.stderr): need(do(a, *words.replace("VERSION", "v2").split()).returncode == 0, "the printed command")
    need(a.send(both(100), backfill=True) == ["adjusted"] * 2 if not CONTROL or a.sealed(10, t0) else 0, "the backfills")
    return [{"m": 101}, {"m": 707}], [invoice(a, t0, t0 + 10, t, within=30) for t in ("acme", "canary")]
run(main)
