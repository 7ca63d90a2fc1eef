"""run.py BUILDS RECORD SEED NODES OPERATIONS FAULTS: an operator and faults side by side, under a recorded load. Then the check.

Run it as root from the root of a checkout. BUILDS has an unpacked release in this/, and next_release.py's in next/.
The faults repeat until the operator is done, and each comes at least once. "restore" or "move" may be the last operation.
The environment may have TLS=1, RATE, RESEND_WITHIN_S, INIT (options of init) and JAVA (options of nodes). It exits 0 if all holds, 1 if not, 2 if it cannot tell.
"""
import os, sys
if not os.environ.get("IN_NAMESPACES"): os.execvpe("unshare", ["unshare", "-nm", sys.executable, "-B", *sys.argv], dict(os.environ, IN_NAMESPACES="1"))
import random, threading
from time import sleep
from machines import *
sh("set -e; ip link set lo up; mkdir -p /run/netns; mount -t tmpfs t /run/netns; mount -t tmpfs t /dev/shm; echo 1 > /proc/sys/net/ipv4/ip_forward")
HERE = os.path.dirname(os.path.abspath(__file__))
BUILDS, RECORD, SEED, NODES, OPERATIONS, FAULTS = sys.argv[1:7]
OPERATIONS, FAULTS, R, problems, fault_times = OPERATIONS.split(","), FAULTS.split(","), random.Random(SEED), [], []
THIS, NEXT = (f"{BUILDS}/{name}/bin/switchyard" for name in ("this", "next"))
c = Machines(THIS, "TLS" in os.environ, *"--windows 5s,20s --lateness 30s --max-future 10s".split(), "--meters", HERE + "/meters.json", *os.environ.get("INIT", "").split(), founders=int(NODES))
JAVA = ["java", "-XX:+UseParallelGC", "-XX:ActiveProcessorCount=3", "-cp", f"{c.tmp}/classes:{BUILDS}/{'next' if 'upgrade' in FAULTS else 'this'}/lib/*"]

def put(name, text=""):
    with open(f"{RECORD}/{name}", "w") as f: f.write(str(text))
def note(**fields):
    with open(RECORD + "/notes", "a") as f: f.write(json.dumps(fields) + "\n")
