"""The cluster is lost within seconds of a plain patch, when the archive's newest cut has the new build and not yet its fence. The script reads the cuts to pick that moment.
After a restore, the open large window must have its old total, or its invoice must wait. The control is lost two cuts later."""
from fleet import *
import zlib
def main():
    L, t0 = size_beginning_soon(56); folder = tmp() + "/archive"; a = Fleet("a", *shape(L), "--jar", priced(), "--archive", folder)
    need(a.send([event("acme", value=100)]) == ["accepted"], "the event"); catch_up(a, 2)
    def patch(): a.call(f"/v1/commands?revision={a.status()['revision']}", {"command": "patch", "version": "v1", "settings": {"price": "7"}})
    def unfenced():
        raw = open(max(glob.glob(folder + "/cuts/*/*/[0-9][0-9][0-9]")), "rb").read(); cut = json.loads(zlib.decompressobj(31).decompress(raw[raw.index(b"\x1f\x8b\x08"):]))["cut"]
        build = cut["jobs"]["versions"][0]["build"]["id"]
        return build != "v1-b0" and f'"{build}"' not in json.dumps(cut["timeline"]) and build
    for attempt in range(6):  # A try that misses is undone by a recompute.
        time.sleep(4 - (time.time() + .6 + .5 * attempt) % 4); one = threading.Thread(target=patch, daemon=True); one.start()
        while one.is_alive() and not unfenced(): time.sleep(.05)
        time.sleep(.5)
        if unfenced(): break
        a.ok("patch", "v1", "--set", "price=1", "--recompute")
    need(unfenced() and time.time() < t0 + L - 6 * CONTROL, "a cut between a build and its fence"); say("try", attempt, "; patch has returned:", not one.is_alive())
    if CONTROL: catch_up(a, 4)
    a.lose(); b = Fleet("b", *shape(L), "--await-restore", "--stock-job", offset=20); need(show(b.cli("restore", folder)).returncode == 0, "the restore")
    b.sealed(L, t0); got = bill(b, t0, t0 + L); say(got)
    return "100, or it waits", "100, or it waits" if got == {"m": 100} or str(got)[:3] == "503" else got
run(main)
