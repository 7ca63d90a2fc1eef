#!/usr/bin/env python3
"""A window has 100 in time and a backfill of 1,000. `patch --recompute` doubles the price, but its build cannot mend the backfill: it
reads a price file that is deleted once a plain patch has replaced it (or, with --throw, --halt, --hang or --oom, it fails so on that event).
The plain patch has the same price, so the invoice is 2,200 whichever build mends. The control keeps the file."""
from books import *
def main():
    how = next((a[2:] for a in sys.argv[1:] if a != "--control"), "file")
    job = jar('if (e.data().containsKey("odd")) switch (how) { case "throw": throw new RuntimeException("odd"); case "halt": Runtime.getRuntime().halt(1);'
              ' case "hang": while (how != null) java.util.concurrent.locks.LockSupport.park(); case "oom": for (List<long[]> l = new ArrayList<>(); ; ) l.add(new long[1 << 20]); }'
              ' m.add(e.value().multiply(price));',
              'BigDecimal price = BigDecimal.ONE; String how; public void configure(Map<String,String> s) { how = s.getOrDefault("how", "");'
              ' if (s.containsKey("file")) try { price = new BigDecimal(java.nio.file.Files.readString(java.nio.file.Path.of(s.get("file")))); }'
              ' catch (java.io.IOException x) { throw new java.io.UncheckedIOException(x); } }')
    files = [f"{tmp()}/prices-{n}" for n in (1, 2)]
    for each in files: open(each, "w").write("2")
    c = Cluster("c", "--windows", "2s,30s", "--lateness", "4s", "--grace", "1s", "--jar", job)
    start = next_window(c, 30)
    sent(c, [event("acme", at=start + 1, value=100)]); wait_for(c, start + 7)
    sent(c, [event("acme", at=start + 1, value=1000, odd=True)], "adjusted", backfill=True)
    c.ok("patch", "v1", "--set", "file=" + files[0], "--set", "how=" + how, "--recompute")
    c.ok("patch", "v1", "--set", "file=" + files[1], "--set", "how=well")
    if how == "file" and not CONTROL: os.remove(files[0])
    need(c.log_time() < start + 34, "the patch came before the seal"); c.sealed(30, start)
    try: got = invoice(c, "acme", start, start + 30, 30, 150 if how == "hang" else 60)
    except Harness:
        shown(c, "status"); got, reply = c.call(f"/v1/tenants/acme/usage?window=30s&from={iso(start)}&to={iso(start + 30)}"); say(reply)
    say(c.log_time() - start - 35, "s after the seal")
    return {"m": 2200}, got
run(main)
