"""The old cluster remembers for 3 days. `restore --remember 1h` is to read fewer old identities, but the new cluster then also remembers
its own for 1 day, not 3, and nothing says so. --control restores without the option."""
from kit import *
def main():
    place = tmp() + "/archive"; a = Cluster("a", *shape(), "--archive", place, "--remember", "3d", "--retain-log", "6h"); a.send([event("acme")]); catch_up(a, 1); lose(a)
    b = Cluster("b", *shape(), "--await-restore", "--stock-job", offset=20); show(b.ok("restore", place, *([] if CONTROL else ["--remember", "1h"])))
    return 3 * 86400, b.status()["retention"]["remember_s"]
run(main)
