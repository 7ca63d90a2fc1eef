"""Kills nodes at random while they convert a real cluster of 0.4: python3 journal/conversion/kill-while-converting.py CHECKOUT_OF_0.4 SEED"""
import glob, hashlib, os, random, shutil, subprocess, sys, time, zipfile
sys.dont_write_bytecode = True
sys.path.insert(0, "system-tests/rigs")
from nodes import Cluster, run, say, until
from sender import Sender

OLD = sys.argv[1] + "/switchyard"
random.seed(sys.argv[2])


class Upgraded(Cluster):
    wrapper = ["bash", "-c", 'exec "$0" "${@:2}"', OLD]

    def sy(self, *args, timeout=120):
        return subprocess.run([OLD if self.wrapper else "./switchyard", *args], env=self.env, capture_output=True, text=True, timeout=timeout)

    def snapshots(self, node):
        """Each one's format and hash."""
        try:
            stored = [open(path, "rb").read() for path in glob.glob(self.data(node) + "/**/control.state", recursive=True)]
        except FileNotFoundError:
            return []
        return [(each[0], hashlib.sha256(each).hexdigest()[:8]) for each in stored if each]


def main():
    with Upgraded("--windows", "2s,10s", "--lateness", "20s", "--grace", "1s") as cluster:
        sender = Sender(cluster, cluster.running)
        sender.start()
        cluster.command("deploy", "v2")
        cluster.kill(3)  # So it gets the last older entries from a leader that has converted, or its snapshot.
        example = glob.glob(sys.argv[1] + "/.run/current/examples/*.jar")[0]
        cluster.command("deploy", "v3", "--jar", example)
        for name in ("v4", "v5", "v6") * (int(sys.argv[2]) % 2):  # So many bytes that 0.4 takes a snapshot.
            with zipfile.ZipFile(shutil.copy(example, cluster.tmp + "/large.jar"), "a") as jar:
                jar.writestr("padding", os.urandom(6 << 20))
            cluster.command("deploy", name, "--jar", jar.filename)
        cluster.command("ramp", "start", "v2", "--steps", "10,100", "--over", "1h")
        cluster.command("token", "create", "reader", "--role", "read")
        cluster.command("token", "revoke", "reader")
        cluster.command("retention", "--log", "2h")
        time.sleep(15)
        sender.going = False
        sender.join()
        before = cluster.ask("/v1/trail")[1]
        for node in (1, 2):
            cluster.kill(node)
        cluster.wrapper = []
        for turn in range(6):
            for node in (1, 2, 3):
                cluster.start(node)
            if turn == 3:
                until(lambda: any(form > 2 for node in (1, 2, 3) for form, _ in cluster.snapshots(node)), 60, "a snapshot", every=0.001)
            else:
                time.sleep(random.uniform(0.5, 3))
            for node in random.sample((1, 2, 3), 3):
                cluster.kill(node)
            say("killed with snapshots:", [cluster.snapshots(node) for node in (1, 2, 3)])
        for node in (1, 2, 3):
            cluster.start(node)
        cluster.settle()
        say("settled with:", [cluster.snapshots(node) for node in (1, 2, 3)])
        entries = lambda reply: next(value for value in reply.values() if isinstance(value, list))
        lost = [entry for entry in entries(before) if entry not in entries(cluster.ask("/v1/trail")[1])]
        cluster.command("patch", "v3", "--set", "cached-rate=0.5")
        return bool(lost), f"{len(lost)} of {len(entries(before))} lines of the trail differ; {sender.check()}"


run(main)
