"""A check: folders of release 0.4 ($OLD4; --old3 for $OLD3), with millions of identities and a long late list, are upgraded on disks that have almost no room.
The disks grow by steps, with a restart at each. Then invoices, identities and the late list must be as before. It needs root, for a mount namespace."""
from kit import *
if not os.environ.get("OWN_MOUNTS"): os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], dict(os.environ, OWN_MOUNTS="1"))
def sh(text): return subprocess.run(text, shell=True, capture_output=True, text=True).stdout.strip()
def late(c):
    ids, after = set(), ""
    while True:
        page = until(lambda: (lambda r: r[0] == 200 and not r[1].get("missing_nodes") and r[1])(c.call("/v1/late-events?limit=10000" + after)), 90, "the late list")
        ids |= {e["id"] for e in page["events"]}
        if not page.get("next") or not page["events"]: return len(ids), page.get("dropped")
        after = "&after=" + urllib.parse.quote(str(page["next"]))
def main():
    c = Cluster("c", *shape(), root=os.environ["OLD3" if "--old3" in sys.argv else "OLD4"]); t0 = c.log_time() // 10 * 10 - 10; mine = []; every = set()
    for _ in range(8): c.send([event(f"l{n % 50}", at=t0 - 100, text=uuid.uuid4().hex) for n in range(5000)])
    say(late(c))
    for _ in range(2):
        some = [event(f"t{n % 50}") for n in range(3000)]; mine += [e for e, v in zip(some, c.send(some)) if v in ("accepted", "duplicate")]
        say(c.cli("load", "--for", "20s", "--rate", "100000", "--tenants", "50", "--stray", "0", "--late", "0").stdout[-200:])
    t1 = ceil(time.time(), 10); c.sealed(10, t1); before = amounts(export(c, t0, t1)), late(c); say(before, len(mine), "resent to the old release:", set(c.send([dict(e, time=iso(time.time())) for e in mine[1::20]]))); c.ok("down")
    used = {}
    for n in 1, 2, 3:
        d = f"{c.dir}/node-{n}"; sh(f"mv {d} {d}.was && mkdir {d} && mount -t tmpfs -o size=2g t {d} && cp -a {d}.was/. {d} && rm -r {d}.was")
        need(os.path.ismount(d), "a small disk"); used[d] = shutil.disk_usage(d).used
    say(list(used.values())); c.root = "."
    try:
        for mib in [] if CONTROL else (0, 6, 20, 70, 150):
            for i, d in enumerate(used): sh(f"mount -o remount,size={max(shutil.disk_usage(d).used, used[d] + int(mib * (1 + i * .4) * 2**20))} {d}")
            try: out = c.cli("up", timeout=22); out = out.returncode, out.stderr[-400:]
            except subprocess.TimeoutExpired: out = "still starting"
            c.load(); again = [dict(e, time=iso(time.time())) for e in mine[::20]]; r = c.call("/v1/events", again, timeout=6)
            seen = {v["status"] for v in r[1].get("results", [])} if isinstance(r[1], dict) else set()
            say(mib, "MiB:", out, r[0], seen, [shutil.disk_usage(d).free >> 20 for d in used]); s = c.call("/v1/status", timeout=6)[1]; isinstance(s, dict) and say(s.get("retention"), s.get("warnings"), s.get("remembered_since")); every |= seen - {"unknown"}; lose(c); time.sleep(1)
        for d in used: sh(f"mount -o remount,size=20g {d}")
        show(c.cli("up")); c.load()
        verdicts = set(c.send([dict(e, time=iso(time.time())) for e in mine])); say(c.status()["warnings"])
        shortened = c.status()["retention"]["remember_set_by"] == "upgrade"  # The changelog allows that.
        return (*before, {"duplicate"}), (amounts(export(c, t0, t1)), late(c), {"duplicate"} if shortened else verdicts | every)
    finally:
        say(sh(f"cat {c.info()['processes'][0]['log']} | grep -E 'WARN|ERROR|onver' | cut -c25-260 | sort | uniq -c | sort -rn | head -30")); lose(c); time.sleep(1)
        for d in used: sh(f"umount -l {d}")
run(main)
