#!/usr/bin/env python3
"""usage: dead_name.py SWITCHYARD DIR PORT. Prints the longest gaps in acks after a node dies and its name hangs."""
import datetime, json, os, signal, subprocess, sys, threading, time, urllib.request

switchyard, folder, port = sys.argv[1], sys.argv[2], int(sys.argv[3])
os.makedirs(folder); os.chdir(folder)
open("hosts", "w").write("127.0.0.1 dead.test localhost %s\n" % os.uname().nodename)
token = json.loads(subprocess.check_output([switchyard, "init", f"a=127.0.0.1:{port}", f"b=127.0.0.1:{port + 10}",
                                            f"c=dead.test:{port + 20}", "--no-tls", "--json"]))["token"]
env = dict(os.environ, SWITCHYARD_JAVA_OPTS="-Xmx512m -XX:ActiveProcessorCount=2 -Djdk.net.hosts.file=hosts -Dsun.net.inetaddr.ttl=1")
nodes = [subprocess.Popen([switchyard, "node", name, "--data", name, "--found"], env=env, start_new_session=True,
                          stdout=open(name + ".log", "w"), stderr=subprocess.STDOUT) for name in "abc"]

def acked(number):
    now = datetime.datetime.now(datetime.timezone.utc).isoformat()
    events = [dict(specversion="1.0", id=str(number), source="s", subject=f"t{t}", type="m", time=now) for t in range(40)]
    request = urllib.request.Request(f"http://127.0.0.1:{port}/v1/events", json.dumps(events).encode(),
                                     {"Authorization": "Bearer " + token, "Content-Type": "application/json"})
    try:
        return urllib.request.urlopen(request, timeout=30).status == 200
    except OSError:
        return False

def gaps(seconds):
    found, last, end = [], time.time(), time.time() + seconds
    while time.time() < end:
        if acked(time.time_ns()):
            found.append(time.time() - last)
            last = time.time()
        time.sleep(0.02)
    return [round(gap, 2) for gap in sorted(found + [time.time() - last], reverse=True)[:4]]

def silent_name_server():  # The JDK blocks on the pipe until it is opened for writing, and then finds no name.
    while True:
        time.sleep(10)
        open("hosts", "w").close()

try:
    gaps(20)
    os.killpg(nodes[2].pid, signal.SIGKILL)
    gaps(5)
    os.remove("hosts"); os.mkfifo("hosts")
    threading.Thread(target=silent_name_server, daemon=True).start()
    print("longest gaps, s:", gaps(45))
finally:
    for node in nodes[:2]:
        os.killpg(node.pid, signal.SIGKILL)
