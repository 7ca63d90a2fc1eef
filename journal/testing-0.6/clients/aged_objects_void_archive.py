"""The store deletes objects by age, as a bucket's rule does, but only those that are older than --keep-archive. `status` warns, and
advises `retention --archive` again. After that it calls the archive up to date, and nothing can be restored.
The control deletes nothing. A warning that stays in `status` counts as right."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from edges import *
import re
def body(rig):
    store = rig.tmp + "/archive"; os.mkdir(store)
    c = Cluster(rig, *FAST, "--max-future", "2s", "--remember", "10s", "--retain-log", "30s", "--archive", store)
    c.must("retention", "--keep-archive", "40s")
    start = time.time()
    def traffic(until_s):
        while time.time() < start + until_s: c.call("/v1/events", [event("acme")]); time.sleep(1)
    traffic(95)
    old = [path for path in pathlib.Path(store).rglob("*") if path.is_file() and path.stat().st_mtime < time.time() - 65]
    say("older than the rule:", [str(path.relative_to(store))[:24] for path in old])
    if not any("history" in path.parts for path in old): raise Harness("no page of history is old enough")
    for path in [] if CONTROL else old: path.unlink(missing_ok=True)
    traffic(140)
    if "retention --archive" in c.must("status"): c.cli("retention", "--archive", store); traffic(190)  # As the warning advises.
    status = json.loads(c.must("status", "--json")); warned = [w for w in status.get("warnings", []) if "rchiv" in str(w)]
    say(re.findall(r'"archived_\w+": "[^"]+"', json.dumps(status)), warned); c.must("down")
    check = subprocess.run(["./switchyard", "restore", store, "--check"], capture_output=True, text=True)
    return check.returncode != 0 and not warned, f"expected: a warning, or an archive that can be restored; got: {len(warned)} warnings, and exit {check.returncode}: {(check.stdout + check.stderr).strip()}"
main(body)
