"""The store closes its idle connections, and later a firewall forgets them in silence. Archiving must go on, and the restore be exact."""
from bucket import *
def main():
    s3, seen, dead = S3(), {}, set()
    def before(h):
        if h in dead: time.sleep(300); raise OSError()
        seen[h] = time.time()
    s3.before = before
    c = Cluster("old", *FAST, "--archive", "s3://b/a"); start, sent, took = time.time(), 0, []
    for fault in ["none", "closed", "forgotten"]:
        live = [h for h in list(seen) if h.connection.fileno() >= 0]
        if fault == "closed" and not CONTROL:
            for h in live:
                try: h.connection.shutdown(2)
                except OSError: pass
        if fault == "forgotten" and not CONTROL: dead.update(live)
        at = time.time(); sent += c.send([event(f"t{i}") for i in range(50)]).count("accepted")
        ok = archived(c, at + 2, 100); took.append(ok)
        say(fault, len(live), "open of", len(seen), "- archived:", ok, "after", round(time.time() - at), "s", c.status().get("warnings"))
    c.ok("down"); new = Cluster("new", *FAST, "--await-restore", "--stock-job", offset=30); say(new.ok("restore", "s3://b/a").stderr)
    total = sum(count(new.sealed(10, t).get("totals")) for t in range(int(start) // 10 * 10, int(at) + 2, 10))
    return (True, sent), (all(took), total)
run(main)
