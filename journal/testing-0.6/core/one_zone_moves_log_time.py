"""Nine nodes in three zones. The three clocks of one zone slowly gain 30 s, as when that zone's time server is wrong. Six clocks of nine stay right.
Log time follows the three: windows seal before they have begun, and present events are too_late. It needs a C compiler.
--control: the three clocks of another zone drift alike."""
import pathlib
from machines import *

def zone(n): return "abc"[(n - 1) // 3]
class Zoned(Cluster):
    def sy(self, *args, **k): return super().sy(*[f"{a}@{zone(int(a[1]))}" if args[0] == "init" and re.match(r"n\d=", a) else a for a in args], **k)
    def start(self, n, *more):
        if not os.path.exists(self.tmp + "/crystal.so"):
            sh("cc", "-shared", "-fPIC", "-O1", "-w", "-U_FORTIFY_SOURCE", "-o", self.tmp + "/crystal.so", str(pathlib.Path(__file__).resolve().parent / "crystal.c"), "-ldl")
        open(f"{self.tmp}/clock{n}", "wb").write(bytes(16))
        with open(f"{self.tmp}/n{n}.log", "a") as out:
            self.procs[n] = subprocess.Popen(["./switchyard", "node", f"n{n}=127.0.0.1:{self.port(n)}@{zone(n)}", "--charter", self.tmp + "/charter.json", "--data", self.data(n), *more],
                env=dict(self.env, LD_PRELOAD=self.tmp + "/crystal.so", CLOCK_FILE=f"{self.tmp}/clock{n}"), stdin=subprocess.DEVNULL, stdout=out, stderr=out, start_new_session=True)
    def drift(self, nodes, gain, over):
        """Wall clock and uptime alike, as slewing does."""
        for i in range(1, over * 50 + 1):
            for n in nodes:
                with open(f"{self.tmp}/clock{n}", "r+b") as f: f.write(struct.pack("q", round(1000 * gain * i / (over * 50))))
            time.sleep(.02)

def main():
    c = Zoned(*FAST, "--logs", "3", founders=9, heap="320m"); c.env["SWITCHYARD_JAVA_OPTS"] += " -XX:TieredStopAtLevel=1"
    with c:
        fast = (7, 8, 9) if CONTROL else (1, 2, 3); say("control is on", c.placement()["control"], "and these drift:", fast)
        c.drift(fast, 30, 60); time.sleep(5)
        s = until(c.status, 30, "status"); ahead = seconds(s["log_time"]) - time.time()
        say(f"log time is {ahead:+.0f} s from real time; warnings:", s.get("warnings"), "offsets:", {n["name"]: v for n in s["nodes"] for k, v in n.items() if "clock" in k})
        verdict = until(lambda: next((r.get("reason") or r["status"] for r in c.ask("/v1/events", [event("acme")])[1].get("results", []) if r["status"] != "unknown"), None), 20)
        sealed = bool(until(lambda: c.ask(f"/v1/windows/2s/{iso(time.time() // 2 * 2 + 2)}")[1].get("sealed"), 5))
        say("a present event:", verdict)
        return "no sign of time running ahead", ", ".join(["log time ahead"] * (ahead > 3) + ["a present event too_late"] * (verdict == "too_late") + ["a future window sealed"] * sealed) or "no sign of time running ahead"
run(main)
