"""`send -` holds the event that follows a broken line until a further line comes. On a quiet pipe it grows too late; and if the
command is stopped meanwhile (--stop), it is in no total and no list. The control has no broken line."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from edges import *
def body(rig):
    c = Cluster(rig, *FAST)
    send = rig.spawn(["./switchyard", "send", "-", "--dir", c.dir], "send", stdin=subprocess.PIPE, env=c.env())
    def write(line): send.stdin.write(line.encode() + b"\n"); send.stdin.flush()
    write("{}"); until(lambda: "line 1" in rig.log("send"), 60, "the command to read"); start = time.time()
    for _ in range(2): write(json.dumps(event("acme")))
    if not CONTROL: write(json.dumps(event("other"))[:40])
    write(json.dumps(event("acme", value=1000)))
    time.sleep(12)
    if "--stop" in sys.argv: send.terminate()
    else: send.stdin.close()
    say("send exited", send.wait(60), rig.log("send"))
    say("late:", c.must("late"))
    got = billed(c, "acme", 10, start, start + 2)
    if got[0] < 2: raise Harness("the machine was too slow for the first events")
    return got != (3, 1002), f"expected: (3, 1002) as count and sum; got: {got}"
main(body)
