#!/usr/bin/env python3
"""From the root of a built checkout: SCRATCH=/an/empty/folder PORT=10000 OLD=/a/built/0.6 losses.py STORY [ARGUMENT]"""
import glob, pathlib, sys, traceback
from rig import *

OLD = os.environ.get("OLD")
METERS = ["--meters", os.path.dirname(os.path.abspath(__file__)) + "/meters.json"]


def first(*options, url=archive("a"), **how): return Cluster("a", *SHAPE, *METERS, "--archive", url, *options, **how)
def heir(name, *options, **how): return Cluster(name, "--await-restore", "--stock-job", "--archive", archive(name), *options, **how)


def jar(name, body):
    folder = f"{HOME}/{name}"
    os.makedirs(folder + "/META-INF/services")
    pathlib.Path(folder, "META-INF/services/dev.switchyard.job.Job").write_text("Bill")
    pathlib.Path(folder, "Bill.java").write_text("import dev.switchyard.job.*; public class Bill implements Job { public void process(Event e, Meters m) { %s } }" % body)
    subprocess.run(["javac", "--release", "17", "-proc:none", "-cp", ".run/current/lib/*", folder + "/Bill.java"], check=True)
    return shutil.make_archive(folder, "zip", folder)


def loaded(cluster, for_s, **how):
    record = Record(**how)
    record.load(cluster)
    time.sleep(for_s)
    return record


def go_on(record, cluster, **how):
    record.load(cluster)
    time.sleep(6)
    record.check(cluster, **how)


def upgrade(when):
    """Lost `before` the finalizing, `just` after it, or `well` after it, once the older history has been deleted."""
    a = first("--retain-log", "20s", build=OLD)
    record = loaded(a, 25)
    url = archive("a")
    if when == "heir":  # The earlier release has itself restored this cluster.
        record.lose(a)
        a, url, when = heir("z", *SHAPE, build=OLD), archive("z"), "well"
        record.restore(a, archive("a"))
        record.load(a)
    a.build, a.jvm = ".", "-Dswitchyard.keptCuts=3"
    for node in range(3):
        a.kill(node)
        time.sleep(1)
        a.must("up")
    a.await_archive()
    if when == "just":
        open(archive("a") + "/state", "w").close()  # No cut can be stored, as if the first one took long.
    if when != "before":
        a.must("upgrade", "finalize")
    if when == "just":
        record.stored = True
        time.sleep(25)
    if when == "well":
        wait("the history is deleted", lambda: not glob.glob(url + "/**/history/*/*/*", recursive=True))
    log({key: value for key, value in a.status().items() if "archiv" in key or key == "warnings"})
    record.lose(a)
    if when == "just":
        os.remove(archive("a") + "/state")
    b = heir("b", *(() if when == "well" else SHAPE))
    record.restore(b, url)
    go_on(record, b, past=when == "well" and url == archive("a"))
    if when != "well":
        b.await_archive()
        record.load(b)
        time.sleep(3)
        record.lose(b)
        c = heir("c")
        record.restore(c, archive("b"))
        go_on(record, c, past=False)


def older(build):
    """An archive that an earlier release wrote."""
    a = first(build=build)
    record = loaded(a, 35)
    record.lose(a)
    b = heir("b", *SHAPE)
    record.restore(b, archive("a"))
    go_on(record, b, past=False)


def twice():
    """Stored acks and shards, lost in mid-ramp; restored to more nodes, lost again, and restored to fewer."""
    a = first("--logs", "4", "--ledger-shards", "2", "--retain-log", "20s", "--remember", "3d")
    a.must("retention", "--window", "2s=forever")
    record = loaded(a, 5, stored=True)
    a.must("deploy", "v2", *METERS)
    a.must("ramp", "start", "v2", "--over", "40s")
    lags = [time.time() - a.archived_s() for _ in range(30) if not time.sleep(1)]
    kept = a.status()["retention"]
    log("the archive's lag in a ramp:", [round(lag) for lag in lags], a.status().get("ramp"))
    record.lose(a)
    b = heir("b", "--nodes", "4")
    record.restore(b, archive("a"))
    expect({**b.status()["retention"], "archive": 0} == {**kept, "archive": 0}, f"retention was {kept} and is {b.status()['retention']}")
    record.load(b)
    b.await_archive()
    time.sleep(10)
    record.lose(b)
    shutil.rmtree(archive("a") + "/state")
    c = heir("c")
    record.restore(c, archive("b"))
    go_on(record, c)
    log(c.status().get("ramp"))
    expect(c.run("restore", archive("a"))[0] != 0, "restoring another archive into a restored cluster exits 0")


