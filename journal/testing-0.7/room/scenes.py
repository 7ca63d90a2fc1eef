#!/usr/bin/env python3
"""Faults while replicas move for room, or free it. `switchyard load` checks every total, and this checks zones and counts moves.

Each disk is a tmpfs, so run it in a mount namespace: unshare -m scenes.py SWITCHYARD FOLDER PORT SCENE
  healthy   six equal nodes with room, under bursts and a largest tenant that changes; then another program fills a disk
  kills     three small nodes grow to six under stored acks; each move loses its source, its target or control's leader
  shrink    a full replica is killed as it remakes its snapshot; then the archive is restored into a new cluster
  behind    a full replica stays away until its leader has trimmed the log, and then --remember is shortened
  young     a replica fills with entries that have yet to expire, beside an archive, and --remember is soon shortened
  mixed     unequal nodes of which half run the release in OLD; then the rest are upgraded, and the cluster is finalized
"""
import collections
import itertools
import json
import os
import re
import shutil
import subprocess
import sys
import time
import urllib.request

switchyard, home, port, scene = os.path.abspath(sys.argv[1]), sys.argv[2], int(sys.argv[3]), sys.argv[4]
nodes, loads, disks, places, moves, faults = {}, {}, {}, {}, [], set()
began = shown = time.time()
address = lambda n: f"127.0.0.{n + 1}:{port + 10 * n}"
seat = lambda n: f"n{n}={address(n)}@z{n % 3}"


def say(*words):
    print(f"{time.time() - began:4.0f} s ", *words, flush=True)


def run(*words, program=switchyard):
    done = subprocess.run([program, *words], capture_output=True, text=True)
    return done.stdout + done.stderr


def spawn(name, words, program=switchyard):
    env = dict(os.environ, SWITCHYARD_JAVA_OPTS="-Xmx400m")
    return subprocess.Popen([program, *words], env=env, stdout=open(name + ".log", "a"), stderr=subprocess.STDOUT)


def start(n, megabytes=None, program=switchyard, how=("--found",)):
    if megabytes:
        os.makedirs(f"n{n}", exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={megabytes}m", "tmpfs", f"n{n}"], check=True)
        disks[n] = how
    nodes[n] = spawn(f"n{n}", ["node", seat(n), "--no-tls", "--data", f"n{n}/data", *disks[n]], program)


def kill(n):
    nodes[n].kill()
    nodes.pop(n).wait()


def fill(n, spare_mb):
    megabytes = shutil.disk_usage(f"n{n}").free // 2**20 + 1 - spare_mb
    subprocess.run(["dd", "if=/dev/zero", f"of=n{n}/other", "bs=1M", f"count={megabytes}"], capture_output=True)


def status():
    for n in sorted(nodes, reverse=True):
        try:
            request = urllib.request.Request(f"http://{address(n)}/v1/status", headers={"Authorization": "Bearer " + os.environ["SWITCHYARD_TOKEN"]})
            return json.load(urllib.request.urlopen(request, timeout=3))
        except OSError:
            pass


def note(now):
    global shown
    for group in now["groups"]:
        name, holders = group["group"], sorted(replica["node"] for replica in group["replicas"])
        if len(holders) == 3:
            if len({int(node[1:]) % 3 for node in holders}) < 3:
                faults.add(f"{name} has two replicas in one zone: {holders}")
            before = places.get(name, holders)
            for left, came in zip(sorted(set(before) - set(holders)), sorted(set(holders) - set(before))):
                say("moved", name, left, came, "BACK" if any(move[:2] == (name, came) for move in moves) else "")
                moves.append((name, left, came))
            places[name] = holders
    if time.time() - shown > 15:
        shown = time.time()
        used = [round(100 * shutil.disk_usage(f"n{n}").used / shutil.disk_usage(f"n{n}").total) for n in disks]
        say("used", used, "caught up", now["caught_up"], "low", [node["name"] for node in now["nodes"] if node["disk_low"]])
        json.dump(now, open("status.json", "w"), indent=1)


def watch(until, limit_s):
    """Returns what the condition gave, or None if the time ran out."""
    deadline = time.time() + limit_s
    while time.time() < deadline:
        now = status()
        if now:
            note(now)
            if found := until(now):
                return found
        time.sleep(0.2)


def wait(seconds):
    watch(lambda now: False, seconds)


def found(sizes, *options, programs=collections.defaultdict(lambda: switchyard)):
    founded = run("init", *map(seat, range(len(sizes))), "--no-tls", "--windows", "10s", "--lateness", "30s", "--max-future", "5s",
                  *options, program=programs[0])
    os.environ["SWITCHYARD_TOKEN"] = re.search(r"sy_\S+", founded)[0]
    os.environ["SWITCHYARD_URL"] = ",".join(f"http://{address(n)}" for n in range(len(sizes)))
    for n, size in enumerate(sizes):
        start(n, size, programs[n])
    for _ in range(60):
        run("confirm-time", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()))
        if (status() or {}).get("caught_up"):
            return say("founded")
        time.sleep(1)
    sys.exit("the cluster did not start")


