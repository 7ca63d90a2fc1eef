#!/usr/bin/env python3
"""Times send, the Kafka source, export and the sink, on a small and a large input, for several builds at once.

Usage: time.py COMMAND...   Needs kcat, PostgreSQL and Maven; as root it runs PostgreSQL as the user postgres.
Prints wall seconds, the command's CPU seconds and the nodes'. PORT is the first of 100 ports, and EVENTS the large input.
"""
import glob, json, os, random, shutil, subprocess, sys, tempfile, time, urllib.request, uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

PORT, LARGE = int(os.environ.get("PORT", 13000)), int(os.environ.get("EVENTS", 1_000_000))
TMP, BROKER = tempfile.mkdtemp(), f"127.0.0.1:{PORT + 80}"
QUIET = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def iso(seconds):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(seconds))


def events(name, count):
    now = iso(time.time())
    with open(f"{TMP}/{name}", "w") as out:
        for _ in range(count):
            bits = random.getrandbits(128)
            out.write(f'{{"specversion":"1.0","id":"{uuid.UUID(int=bits)}","source":"edge-{bits % 4001}","subject":"tenant-{bits % 100003}",'
                      f'"type":"m{bits % 4}","time":"{now}","data":{{"value":{bits % 9973},"region":"eu-west-{bits % 7}",'
                      f'"resource":"vm-{bits >> 96:08x}","ms":{bits % 4093}}}}}\n')
    return out.name


def start_kafka(undo):
    open(TMP + "/pom.xml", "w").write(
        "<project><modelVersion>4.0.0</modelVersion><groupId>x</groupId><artifactId>x</artifactId><version>1</version><dependencies><dependency>"
        "<groupId>org.apache.kafka</groupId><artifactId>kafka_2.13</artifactId><version>4.4.0</version></dependency></dependencies></project>")
    subprocess.run(["mvn", "-q", "dependency:build-classpath", "-Dmdep.outputFile=cp"], cwd=TMP, check=True, **QUIET)
    java = ["java", "-Xmx512m", "-cp", open(TMP + "/cp").read().strip()]
    open(TMP + "/broker", "w").write("\n".join([
        "process.roles=broker,controller", "node.id=1", f"listeners=PLAINTEXT://{BROKER},CONTROLLER://127.0.0.1:{PORT + 81}",
        "controller.listener.names=CONTROLLER", f"controller.quorum.voters=1@127.0.0.1:{PORT + 81}", f"log.dirs={TMP}/kafka",
        "num.partitions=4", "offsets.topic.num.partitions=1", "offsets.topic.replication.factor=1", "group.initial.rebalance.delay.ms=0"]))
    subprocess.run([*java, "kafka.tools.StorageTool", "format", "--cluster-id=MkU3OEVBNTcwNTJENDM2Qk", "-c", TMP + "/broker"], check=True, **QUIET)
    undo.callback(subprocess.Popen([*java, "kafka.Kafka", TMP + "/broker"], **QUIET).kill)


def start_postgres(undo):
    os.chmod(TMP, 0o777)
    tools = glob.glob("/usr/lib/postgresql/*/bin/")[0]
    run = lambda *words: subprocess.run([tools + words[0], "-D", TMP + "/pg", *words[1:]], check=True, cwd=TMP,
                                        user="postgres" if os.getuid() == 0 else None, **QUIET)
    run("initdb", "-U", "postgres", "--no-sync")
    run("pg_ctl", "-o", f"-p {PORT + 82} -k {TMP}", "start")
    undo.callback(run, "pg_ctl", "-m", "immediate", "stop")


class Build:
    def __init__(self, number, command):
        self.command, self.folder, self.port = command, f"{TMP}/cluster-{number}", PORT + 10 * number

    def accepted(self):
        token = json.load(open(self.folder + "/cluster.json"))["token"]
        pages = (urllib.request.urlopen(urllib.request.Request(f"http://127.0.0.1:{self.port + 3 * node}/metrics",
                                                               headers={"Authorization": "Bearer " + token})) for node in range(3))
        return sum(float(line.split()[-1]) for page in pages for line in page if line.startswith(b"switchyard_events_total") and b"accepted" in line)

    def nodes_cpu(self):
        pids = subprocess.run(["pgrep", "-f", self.folder + "/node"], capture_output=True, text=True).stdout.split()
        return sum(int(ticks) for pid in pids for ticks in open(f"/proc/{pid}/stat").read().split()[13:15]) / 100

    def run(self, *words, until_more=0):
        wanted = until_more and self.accepted() + until_more
        began, nodes = time.time(), self.nodes_cpu()
        child = subprocess.Popen([self.command, *(word.format(port=self.port) for word in words), "--dir", self.folder], **QUIET)
        while wanted and self.accepted() < wanted and time.time() < began + 120:
            time.sleep(0.3)
        seconds = time.time() - began
        if wanted:
            child.terminate()
        _, status, use = os.wait4(child.pid, 0)
        failed = " FAILED" if (self.accepted() != wanted if wanted else status) else ""
        return f"{seconds if wanted else time.time() - began:6.1f} {use.ru_utime + use.ru_stime:5.1f} {self.nodes_cpu() - nodes:5.1f}{failed}"


def step(title, *words, **more):
    with ThreadPoolExecutor() as pool:
        print(f"{title:16}", " |".join(pool.map(lambda build: build.run(*words, **more), BUILDS)), flush=True)


BUILDS = [Build(*numbered) for numbered in enumerate(sys.argv[1:])]
with ExitStack() as undo:
    undo.callback(shutil.rmtree, TMP, ignore_errors=True)
    start_kafka(undo)
    start_postgres(undo)
    undo.callback(step, "down", "down")
    step("up", "up", "--port={port}", "--windows=10s", "--lateness=5m")
    first_s = time.time() // 10 * 10
    sink = ["sink", "postgres", "--once", f"--database=postgresql://postgres@127.0.0.1:{PORT + 82}/postgres"]
    for count in 10, LARGE:
        step(f"send {count}", "send", events("sent", count))
        subprocess.run(["kcat", "-b", BROKER, "-P", "-t", f"t{count}", "-l", events("sent", count)], check=True)
        step(f"kafka {count}", "source", "kafka", "--brokers", BROKER, f"--topic=t{count}", f"--group=g{count}-{{port}}", until_more=count)
        end_s = time.time() // 10 * 10 + 10
        time.sleep(end_s + (4 if count < LARGE else 18) - time.time())
        step(f"export {count}", "export", "--from", iso(first_s), "--to", iso(end_s), "--window=10s", "--allow-unsealed")
        step(f"sink {count}", *sink, f"--schema=s{count}_{{port}}")