def repair():
    """Lost as the guard rolls back a user's jar that bills some events ten times too much."""
    a = Cluster("a", *SHAPE, "--archive", archive("a"), "--jar", jar("good", "m.addAsSent();"))
    record = loaded(a, 8, levels=False)
    a.must("deploy", "v2", "--jar", jar("bad", 'm.add(e.value().scaleByPowerOfTen(e.source().equals("s") ? 0 : 1));'))
    a.must("ramp", "start", "v2", "--over", "60s", "--steps", "50,100")
    wait("the first step", lambda: a.status()["ramp"]["percent"])
    time.sleep(12)
    record.source = "other"
    wait("the rollback", lambda: "rollback" in a.must("trail"))
    seen_s = time.time()
    wait("a cut after it", lambda: a.archived_s() > seen_s - 4)
    record.lose(a)
    b = heir("b")
    record.restore(b, archive("a"))
    go_on(record, b)
    b.run("trail")


def interrupted(node_and_stage):
    """With TLS. The command and a node are killed, as in `0-STARTING`."""
    a = first("--tls")
    record = loaded(a, 25, stored=True)
    record.lose(a)
    b = heir("b", "--tls")
    node, stage = node_and_stage.split("-")
    command = b.start("restore", archive("a"))
    while (seen := str(b.ask("/v1/restore/state")[1].get("stage")).upper()) not in (stage, "STARTING", "DONE"):
        time.sleep(0.01)
    b.kill(int(node))
    command.kill()
    log("killed at", seen)
    time.sleep(15)
    b.run("up", "--wait", "40s")
    record.restore(b, archive("a"))
    go_on(record, b)


