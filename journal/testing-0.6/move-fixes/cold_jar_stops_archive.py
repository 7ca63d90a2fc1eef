"""A lifecycle rule moves the job's jar to cold storage while the cluster runs. Archiving must go on past the next sweep of cuts.
The control leaves the jar readable."""
from bucket import *
def main():
    s3 = S3(); c = Cluster("c", *FAST, "--archive", "s3://b/a", "--jar", jar("m.addAsSent();"))
    need(archived(c, time.time() + 4), "the archive"); cold = [k for k in s3.objects if "jars/" in k]; need(cold, "a jar"); say(cold)
    if not CONTROL: s3.before = lambda h: (403, "InvalidObjectState") if h.command == "GET" and any(h.path.endswith(k) for k in cold) else None
    def cuts(): return max(int("".join(filter(str.isdigit, k.split("cuts/")[1]))) for k in list(s3.objects) if "cuts/" in k)
    def over():
        c.send([event("acme")]); return cuts() > 66 or time.time() - through(c) > 25
    until(over, 500, "a sweep", 1); say("cuts:", cuts(), c.status().get("warnings"))
    return "archiving goes on", "archiving goes on" if cuts() > 66 else f"it stops at cut {cuts()}"
run(main)