def ms(): return int(time.time() * 1000)
def large(t): return int(t // 20 * 20)
def problem(text):
    say("!!", text); problems.append(text); status = c.status(); put("status-" + time.strftime("%H%M%S"), json.dumps(status, indent=1))
    say("   ", json.dumps({k: status.get(k) for k in ("warnings", "waiting", "stuck", "sealing_waits", "ramp")})[:2000])
def wait(test, what, within=90):
    began = time.time(); got = until(test, within)
    say(f"   {what} after {time.time() - began:.1f} s") if got else problem(f"not {what} after {within} s")
    return got
def accepted(since): return sum(int(n) for at, n in map(str.split, open(RECORD + "/accepted")) if int(at) > since)
def serves():
    """The senders go on, which takes every log, and a window that has just ended is final."""
    since = ms() + 300
    def test():
        c.revive(); window = f"/v1/windows/5s/{iso((time.time() - 11) // 5 * 5)}?tenant=t0"
        return accepted(since) > 150000 and c.call(R.choice(c.running()), window, timeout=2)[1].get("status") == "final"
    return wait(test, "serving")
def whole(): return wait(lambda: c.revive() or c.settled() and all(c.call(n, "/startupz")[0] == 200 for n in c.all), "whole", 180)

# Faults. Each gets the three nodes of one group, its leader first.
def calm(*_): sleep(10)
def kill_two(a, b, d): c.crash(a, b); sleep(2); c.start(a, b)
def kill_all(*_): c.crash(*c.all); c.start(*c.all)
def blackout(*_): c.power(*c.all); c.start(*c.all)
def blackout_empty(a, b, d): c.power(*c.all); c.wipe(a); c.start(*c.all)
def blackout_old(a, b, d): c.save(a); sleep(6); c.power(*c.all); c.put_back(a); c.start(*c.all)
def lone_copy(a, b, d):
    """Only a and b have the last seconds. Both lose power, a returns with an old or empty disk, and b comes last."""
    old = R.random() < .5
    if old: c.save(a); sleep(4); whole()
    c.isolate(d); sleep(6); c.power(a, b); c.put_back(a) if old else c.wipe(a); c.heal(); c.start(a); sleep(10); c.start(b)
def empty_apart(*_):
    """Two nodes that share no group lose their disks at once: one is empty, and one old."""
    groups = [{int(r["node"][1:]) for r in g["replicas"]} for g in c.settle()["groups"]]
    pairs = [(x, y) for x in c.all for y in c.all if x != y and not any({x, y} <= g for g in groups)]
    if not pairs: return say("   skipped: every two nodes share a group")
    x, y = R.choice(pairs); say("  ", x, y); c.save(y); sleep(4); c.power(x, y); c.wipe(x); c.put_back(y); c.start(x, y)
def beside_dead(a, b, d): c.crash(a); sleep(22); c.power(b); c.wipe(b); c.start(b); serves(); c.start(a)
def freeze_two(a, b, d): c.each(signal.SIGSTOP, (a, b)); sleep(R.uniform(4, 8)); c.each(signal.SIGCONT, (a, b))
def freeze_all(*_): c.each(signal.SIGSTOP, c.all); sleep(6); c.each(signal.SIGCONT, c.all)
def long_freeze(a, b, d): c.each(signal.SIGSTOP, (a, b)); sleep(34); c.each(signal.SIGCONT, (a, b))
def flap(*ns):
    for _ in range(7): some = R.sample(ns, R.choice((1, 1, 2))); c.each(signal.SIGSTOP, some); sleep(R.uniform(.4, 2)); c.each(signal.SIGCONT, some); sleep(R.random())
def cut_all(*_): c.isolate(*c.all); sleep(6); c.heal()
def moving_cut(*ns):
    for n in ns: c.isolate(n); sleep(R.uniform(3, 6)); c.heal()
def one_way(a, b, d): c.cut(b, a, False); c.cut(d, a, False); sleep(5); c.heal(); c.cut(a, b); sleep(6); c.heal()
def storm(*_):
    """Faults that overlap, with no time to recover between them."""
    for _ in range(8):
        ns = R.sample(c.all, R.choice((1, 1, 2))); how = R.choice(("power", "crash", "freeze", "cut", "fill", "workers")); say("  ", how, ns)
        {"power": c.power, "crash": c.crash, "freeze": lambda *ns: c.each(signal.SIGSTOP, ns), "cut": c.isolate, "fill": lambda *ns: list(map(c.fill, ns)), "workers": kill_workers}[how](*ns)
        sleep(R.uniform(1, 5)); c.heal(); c.each(signal.SIGCONT, ns); list(map(c.unfill, ns)); c.revive(); c.start(*ns); sleep(R.uniform(1, 6))
def archive_away(a, b, d):
    """The archive is read-only while its writers change."""
    folder = c.tmp + "/archive"; sh(f"mount --bind -o ro {folder} {folder}"); sleep(8); kill_two(a, b, d); sleep(15); sh(f"umount -l {folder}")
def full(ns, reboot=None):
    for n in ns: c.fill(n)
    sleep(8)
    if reboot: c.power(reboot); c.start(reboot); sleep(6)
    for n in ns: c.unfill(n)
def full_two(a, b, d): full((a, b), b)
def full_all(*_): full(c.all)
def hung_disks(a, b, d): c.freeze(a); c.freeze(b); sleep(6); c.thaw(a); c.thaw(b)
def kill_workers(*_):
    for n in c.running():
        for child in subprocess.run(["ps", "-o", "pid=", "--ppid", str(c.procs[n].pid)], capture_output=True, text=True).stdout.split():
            try: os.kill(int(child), signal.SIGKILL)
            except ProcessLookupError: pass
def skew(a, b, d):
    """Control's leader is fast and another node slow, through the loss of a third and a restart of the fast one."""
    a = c.leader("control"); b, d = [n for n in c.holders("control") if n != a][:2]
    c.clock(a, 90); c.clock(b, -90); sleep(6); c.clock(b, 0); c.crash(d); sleep(5); c.crash(a); c.start(a, d); serves(); c.clock(a, 0)
def jump_all(a, b, d):
    for shift in 3600, -120, 0:
        for n in c.all: c.clock(n, shift)
        if shift > 0: sleep(3); c.crash(a); c.start(a)
        sleep(7 * bool(shift))
def grow(a, b, d):
    if len(c.all) > int(NODES): return
    groups = len(c.settle()["groups"]); c.all = list(range(1, 2 * int(NODES) + 1)); c.start(*c.all)
    wait(lambda: len(c.status().get("groups", [])) > groups, "splitting", 240); c.power(a, b); c.start(a, b)
def upgrade(*_):
    """Forward by stops, with faults while the releases are mixed. One node goes back, and returns empty. A crash follows finalize."""
    if c.bin == NEXT: return
    def turn(n, command, stop): stop(n); c.bins[n] = command; c.start(n); whole()
    turn(1, NEXT, c.stop); kill_two(1, 2, 3); serves(); whole(); turn(2, NEXT, c.stop); freeze_two(2, 3, 1); whole(); turn(1, THIS, c.power)
    for n in c.all[2:]: turn(n, NEXT, c.stop)
    turn(1, NEXT, lambda n: (c.power(n), c.wipe(n)))
    c.bin = NEXT; sink(); insist("upgrade", "finalize"); kill_two(2, 3, 1)

# Operations. A version's name tells the checker its price, and whether it has the bug.
price, versions = 1, 0
def insist(*args, within=240):
    end = time.time() + within
    while True:
        done = c.cli(*args, "--json"); say("$", *args, "->", done.returncode, " ".join((done.stdout or done.stderr).split())[:350 if done.returncode else 120])
        if done.returncode == 0: return json.loads(done.stdout)
        if time.time() > end or done.returncode == 2: raise Harness(f"{args} never went through")
        sleep(4)
def deploy(at_price, bug=False):
    global versions
    versions += 1; name = f"{'bad' if bug else 'jar'}-p{at_price}-{versions}"
    insist("deploy", name, "--jar", "job.jar", "--set", f"price={at_price}", "--set", f"bug={str(bug).lower()}"); return name
def ramp(name, test):
    got = wait(lambda: (r := c.status().get("ramp", {})).get("candidate") == name and (test(r) or r["phase"] in ("complete", "stopped", "rolled_back")) and r, name + " has moved on", 300) or {}
    say("   ramp of", name, got.get("phase"), got.get("percent"), got.get("reason", "")); return got
def guard(lose_cluster=False):
    name = deploy(price, True); insist("ramp", "start", name, "--steps", "60,100", "--over", "10m", "--first", "t0")
    if ramp(name, lambda r: r["percent"] > 0).get("phase") != "ramping": return
    sleep(27 - (time.time() + 5) % 20); put("poison")
    if lose_cluster: return sleep(1.5)
    if ramp(name, lambda r: False).get("phase") != "rolled_back": problem("the guard did not roll back")
    sleep(8); os.remove(RECORD + "/poison")
def reprice():
    global price
    name = deploy(price + 2); insist("ramp", "start", name, "--steps", "30,100", "--over", "20s", "--expect-diff", "egress=0%..200%")
    if ramp(name, lambda r: False).get("phase") == "complete": price += 2
def by_hand():
    name = deploy(price + 1)
    for args in ("ramp", "set", name, "25", "--by", "buckets"), ("ramp", "set", name, "75", "--by", "buckets"), ("rollback",):
        began = ms(); reply = insist(*args)
        note(kind="step", version=name, buckets=4096 * int(args[3]) // 100 if args[1:] else 0, start=int(seconds(reply["effective_from"])), began=began); sleep(14)
def recompute():
    """A wrong version takes traffic unguarded. Windows that cannot have sealed before the rollback must end right."""
    name = deploy(price, True); put("poison"); insist("ramp", "set", name, "80"); sleep(17); reply = insist("rollback", "--recompute")
    note(kind="recompute", version=name, ended=int(seconds(reply["effective_from"])) * 1000); os.remove(RECORD + "/poison")
def restate(tenant=None):
    names = [v["name"] for v in until(lambda: c.status().get("versions"), 120, "status") if v["name"].startswith("jar") and "-p1-" not in v["name"]]
    name = R.choice(names) if names else deploy(7); sleep(max(0, BEGAN + 100 - time.time()))
    start = large(R.uniform(BEGAN, time.time() - 80)); began = ms()
    try: insist("restate", "--from", iso(start), "--to", iso(start + 40), "--with", name, *["--tenant", tenant] * bool(tenant))
    finally: note(kind="restate", version=name, tenant=tenant, start=start, end=start + 40, began=began, ended=ms())
def restate_one(): restate("t0")
def retire():
    """The base then bills its backfills, so no other price may follow."""
    insist("retire", f"bad-p{price}-{versions}")
def widen():
    until(lambda: c.ask(f"/v1/commands?revision={c.status().get('revision')}", {"command": "widen", "widths": {c.ask("/v1/tenants/t0/destination")[1].get("bucket"): 4}})[0] == 200, 120, "widen"); say("   widened")
def operate():
    try:
        for name in OPERATIONS:
            if name not in ("restore", "move"): say("operator:", name); globals()[name]()
    except Exception as e: problem(f"the operator gave up: {e!r}")

def record(era, *more):
    nodes = range(1, int(NODES) * (1 + ("grow" in FAULTS)) + 1)
    return subprocess.Popen([*JAVA, "-Xmx900m", "Recorder", RECORD, str(era), os.environ.get("RATE", "180000"), c.urls(nodes), *more], env=c.env)
DATABASE, helpers = "postgresql://billing@127.0.0.1:7432/postgres", {}
def spawn(name, *command, **options):
    if name in helpers: helpers[name].kill(); helpers[name].wait()
    helpers[name] = subprocess.Popen(command, env=c.env, cwd="/", stdout=open(f"{RECORD}/{name}.log", "a"), stderr=subprocess.STDOUT, **options)
def database():
    programs = max(glob.glob("/usr/lib/postgresql/*/bin"))
    subprocess.run([programs + "/initdb", *"-D /dev/shm/pg -U billing -A trust -E UTF8 --locale=C".split()], user="postgres", cwd="/", check=True, capture_output=True)
    spawn("postgres", programs + "/postgres", *"-D /dev/shm/pg -p 7432 -k /dev/shm -c max_wal_size=128MB".split(), user="postgres")
def sink(): spawn("sink", c.bin, "sink", "postgres", "--database", DATABASE, "--url", c.urls())
def restore():
    """The cluster is lost just as a candidate goes wrong, and two new nodes die during the restore."""
    global recorder
    guard(lose_cluster=True); say("every node is lost"); c.crash(*c.all); put("lost"); recorder.wait(120); os.remove(RECORD + "/lost")
    for n in c.all: c.power_off(n); c.wipe(n)
    c.found("--await-restore", "--archive", c.tmp + "/second-archive")
    crash = threading.Timer(20, kill_two, (1, 2, 3)); crash.start()
    through = int(seconds(insist("restore", c.tmp + "/archive", within=600)["archived_through"])); note(kind="restore", through=through, ended=ms())
    crash.join(); recorder = record(1, str(through)); sink(); serves(); sleep(15); fault_times[:] = [time.time()]; kill_two(1, 2, 3); serves(); whole()
def move():
    """A planned move. The new v1 bills the backfills, so no other price may have been in use."""
    global recorder
    closing = int(time.time()); crash = threading.Timer(12, kill_two, (1, 2, 3)); crash.start(); insist("backup", "last.backup", "--close", "--drop-late"); crash.join()
    c.crash(*c.all); note(kind="restore", through=int(time.time())); put("lost"); recorder.wait(120); os.remove(RECORD + "/lost")
    for n in c.all: c.power_off(n); c.wipe(n)
    c.found("--await-restore", "--logs", "5", "--archive", c.tmp + "/second-archive")
    crash = threading.Timer(10, kill_two, (1, 2, 3)); crash.start(); insist("restore", "last.backup", "--nothing-lost", "--drop-late"); crash.join()
    recorder = record(1, str(closing)); sink(); sleep(45); fault_times[:] = [time.time()]; kill_two(1, 2, 3); serves(); whole()
def main():
    global BEGAN, recorder
    os.makedirs(RECORD); recorder = None
    with c:
        try:
            sh(f"set -e; cd {c.tmp}; gcc -O2 -shared -fPIC -o clock.so {HERE}/clock.c; javac -proc:none -d classes -cp '{BUILDS}/this/lib/*' {HERE}/*.java; cd classes;"
               "mkdir -p META-INF/services; echo PricedJob > META-INF/services/dev.switchyard.job.Job; jar cf ../job.jar PricedJob*.class META-INF/services")
            database(); c.found("--archive", c.tmp + "/archive"); BEGAN = time.time(); put("from", large(BEGAN - 100)); say("up in", c.tmp, "pid", os.getpid())
            recorder = record(0); sink(); sleep(12); operator = threading.Thread(target=operate, daemon=True); operator.start(); turn = 0
            while (operator.is_alive() or turn < len(FAULTS)) and recorder.poll() is None:
                sleep(6); until(lambda: accepted(0) > 112000 * (time.time() - BEGAN), 20)
                group = R.choice(c.settle()["groups"]); ns = sorted((int(r["node"][1:]) for r in group["replicas"]), key=lambda n: (f"n{n}" != group["leader"], R.random()))[:3]
                name = FAULTS[turn % len(FAULTS)] if turn < len(FAULTS) or time.time() < BEGAN + 240 else "calm"; turn += 1
                say("fault:", name, group["group"], ns, "at", accepted(ms() - 4000) // 4, "a second"); fault_times.append(time.time()); globals()[name](*ns)
                if not (serves() and whole()): break
            operator.join(300); until(lambda: accepted(0) > 112000 * (time.time() - BEGAN + 60 * ("move" in OPERATIONS)), 45)
            if "restore" in OPERATIONS: restore()
            if "move" in OPERATIONS: move()
            first, at = large(fault_times[0] - 10), int(R.choice(fault_times) // 5 * 5); around = large(R.choice(fault_times))
            lists = [("t2", at, at + 5, ""), ("t7", first, large(time.time()), ""), ("t0", around, around + 20, "&meter=retimed")]
            sleep(5); put("stop", "".join(f"/v1/tenants/{t}/events?from={iso(x)}&to={iso(y)}{more}\n" for t, x, y, more in lists)); say("last reads")
            if not until(lambda: c.revive() or recorder.poll() is not None, 400) or recorder.returncode: problem("the recorder did not finish"); return True, str(problems)
            start, end = int(open(RECORD + "/from").read()), int(open(RECORD + "/to").read())
            try:
                if helpers["sink"].poll() is not None: problem("the sink has exited")
                insist("sink", "postgres", "--database", DATABASE, "--once", within=30)
                for x, y in (start, end), (large(BEGAN) + 25, end - 35):
                    insist("export", "--from", iso(x), "--to", iso(y), "--out", f"{RECORD}/export-{x}-{y}.jsonl", within=30)
                    query = f"SELECT row_to_json(t) FROM switchyard.period_totals('{iso(x)}', '{iso(y)}') t"
                    if subprocess.run(["psql", DATABASE, "-Atc", query, "-o", f"{RECORD}/postgres-{x}-{y}.jsonl"]).returncode: problem("period_totals failed")
            except Harness as e: problem(str(e))
            put("trail", json.dumps(c.ask("/v1/trail?limit=1000")[1], indent=1)); sh(f"du -shx {c.tmp}")
        finally:
            if recorder: recorder.kill()
            for helper in helpers.values(): helper.terminate()
            for log in glob.glob(c.tmp + "/*.log"): shutil.copy(log, RECORD)
        c.crash(*c.all); code = subprocess.run([*JAVA, "-Xmx3g", "Checker", RECORD]).returncode
    return bool(code or problems), f"{'BROKEN' if code else 'the record holds'}; problems {problems}; exits {c.exits}"
run(main)