def damage():
    """The newest entries of a log are cut short, changed, and missing; and so is the newest cut."""
    a = first()
    record = loaded(a, 30)
    record.lose(a)
    b = heir("b")
    files = sorted((path for path in glob.glob(archive("a") + "/state/**", recursive=True) if os.path.isfile(path)), key=os.path.getmtime)
    cut = [path for path in files if "/cuts/" in path][-1]
    entries = max((path for path in files[:files.index(cut)][-5:] if "/cuts/" not in path), key=os.path.getsize)
    for path in (cut, entries):
        whole = open(path, "rb").read()
        for spoilt in (whole[:len(whole) // 2], whole[:40] + bytes([whole[40] ^ 1]) + whole[41:], None)[:3 if path == entries else 2]:
            os.remove(path)
            if spoilt:
                open(path, "wb").write(spoilt)
            for words in (["--check"], []):
                code, _, err = b.run("restore", archive("a"), *words)
                expect(code and "--cut" in err, f"{path} is damaged, and restore {words} exits {code} with no offer")
        if path == cut:
            open(path, "wb").write(whole)
    record.restore(b, archive("a"), "--cut", "".join(filter(str.isdigit, err.split("--cut")[1].split()[0])))
    go_on(record, b)


def growth():
    """Lost just after nodes were added, with few cuts kept. Each of those must be whole."""
    a = first("--retain-log", "10s", jvm="-Dswitchyard.keptCuts=4")
    record = loaded(a, 15, stored=True)
    a.must("up", "--nodes", "6")
    for _ in range(12):
        time.sleep(5)
        sizes = [os.path.getsize(path) for path in glob.glob(archive("a") + "/state/**", recursive=True) if os.path.isfile(path)]
        log("lag", round(time.time() - a.archived_s()), "logs", a.status()["settings"].get("logs"), len(a.status().get("groups", [])), "objects", len(sizes), "bytes", sum(sizes))
    record.lose(a)
    b = heir("b")
    for path in sorted(glob.glob(archive("a") + "/state/cuts/**", recursive=True)):
        if os.path.isfile(path):
            number = str(int("".join(filter(str.isdigit, path.split("/cuts/")[1]))))
            expect(b.run("restore", archive("a"), "--check", "--cut", number, quiet=True)[0] == 0, f"cut {number} is not whole")
    record.restore(b, archive("a"))
    go_on(record, b)


def corrections():
    """Lost during a restatement that doubles every amount, and during a large backfill."""
    a = first("--logs", "4", "--ledger-shards", "2", "--retain-log", "10s")
    record = loaded(a, 35, levels=False)
    a.must("deploy", "v2", *METERS, "--set", "scale=2")
    span = ["--from", stamp(record.born_s // LARGE * LARGE), "--to", stamp(record.born_s // LARGE * LARGE + 2 * LARGE)]
    flood = threading.Thread(daemon=True, target=lambda: [record.send(a, record.new(5000, lambda: random.uniform(15, 40)), "?backfill=true") or time.sleep(0.2) for _ in range(40)])
    flood.start()
    time.sleep(3)
    a.start("restate", *span, "--with", "v2")
    time.sleep(2)
    asked_s = time.time()
    wait("a cut after the command", lambda: a.archived_s() > asked_s - 3)
    log(a.status().get("warnings"))
    record.lose(a)
    flood.join()
    b = heir("b")
    record.restore(b, archive("a"))
    b.run("trail")
    b.run("restate", *span, "--with", "v2")
    b.run("restate", *span, "--with", "v1")
    go_on(record, b)


def store():
    """MinIO goes away for longer than trimmed entries stay, while a node dies; and again in mid-restore."""
    os.makedirs(HOME + "/s3/usage")
    keys = {"AWS_REGION": "us-east-1", "AWS_ACCESS_KEY_ID": "test-access-key", "AWS_SECRET_ACCESS_KEY": "test-secret-key",
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{FIRST_PORT}", "AWS_EC2_METADATA_DISABLED": "true"}
    def serve():
        servers.append(subprocess.Popen(["minio", "server", "--quiet", "--address", f"127.0.0.1:{FIRST_PORT}", "--certs-dir", HOME + "/certs", HOME + "/s3"], stdout=subprocess.DEVNULL,
                       env={**os.environ, "MINIO_ROOT_USER": "test-access-key", "MINIO_ROOT_PASSWORD": "test-secret-key", "MINIO_UPDATE": "off", "MINIO_BROWSER": "off"}))
        time.sleep(4)
    servers = []
    try:
        serve()
        a = first("--retain-log", "10s", url="s3://usage/a", env=keys)
        record = loaded(a, 20, stored=True)
        servers[-1].kill()
        time.sleep(60)
        a.kill(0)
        time.sleep(75)
        a.must("up")
        log(a.status().get("warnings"))
        serve()
        a.await_archive()
        record.lose(a)
        b = Cluster("b", "--await-restore", "--stock-job", "--archive", "s3://usage/b", env=keys)
        command = b.start("restore", "s3://usage/a")
        wait("the download", lambda: b.ask("/v1/restore/state")[1].get("bytes"))
        servers[-1].kill()
        time.sleep(20)
        serve()
        log(command.communicate())
        expect(command.returncode == 0, "the restore did not wait for the store")
        record.restore(b, "s3://usage/a")
        go_on(record, b)
    finally:
        servers[-1].kill()


def commands():
    """How far the archive falls behind while an operator's script gives commands without a pause."""
    a = first()
    record = loaded(a, 8)
    for pause_s in (1, 0.3, 0):
        lags, end_s = [], time.time() + 20
        while time.time() < end_s:
            status = a.status()
            code = a.ask(f"/v1/commands?revision={status['revision']}", {"command": "set_retention", "log_s": 1000 + len(lags)})[0]
            lags.append(round(time.time() - seconds(status["archived_through"])))
            time.sleep(pause_s)
        log(len(lags), "commands in 20 s, the last answered", code, "; the worst lag", max(lags), status.get("warnings"))
    record.rest()


def declared(parts):
    """The `log`, or `all` disks, go back to old copies. The cluster runs on for a while, and is then lost."""
    a = first("--logs", "1")
    record = loaded(a, 5)
    record.rest()
    a.kill()
    shutil.copytree(a.folder, HOME + "/copy")
    a.must("up")
    time.sleep(14)
    a.await_archive()
    a.kill()
    for part in ("logs/partition-0", "identities") if parts == "log" else ("",):
        for old in glob.glob(f"{HOME}/copy/node-*/data/{part}") or glob.glob(f"{HOME}/copy/node-*/{part}"):
            shutil.rmtree(old.replace(HOME + "/copy", a.folder))
            shutil.move(old, old.replace(HOME + "/copy", a.folder))
    a.run("up", "--wait", "15s")
    while not a.status()["caught_up"]:
        for node in a.facts()["processes"]:
            a.run("declare-current", node["name"], "--yes")
    record = loaded(a, 25)
    record.rest()
    a.await_archive()
    record.lose(a)
    b = heir("b")
    b.must("restore", archive("a"))
    acked = [{**record.events[key], "time": stamp(time.time())} for key in record.acked_s]
    verdicts = collections.Counter(result["status"] for result in b.judge(acked).values())
    expect(set(verdicts) == {"duplicate"}, f"events that were acknowledged before archived_through: {verdicts}")


def charter(source):
    """A restored cluster is lost. Its machines begin again as they were founded, and are given the archive `a` or their own, `b`."""
    a = first()
    record = loaded(a, 10)
    record.lose(a)
    b = heir("b")
    b.kill()
    shutil.copytree(b.folder, HOME + "/copy")
    b.must("up")
    record.restore(b, archive("a"))
    b.await_archive()
    record.lose(b)
    shutil.move(HOME + "/copy", b.folder)
    b.must("up")
    code, out, err = b.run("restore", archive(source), "--json")
    if code:
        return expect("charter" in err, "the refusal does not say why")
    record.acked_s = {key: at_s for key, at_s in record.acked_s.items() if at_s < record.lost_s[0]}
    record.resend(b, record.lost_s[0])
    go_on(record, b)
    b.await_archive()
    record.lose(b)
    c = heir("c")
    record.restore(c, archive("b"))
    go_on(record, c)


def cramped():
    """Too little room, and a cluster that was closed for a move."""
    a = first()
    record = loaded(a, 10)
    record.rest()
    a.must("backup", HOME + "/last", "--close")
    a.await_archive()
    record.lose(a)
    small = heir("small", jvm="-Dswitchyard.nodesOnMachine=100000000")
    expect(small.run("restore", archive("a"))[0] == 1, "a cluster with no room is not refused")
    small.kill()
    before = sorted(glob.glob(archive("a") + "/**", recursive=True))
    b = heir("b")
    b.run("restore", archive("a"))
    time.sleep(8)
    log(b.status()["warnings"][-3:], b.ask("/v1/events", record.new(1, lambda: 0)))
    b.run("reopen")
    record.resend(b, record.promised_s)
    go_on(record, b, past=False)
    expect(before == sorted(glob.glob(archive("a") + "/**", recursive=True)), "the old archive was changed")


def moved(build):
    """An earlier release's last backup."""
    a = first(build=build)
    record = loaded(a, 15)
    record.rest()
    a.must("backup", HOME + "/last", "--close")
    record.lose(a)
    b = Cluster("b", "--await-restore", *SHAPE, *METERS)
    b.must("restore", HOME + "/last", "--nothing-lost", "--drop-late")
    go_on(record, b, past=False)


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    os.makedirs(HOME)
    try:
        globals()[sys.argv[1]](*sys.argv[2:])
    except Exception as failure:
        traceback.print_exc()
        FAULTS.append(f"it did not finish: {failure!r}")
    finally:
        for cluster in CLUSTERS:
            if os.path.exists(cluster.folder + "/cluster.json"):
                cluster.kill()
    if not FAULTS:
        shutil.rmtree(HOME, ignore_errors=True)
    log("RESULT", sys.argv[1:], len(FAULTS), "faults")
    sys.exit(bool(FAULTS))
