"""A throwaway PostgreSQL server and Kafka broker. Each hands its processes to `own`, which must end them."""
import glob
import json
import os
import shutil
import subprocess
from pathlib import Path

from nodes import until


class Postgres:
    def __init__(self, folder, port, own):
        self.programs, self.url = sorted(glob.glob("/usr/lib/postgresql/*/bin"))[-1], f"postgresql://billing@127.0.0.1:{port}/postgres"
        user = {"user": "postgres"} if os.getuid() == 0 else {}
        data = Path(folder, "postgres")
        data.mkdir()
        if user:
            os.chmod(folder, 0o755)
            shutil.chown(data, **user)
        subprocess.run([self.programs + "/initdb", "-D", data, "-U", "billing", "-A", "trust", "-E", "UTF8", "--no-locale", "--no-sync"],
                       check=True, stdout=subprocess.DEVNULL, cwd="/", **user)
        own(subprocess.Popen([self.programs + "/postgres", "-D", data, "-h", "127.0.0.1", "-p", str(port), "-k", ""], stderr=subprocess.DEVNULL, cwd="/", **user))
        until(lambda: self.query("SELECT 1").returncode == 0, 60, "PostgreSQL starts")

    def query(self, sql):
        return subprocess.run([self.programs + "/psql", self.url, "-X", "--csv", "-c", sql], capture_output=True, text=True)


class Kafka:
    def __init__(self, folder, port, own):
        self.address = f"127.0.0.1:{port}"
        subprocess.run(["mvn", "-B", "-q", "-pl", "system-tests", "-am", "-DskipTests", "package", "dependency:build-classpath",
                        "-Dmdep.outputFile=target/test-classpath.txt"], check=True)
        java = ["java", "-Xmx512m", "-XX:TieredStopAtLevel=1", "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
                "-cp", Path("system-tests/target/test-classpath.txt").read_text()]
        settings = Path(folder, "broker.properties")
        settings.write_text(f"""
            process.roles=broker,controller
            node.id=1
            listeners=PLAINTEXT://{self.address},CONTROLLER://127.0.0.1:{port + 1}
            controller.listener.names=CONTROLLER
            controller.quorum.voters=1@127.0.0.1:{port + 1}
            log.dirs={folder}/kafka
            offsets.topic.num.partitions=1
            offsets.topic.replication.factor=1
            """)
        subprocess.run([*java, "kafka.tools.StorageTool", "format", "--cluster-id=c3dpdGNoeWFyZC10ZXN0cw", "-c", settings], check=True, stdout=subprocess.DEVNULL)
        own(subprocess.Popen([*java, "kafka.Kafka", settings]))
        self.producer = own(subprocess.Popen([*java, Path(__file__).with_name("Produce.java"), self.address], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        self.producer.stdout.readline()

    def produce(self, event):
        print(json.dumps(event), file=self.producer.stdin, flush=True)
