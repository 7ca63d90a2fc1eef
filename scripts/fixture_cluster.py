"""Three nodes of some release, run so that their folders can be kept as a test's fixture."""
import json
import subprocess
import sys
import tempfile
import time
import urllib.request
from datetime import datetime, timezone
from hashlib import sha256
from pathlib import Path
from typing import Any, Callable

TOKEN = "sy_fixture"
LEDGER_SNAPSHOT_EVERY_S = 600
CONTROL_SNAPSHOT_EVERY_ENTRIES = 1024
# Log time stays in the past, so all that waits is due whenever the fixture is opened.
FIRST_OFFSET_S = -86400


def text(time_s: int) -> str:
    return datetime.fromtimestamp(time_s, timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")


def window_path(size_s: int, time_s: int) -> str:
    return f"/v1/windows/{size_s}s/{text(time_s - time_s % size_s)}"


def wait_until(condition: Callable[[], Any]) -> Any:
    for _ in range(1500):
        try:
            if result := condition():
                return result
        except OSError:
            pass
        time.sleep(0.2)
    sys.exit("gave up waiting")


def write_json(file: Path, value: Any) -> None:
    file.write_text(json.dumps(value, sort_keys=True, separators=(",", ":")) + "\n")


class FixtureCluster:
    """The ports are stored with the data. Those from 21000 to 21999 are kept free for that."""

    def __init__(self, checkout: Path, first_port: int):
        self.checkout = checkout
        self.ports = {f"node-{i + 1}": first_port + 3 * i for i in range(3)}
        self.scratch = tempfile.TemporaryDirectory()
        self.folder = Path(self.scratch.name)
        self.running: list[subprocess.Popen] = []

    def __enter__(self) -> "FixtureCluster":
        return self

    def __exit__(self, *_: object) -> None:
        self.kill()

    def run(self, *args: object) -> subprocess.CompletedProcess:
        return subprocess.run([self.checkout / "switchyard", *map(str, args)], cwd=self.folder, capture_output=True, text=True)

    def switchyard(self, *args: object, exits: int = 0) -> None:
        done = self.run(*args)
        if done.returncode != exits:
            sys.exit(f"{args} exited {done.returncode}: {done.stdout}{done.stderr}")

    def command(self, *args: object, exits: int = 0) -> None:
        self.switchyard(*args, "--dir", ".", exits=exits)

    def call(self, path: str, body: Any = None) -> Any:
        request = urllib.request.Request(
            f"http://127.0.0.1:{self.ports['node-1']}{path}",
            None if body is None else json.dumps(body).encode(),
            {"Authorization": f"Bearer {TOKEN}", "Content-Type": "application/json"})
        with urllib.request.urlopen(request) as reply:
            return json.load(reply)

    def log_time_s(self) -> int:
        return int(datetime.strptime(self.call("/v1/status")["log_time"], "%Y-%m-%dT%H:%M:%S%z").timestamp())

    def found(self, *options: object) -> None:
        self.switchyard("init", *(f"{name}=127.0.0.1:{port}" for name, port in self.ports.items()), *options)
        charter = json.loads((self.folder / "charter.json").read_text())
        charter.update(cluster_id="fixture", peer_secret="fixture", fingerprint_key_high=1, fingerprint_key_low=2,
                       operator_token_hash=sha256(TOKEN.encode()).hexdigest())
        charter["retention"]["windows_s"] = {}
        write_json(self.folder / "charter.json", charter)
        processes = [{"name": name, "data": name, "url": f"http://127.0.0.1:{port}", "log": f"{name}.log"}
                     for name, port in self.ports.items()]
        write_json(self.folder / "cluster.json", {"format": 1, "token": TOKEN, "processes": processes})
        (self.folder / "node-1").mkdir()
        (self.folder / "node-1/found").touch()
        self.start(FIRST_OFFSET_S, "--found")
        self.confirm_time(FIRST_OFFSET_S)

    def start(self, offset_s: int, *more: str) -> None:
        self.running = [subprocess.Popen(
            [self.checkout / "switchyard", "node", name, "--charter", "charter.json", "--data", name,
             f"--clock-offset={offset_s}s", *more], cwd=self.folder) for name in self.ports]

    def confirm_time(self, offset_s: int) -> None:
        wait_until(lambda: self.run("confirm-time", text(int(time.time()) + offset_s), "--dir", ".").returncode == 0)
        wait_until(lambda: self.call("/v1/status")["caught_up"])

    def kill(self) -> None:
        for node in self.running:
            node.kill()
        for node in self.running:
            node.wait()

    def restart_at(self, time_s: int) -> None:
        self.kill()
        offset_s = time_s - int(time.time())
        self.start(offset_s)
        wait_until(lambda: any("confirm-time" in warning for warning in map(str, self.call("/v1/status")["warnings"])))
        self.confirm_time(offset_s)
        wait_until(lambda: self.log_time_s() >= time_s)

    def make_control_take_a_snapshot(self, log_s: int) -> None:
        for entry in range(CONTROL_SNAPSHOT_EVERY_ENTRIES):
            self.call(f"/v1/commands?revision={self.call('/v1/status')['revision']}",
                      {"command": "set_retention", "log_s": log_s + (entry + 1) % 2})

    def pack(self, out: Path, expected: dict) -> None:
        write_json(out / "expected.json", expected | {"first_port": self.ports["node-1"]})
        # A node makes its "sealed" folder anew from the ledger's snapshot at every start.
        subprocess.run(["tar", "--create", "--gzip", "--file", out / "cluster.tar.gz", "--exclude=node-?/sealed",
                        "--owner=0", "--group=0", "--numeric-owner", "charter.json", "cluster.json", *self.ports],
                       cwd=self.folder, check=True)
