"""The backup's name is a symbolic link to a file on another disk. `backup` exits 0, replaces the link with a local file, and leaves the target as it was.
--control names the target itself."""
from kit import *
def main():
    a = Cluster("a", *shape(large=4)); os.mkdir(tmp() + "/safe"); target, link = tmp() + "/safe/history.backup", tmp() + "/history.backup"
    a.ok("backup", target); os.symlink(target, link); a.send([event("acme")]); a.sealed(4, int(time.time()))
    saved = a.json("backup", target if CONTROL else link)["windows"]; say("still a link:", os.path.islink(link))
    return saved, a.json("restore", target, "--check")["windows"]
run(main)