def load(name, rate, seconds, *options):
    loads[name] = spawn(name, ["load", "--prefix", name, "--rate", str(rate), "--for", f"{seconds}s", "--tenants", "300", *options])


def finish():
    watch(lambda now: all(each.poll() is not None for each in loads.values()), 400)
    for name, each in loads.items():
        say("load", name, "exit", each.poll())
    say("caught up:", watch(lambda now: now["caught_up"], 60), "moves:", len(moves), "faults:", sorted(faults))


is_full = lambda now: not now["caught_up"] and now["nodes"][0]["disk_low"]
is_back = lambda now: now["caught_up"] and not now["nodes"][0]["disk_low"]


def healthy():
    found([150] * 6, "--retain-log", "20s")
    run("retention", "--remember", "60s")
    for turn in range(4):
        load(f"turn{turn}", 15000, 45, "--huge", "40", "--burst", "4", "--seed", str(turn))
        wait(45)
    say("moves while healthy:", len(moves))
    load("filled", 15000, 100)
    fill(0, spare_mb=0)
    wait(45)
    os.remove("n0/other")
    say("freed")
    finish()


def kills():
    found([600] * 3, "--retain-log", "1h")
    load("stored", 25000, 260, "--acks", "stored")
    load("judged", 20000, 260)
    wait(50)
    for n in (3, 4, 5):
        start(n, 1200, how=("--join", address(0)))
    for role in itertools.cycle(["source", "target", "control"]):
        moving = lambda now: next((group for group in now["groups"] if group.get("moving_to") and group["group"].startswith("partition")), None)
        group = watch(lambda now: loads["judged"].poll() is not None or moving(now), 300)
        if not isinstance(group, dict):
            break
        goal = group["moving_to"]
        control = next(each for each in status()["groups"] if each["group"] == "control")
        target = next((node for node in goal if node not in places[group["group"]]), None) if isinstance(goal, list) else goal
        source = next((node for node in places[group["group"]] if target and int(node[1:]) % 3 == int(target[1:]) % 3), None)
        victim = {"source": source, "target": target, "control": control.get("leader")}[role]
        if victim:
            say("killing", role, victim, "as", group["group"], "moves to", goal)
            kill(int(victim[1:]))
            wait(3)
            start(int(victim[1:]))
            wait(15)
    finish()


def shrink():
    os.mkdir("archive")
    found([400, 1200, 1200], "--retain-log", "20s", "--archive", os.path.abspath("archive"))
    load("all", 30000, 170)
    wait(130)  # Until its snapshots hold identities that are older than the lateness.
    fill(0, spare_mb=3)
    say("full:", watch(is_full, 30))
    run("retention", "--remember", "10s")
    say("shortened")
    for delay_s in (0, 0.05, 0.2):
        seen, deadline = open("n0.log").read().count("Making the snapshot"), time.time() + 25
        while time.time() < deadline and open("n0.log").read().count("Making the snapshot") == seen:
            time.sleep(0.005)
        if time.time() >= deadline:
            break
        time.sleep(delay_s)
        kill(0)
        say("killed", delay_s, "s into a shrink")
        start(0)
    os.remove("n0/other")
    say("back:", watch(is_back, 90))
    load("after", 5000, 20, "--wait-sealed")
    finish()
    wait(20)
    export = lambda: sorted(run("export", "--window", "10s", "--from", since, "--to", until).splitlines())
    since, until = (time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(at // 10 * 10)) for at in (began, time.time() - 70))
    before = export()
    for n in list(nodes):
        kill(n)
        subprocess.run(["umount", "-l", f"n{n}"], check=True)
    os.mkdir("new")
    os.chdir("new")
    found([1200] * 3, "--await-restore", "--stock-job")
    say(run("restore", "../archive"))
    after = export()
    say("rows before", len(before), "after", len(after), "equal", before == after, before[:2], after[:2])


def behind():
    found([130, 1200, 1200], "--retain-log", "20s")
    load("all", 60000, 180)
    say("full:", watch(is_full, 220))
    load("trickle", 3000, 360)
    wait(220)
    run("retention", "--remember", "10s")
    say("shortened")
    say("back:", watch(is_back, 240))
    finish()


def young():
    os.mkdir("archive")
    found([130, 1200, 1200], "--retain-log", "20s", "--archive", os.path.abspath("archive"))
    load("all", 60000, 150)
    say("full:", watch(is_full, 220))
    wait(15)
    run("retention", "--remember", "10s")
    say("back:", watch(is_back, 480))
    finish()


def mixed():
    old = os.environ["OLD"]
    found([400] * 3 + [1000] * 3, "--retain-log", "1h", programs=[old, switchyard] * 3)
    load("all", 35000, 220)
    wait(90)
    say("moves while mixed:", len(moves))
    for n in (0, 2, 4):
        kill(n)
        start(n)
        wait(5)
        watch(lambda now: now["caught_up"], 60)
    say(run("upgrade", "finalize"))
    finish()


os.makedirs(home)
os.chdir(home)
try:
    {each.__name__: each for each in (healthy, kills, shrink, behind, young, mixed)}[scene]()
finally:
    for child in [*nodes.values(), *loads.values()]:
        child.kill()
