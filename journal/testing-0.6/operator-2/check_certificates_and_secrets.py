"""A check: a TLS cluster whose certificates last 70 s gets renewed ones under load, half copied at first. After the old ones end, each node is killed in turn.
Every event must count once. Then its own logs, data, archive (on MinIO, unpacked), backup and replies are searched for its own secrets."""
from kit import *
import zlib, re, ssl, threading, base64
def minio():
    os.environ.update(AWS_ENDPOINT_URL=f"http://127.0.0.1:{PORT + 60}", AWS_REGION="us-east-1", AWS_EC2_METADATA_DISABLED="true", AWS_ACCESS_KEY_ID="testing",
        AWS_SECRET_ACCESS_KEY="store-secret-4711", AWS_SHARED_CREDENTIALS_FILE=tmp() + "/none", AWS_CONFIG_FILE=tmp() + "/none")
    os.makedirs(tmp() + "/minio/usage", exist_ok=True)
    p = subprocess.Popen(["minio", "server", tmp() + "/minio", "--address", f"127.0.0.1:{PORT + 60}", "--certs-dir", tmp() + "/minio-certs"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
        env=dict(os.environ, MINIO_ROOT_USER="testing", MINIO_ROOT_PASSWORD="store-secret-4711", MINIO_UPDATE="off", MINIO_BROWSER="off")); atexit.register(p.kill); time.sleep(3); return p
def texts(path):
    """A file's bytes, and those of each gzip stream in it."""
    raw = open(path, "rb").read(); yield raw
    for at in re.finditer(b"\x1f\x8b\x08", raw):
        try: yield zlib.decompressobj(31).decompress(raw[at.start():])
        except zlib.error: pass
def main():
    store = minio()
    T = tmp(); env = dict(os.environ, SWITCHYARD_JAVA_OPTS="-Xmx512m", SWITCHYARD_CA=T + "/certs/ca.pem", SWITCHYARD_URL=",".join(f"https://127.0.0.1:{PORT + 3 * n}" for n in range(3))); procs, bad = {}, []
    def sy(*a, **more): return subprocess.run(["./switchyard", *a], env=dict(env, **more), capture_output=True, text=True, timeout=120)
    d = sy("init", *[f"n{n}=127.0.0.1:{PORT + 3 * n}" for n in range(3)], "--tls", "--charter", T + "/charter.json", *shape(), "--archive", "s3://usage/a b+é", "--jar", priced(), "--set", "api_key=JOBSETTING42")
    env["SWITCHYARD_TOKEN"] = re.search(r"sy_[0-9a-f]+", d.stdout + d.stderr).group(0)
    certs = lambda *a: need(sy("certs", "--charter", T + "/charter.json", "--out", T + "/certs", *a).returncode == 0, "certs")
    certs("--valid", "70s"); ends = time.time() + 70; context = ssl.create_default_context(cafile=env["SWITCHYARD_CA"])
    def start(n): procs[n] = subprocess.Popen(["./switchyard", "node", f"n{n}", "--found", "--charter", T + "/charter.json", "--data", f"{T}/d{n}", "--certs", f"{T}/c{n}"], env={k: v for k, v in env.items() if k != "SWITCHYARD_TOKEN"}, stdout=open(f"{T}/n{n}.log", "a"), stderr=subprocess.STDOUT, start_new_session=True)
    def kill(n): os.killpg(procs[n].pid, 9); procs.pop(n).wait()
    def call(n, path, body=None, token=None):
        try:
            link = http.client.HTTPSConnection("127.0.0.1", PORT + 3 * n, timeout=8, context=context)
            link.request("POST" if body else "GET", path, body and json.dumps(body), {"Authorization": "Bearer " + (token or env["SWITCHYARD_TOKEN"]), "Content-Type": "application/json"}); r = link.getresponse(); return r.status, r.read().decode(errors="replace")
        except (OSError, http.client.HTTPException) as e: return 0, repr(e)
    stop = threading.Event(); sent = []
    try:
        for n in range(3): shutil.copytree(f"{T}/certs/n{n}", f"{T}/c{n}"); start(n)
        until(lambda: sy("confirm-time", iso(time.time())).returncode == 0, 60, "time"); t0 = int(time.time()) // 10 * 10
        def load():
            n = 0
            while not stop.is_set():
                e = event("acme")
                while call(n % 3, "/v1/events?backfill=true", [e])[0] != 200: n += 1; time.sleep(.2)
                sent.append(e); n += 1; time.sleep(.1)
        sender = threading.Thread(target=load, daemon=True); sender.start()
        status = lambda: (lambda s: ([x.get("certificate_expires") for x in s["nodes"]], s["warnings"]))(json.loads(until(lambda: (lambda r: r[0] == 200 and r[1])(call(0, "/v1/status")), 60, "status")))
        say(status()); certs("--renew")
        for n in 0, 1: shutil.copy(f"{T}/certs/n{n}/node.key", f"{T}/c{n}")
        store.kill(); time.sleep(8); store = minio()
        for n in 0, 1: shutil.copy(f"{T}/certs/n{n}/node.pem", f"{T}/c{n}")
        time.sleep(max(12, ends + 3 - time.time())); say("n2's has ended:", status())
        shutil.copytree(f"{T}/certs/n2", f"{T}/c2", dirs_exist_ok=True); until(lambda: call(2, "/v1/status")[0] == 200, 90, "n2 takes its certificate")
        for n in range(3):
            open(T + "/e.jsonl", "w").write(json.dumps(event("other")) + "\n")
            if show(sy("send", T + "/e.jsonl", "--backfill", "--url", f"https://127.0.0.1:{PORT + 3 * n}")).returncode: bad.append("send")
        for n in range(3): kill(n); start(n); until(lambda: '"caught_up":true' in call(n, "/v1/status")[1].replace(" ", ""), 60, "caught up")
        stop.set(); sender.join(60); t1 = ceil(time.time() + 1, 10); say(status())
        tokens = {r: sy("token", "create", r, "--role", *a).stdout.strip() for r, a in (("ingest", ["ingest"]), ("tenant", ["read", "--tenant", "acme"]), ("read", ["read"]))}
        charter = json.load(open(T + "/charter.json")); say({k: len(str(v)) for k, v in charter.items()})
        secrets = dict(tokens, store="store-secret-4711", operator=env["SWITCHYARD_TOKEN"], peer=charter["peer_secret"], setting="JOBSETTING42", key=open(T + "/c0/node.key").read().split("\n")[2])
        for role, token in tokens.items():
            for path in "/v1/status", "/v1/trail", "/metrics", "/v1/backup", "/v1/ledger", "/v1/destinations", "/v1/backup/identities?log=0", "/v1/status?token=" + token:
                code, text = call(0, path, token=token); say(role, path[:22], code, [k for k, s in secrets.items() if s in text])
        for t in tokens["read"] + "\r", tokens["read"] + "\nx", tokens["read"] + "\u201d", "Bearer " + tokens["read"]:
            for a in ["status"], ["send", T + "/e.jsonl"]:
                d = sy(*a, SWITCHYARD_TOKEN=t)
                if tokens["read"] in d.stdout + d.stderr: bad.append("token printed by " + a[0]); say(repr(t[-3:]), d.stderr[:300])
        for a in (["retention", "--archive", "s3://testing:store-secret-4711@usage/x"], ["retention", "--archive", f"http://testing:store-secret-4711@127.0.0.1:{PORT + 60}/usage"], ["token", "revoke", "nobody" if CONTROL else tokens["ingest"]]): show(sy(*a))
        say("in the trail:", [k for k, s in secrets.items() if s in call(0, "/v1/trail", token=tokens["read"])[1]])
        if show(sy("restore", "--check", "s3://usage/a b+é")).returncode: bad.append("restore --check")
        show(sy("backup", T + "/backup", "--close"))
        total = amounts(json.loads(until(lambda: (lambda r: '"sealed":true' in r and r)(call(0, f"/v1/usage?tenant=acme&from={iso(t0)}&to={iso(t1)}")[1]), 40, "usage"))["adjusted_totals"])
        for n in list(procs): kill(n)
        store.kill()
        for name, s in secrets.items():
            found = [f[len(T):] for f in map(str, pathlib.Path(T).rglob("*")) if os.path.isfile(f) and any(s.encode() in t for t in texts(f))]; say(name, len(found), found[:5])
            if name != "setting": bad += [f"{name} in {f}" for f in found if not f.endswith(("charter.json", "node.key"))]
        print(subprocess.run(f"cd {T}; stat -c '%a %n' backup charter.json d0 certs/ca.key; grep -hi certif n0.log n2.log | cut -c1-200 | head", shell=True, capture_output=True, text=True).stdout)
        return ({"m": len(sent)}, []), (total, bad)
    finally:
        for n in list(procs): kill(n)
run(main)
