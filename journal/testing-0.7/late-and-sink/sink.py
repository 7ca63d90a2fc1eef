"""A sink and a cluster of 0.6 are upgraded, and restored three times. Then `export --out` as a user who is not root. Run it as root."""
import glob, shutil
from kit import *

BIN, URL = sorted(glob.glob("/usr/lib/postgresql/*/bin"))[-1], f"postgresql://billing@127.0.0.1:{PORT + 90}/postgres"
def sh(*words, **more): return subprocess.run(words, text=True, capture_output=True, cwd="/", **more)
def sql(query): return (lambda done: (done.stdout + done.stderr).strip())(sh(BIN + "/psql", URL, "-XAtqc", query))
def sink(c, **more): return c.run("sink", "postgres", "--database", URL, "--once", **more)
def known(): return sql("select meter, trim_scale(sum(coalesce(value, sum))) from switchyard.known_totals where window_s = 10 and meter in ('bytes', 'seats') group by 1 order by 1")
def sealed(c, t): wait("sealing", lambda: c.call(f"/v1/windows/10s/{iso(t)}?incomplete=true")[1].get("sealed"))


def postgres():
    data = TMP + "/pg"; os.mkdir(data); shutil.chown(data, "postgres")
    sh(BIN + "/initdb", "-D", data, "-U", "billing", "-A", "trust", "-E", "UTF8", "--no-sync", user="postgres", check=True)
    cleanup.callback(sh, BIN + "/pg_ctl", "-D", data, "stop", "-m", "immediate", user="postgres")
    sh(BIN + "/pg_ctl", "-D", data, "-l", data + "/log", "-w", "-o", f"-p {PORT + 90} -h 127.0.0.1 -k ''", "start", user="postgres", check=True)


def export_as_nobody(c, t):
    folder = TMP + "/out"; os.mkdir(folder); shutil.chown(folder, "nobody")
    # Like a container with a read-only root, this user can write to no home and no folder for temporary files.
    env = dict(PATH=os.environ["PATH"], SWITCHYARD_CLI_JAVA_OPTS="-Djava.io.tmpdir=/usr", SWITCHYARD_TOKEN=c.info()["token"])
    for name, owner, group, acl in (("own", "nobody", "nogroup", "u:daemon:r,g::-"), ("plain", "nobody", "nogroup", None),
                                    ("foreign", "root", "root", "u:nobody:rw,u:daemon:r,g::r")):
        file = f"{folder}/{name}.csv"; open(file, "w").close(); shutil.chown(file, owner, group); os.chmod(file, 0o640)
        if acl: sh("setfacl", "-m", acl, file, check=True)
        before = sh("getfacl", "-cp", file).stdout
        done = sh(os.path.abspath(NEW) + "/switchyard", "export", "--url", c.info()["processes"][0]["url"], "--from", iso(t), "--to", iso(t + 10), "--out", file,
                  user="nobody", group="nogroup", extra_groups=[], env=env)
        expect(f"export over the {name} file", (done.returncode, "acme" in open(file).read(), "JNA" in done.stderr), (0, True, False))
        expect("its ACL", sh("getfacl", "-cp", file).stdout, before.replace("group::r--", "group::---") if name == "foreign" else before)


def body():
    postgres()
    meters = TMP + "/meters.json"
    json.dump([dict(name="seats", type="vm", aggregate="level", key="vm", value="n"), dict(name="bytes", type="b"),
               dict(name="eu", type="r", where={"region": "eu"})], open(meters, "w"))
    c = Cluster("a", *SHORT, "--meters", meters, root=OLD)
    c.must("backup", TMP + "/first")
    t = (int(time.time()) // 10 + 1) * 10; time.sleep(t - time.time())
    expect("sent", c.send([event("1", t, meter="vm", vm="a", n=4), event("2", t, meter="b", value=7), event("3", t + 2, meter="vm", vm="a", n=4)]), {"accepted"})
    time.sleep(t + 20 - time.time())
    expect("the stop", c.send([event("4", t + 20, meter="vm", vm="a", n=0)]), {"accepted"})
    sealed(c, t + 20)
    expect("0.6's sink", sink(c).returncode, 0)
    right = "bytes|7\nseats|80"; expect("its totals", known(), right)
    sql("create role reader; grant usage on schema switchyard to reader; grant select on all tables in schema switchyard to reader;"
        "create view public.mine as select * from switchyard.known_totals")
    bare = c.call("/v1/changes?after=0")[1]["next"]
    for node in 0, 1, 2:
        c.kill(node); c.must("up", root=NEW)
        expect("0.6's sink, half upgraded", sink(c).returncode, 0)
    c.root = NEW
    expect("a cursor before finalize", c.call("/v1/changes?after=0")[1]["cursor"].isdigit(), True)
    wait("finalize", lambda: c.run("upgrade", "finalize").returncode == 0)
    expect("0.6's sink after finalize", sink(c, root=OLD).returncode, 0)
    done = sink(c); expect("the new sink " + done.stderr.strip(), done.returncode, 0)
    expect("totals after the upgrade", known(), right)
    expect("a user's grant and view", sql("set role reader; select count(*) > 0 from switchyard.known_totals; reset role; select count(*) > 0 from mine"), "t\nt")
    done = sink(c, root=OLD); expect("0.6's sink is refused: " + done.stderr.strip(), done.returncode, 1)
    expect("0.6's position", c.call(f"/v1/changes?after={bare}")[0], 200)
    export_as_nobody(c, t)

    u = (int(time.time()) // 10 + 1) * 10; time.sleep(u - time.time())
    c.send([event("5", u, "tie", "vm", vm="z", n=2), event("6", u, "tie", "vm", vm="z", n=0), event("7", u, meter="r", region="EU")])
    sealed(c, u)
    expect("the tie is named", "'z'" in c.run("export", "--from", iso(u), "--to", iso(u + 10)).stderr, True)
    say("warnings:", c.call("/v1/status")[1].get("warnings"))
    cursors = [c.call("/v1/changes?after=0")[1]["cursor"]]
    for i, (name, backup) in enumerate([("b", "first"), ("c", "of-b"), ("sibling", "first")]):
        c.must("down")
        c = Cluster(name, *SHORT, "--meters", meters, "--await-restore", port=PORT + 20 * (i + 1))
        c.must("restore", f"{TMP}/{backup}")
        time.sleep(25)
        c.send([event(name, time.time(), meter="x")])
        wait("a change", lambda: c.call("/v1/changes?after=0")[1].get("changes"))
        expect(f"the sink on {name}", sink(c).returncode, int(name == "sibling"))
        expect("known totals", known(), right)
        expect("the first cluster's cursor", c.call("/v1/changes?after=" + cursors[0])[0], 200)
        if i: expect("b's cursor", c.call("/v1/changes?after=" + cursors[1])[0], 409 if name == "sibling" else 200)
        cursors.append(c.call("/v1/changes?after=0")[1]["cursor"])
        c.must("backup", f"{TMP}/of-{name}")
    for bad in "1_", "_", "1_zz", "-1", cursors[-1] + "0", "9" * 30:
        expect(f"the cursor {bad}", c.call("/v1/changes?after=" + bad)[0] in (400, 409), True)


main(body)
