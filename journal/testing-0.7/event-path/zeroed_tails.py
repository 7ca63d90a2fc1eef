"""Damage turns the last accepted entries of an open log into zeros, which now also follow every sound log.

    zeroed_tails.py one|all kill|power

one: the third replica lags, and the damaged one meets it first. The events must all be billed.
all: every copy loses 40 s. No window may seal short without saying so.
"""
import pathlib, sys; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "testing-0.6/core-5"))
from machines import *

WHO, HOW = sys.argv[1:3]
def open_log(c, n): return glob.glob(c.data(n) + "/logs/partition-0/log/*/current/log_inprogress_*")[0]
def used(path): return len(open(path, "rb").read().rstrip(b"\0"))

def main():
    with Cluster("--windows", "2s,10s", "--lateness", "2m", "--grace", "1s", "--logs", "1", heap="384m") as c:
        began, sent = int(time.time()) // 10 * 10, 0
        def load(seconds, via):
            nonlocal sent
            end = time.time() + seconds
            while time.time() < end:
                events = [event("acme") for _ in range(20)]
                until(lambda: c.ask("/v1/events", events, via=via)[0] == 200, 30, "accepted"); sent += 20; time.sleep(.01)
        leader = c.leader("partition-0"); second, third = [n for n in (1, 2, 3) if n != leader]
        load(8, [leader])
        if WHO == "one": c.kill(third)
        damaged = [second] if WHO == "one" else [1, 2, 3]
        marks = {n: (open_log(c, n), used(open_log(c, n))) for n in damaged}
        load(3 if WHO == "one" else 40, [leader])
        last = int(time.time()) // 10 * 10
        for n in (1, 2, 3): c.signal(n, signal.SIGSTOP)
        for n in (1, 2, 3): (c.power_off if HOW == "power" and n in damaged else c.kill)(n)
        for n, (path, mark) in marks.items():
            if not os.path.exists(path): raise Harness("the file was closed meanwhile")
            say(f"n{n}: zeroing from {mark} to {used(path)} of {os.path.getsize(path)}")
            with open(path, "r+b") as f: f.seek(mark); f.write(bytes(os.path.getsize(path) - mark))
        c.start(second); c.start(third)
        if WHO == "one": say("without the sound copy:", until(lambda: c.verdicts([event("probe")], timeout=3) == ["accepted"], 25))
        c.start(leader)
        until(lambda: c.cli("confirm-time", iso(time.time())).returncode == 0, 30, every=2)
        def windows():
            replies = [c.ask(f"/v1/windows/10s/{iso(at)}?tenant=acme") for at in range(began, last + 10, 10)]
            return all(code == 200 and reply.get("status") == "final" for code, reply in replies) and replies
        replies = until(windows, 60)
        if not replies: say(c.cli("status").stdout[-900:])
        if not replies and WHO == "all": return "no short total", "no short total"
        return sent, replies and sum(row["count"] for _, reply in replies for row in reply["totals"])
run(main)
