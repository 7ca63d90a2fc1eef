"""Shows that the cluster's version, and not a node's release, decides what an event bills."""
import shutil
import subprocess
import time
from pathlib import Path

from books import window_start
from nodes import event, iso, until
from previous_release import ROOT
from sender import WINDOW_S, expect


def build_job(folder, home):
    """Returns the jar of Stops.java."""
    classes = Path(folder, "stops")
    (classes / "META-INF/services").mkdir(parents=True)
    (classes / "META-INF/services/dev.switchyard.job.Job").write_text("Stops\n")
    subprocess.run(["javac", "--release", "17", "-proc:none", "-cp", f"{home}/lib/*", "-d", classes, ROOT / "system-tests/upgrade/Stops.java"], check=True)
    return shutil.move(shutil.make_archive(str(classes), "zip", classes), f"{classes}.jar")


def probe(cluster, nodes, when, cluster_version):
    """Through each node, a machine of 8 vCPUs runs for 2 s. Its stop has no value, so before cluster version 2 it runs on."""
    start_s = window_start(time.time()) + WINDOW_S
    tenants = {node: f"{when}-{node}" for node in nodes}
    for node, tenant in tenants.items():
        events = [event(tenant, "vm", start_s, 8), dict(event(tenant, "vm", start_s + 2), data={"stopped": True})]
        until(lambda: cluster.call(node, "/v1/events", events)[0] == 200, 60, "a probe is accepted")
    path = f"/v1/usage?from={iso(start_s)}&to={iso(start_s + WINDOW_S)}&tenant="
    for tenant in tenants.values():
        usage = until(lambda: (reply := cluster.ask(path + tenant)[1]).get("sealed") and reply, 120, "sealing")
        got = [float(row["value"]) for row in usage["adjusted_totals"]]
        expect(got == [8 * (2 if cluster_version >= 2 else WINDOW_S)], f"the probe {tenant} billed {got}")


def build_ungated(folder):
    """Returns the command of this release with its own gate open from the start."""
    source, home = Path(folder, "ungated-source"), Path(folder, "ungated")
    shutil.copytree(ROOT, source, symlinks=True, ignore=shutil.ignore_patterns(".*", "target", "journal", "node_modules"))
    versions = source / "protocol/src/main/java/dev/switchyard/protocol/ClusterVersion.java"
    versions.write_text(versions.read_text().replace("THIRD = 3;", "THIRD = FIRST;").replace("NEWEST = THIRD;", "NEWEST = 3;"))
    subprocess.run([source / "packaging/assemble", home], check=True)
    return str(home / "bin/switchyard")
