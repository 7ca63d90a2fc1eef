#!/usr/bin/env python3
"""rebuild.py BUILD FOLDER PORT FIRST_CORE RATE FILL_S: three one-core nodes with TLS take `load`, and then each in turn loses its disk."""
import json, os, shutil, signal, ssl, subprocess, sys, threading, time, urllib.request, uuid

build, folder, port, core, rate, fill_s = *sys.argv[1:3], *map(int, sys.argv[3:])
command = lambda *words: [build + '/bin/switchyard', *map(str, words), '--dir', folder]
run = lambda words: subprocess.run(words, stdout=subprocess.DEVNULL, env=dict(os.environ, SWITCHYARD_JAVA_OPTS='-XX:MaxRAM=4g'))
start = lambda n: run(['taskset', '-c', str(core + n), *command('up', '--only', f'node-{n + 1}')])
cluster = lambda: json.load(open(folder + '/cluster.json'))
acks, witness = [], 1


def call(path, body=None):
    request = urllib.request.Request(urls[witness] + path, body and json.dumps(body).encode(), {'Authorization': 'Bearer ' + token, 'Content-Type': 'application/json'})
    try:
        return json.load(urllib.request.urlopen(request, timeout=6, context=tls))
    except (OSError, ValueError):
        return {}


def probe():
    while True:
        now = time.strftime('%FT%TZ', time.gmtime())
        if call('/v1/events', [dict(id=uuid.uuid4().hex, source='probe', subject=f'probe-{n}', type='m', time=now, data=dict(value=1)) for n in range(100)]):
            acks.append(time.time())
        time.sleep(.1)


def await_current():
    while not ((status := call('/v1/status')) and {r['health'] for g in status['groups'] for r in g['replicas']} == {'current'}):
        time.sleep(.5)


run(command('up', '--port', port, '--tls', '--partitions', 18, '--windows', '5s,30s', '--lateness', '90s', '--retain-log', '180s'))
run(command('down'))
try:
    for n in range(3):
        start(n)
    urls, token, tls = [p['url'] for p in cluster()['processes']], cluster()['token'], ssl.create_default_context(cafile=cluster()['ca'])
    await_current()
    load = subprocess.Popen(command('load', '--rate', rate, '--for', f'{fill_s + 420}s', '--json'), stdout=open(folder + '.json', 'w'), stderr=open(folder + '.log', 'w'))
    threading.Thread(target=probe, daemon=True).start()
    time.sleep(fill_s)
    for n in range(3):
        witness, data = (n + 1) % 3, f'{folder}/node-{n + 1}'
        size = subprocess.run(['du', '-sh', data], capture_output=True, text=True).stdout.split()[0]
        began = time.time()
        os.killpg(cluster()['processes'][n]['pid'], signal.SIGKILL)
        time.sleep(5)
        shutil.rmtree(data)
        start(n)
        await_current()
        took = time.time() - began - 5
        time.sleep(45)
        times = [began, *(at for at in acks if at > began), time.time()]
        print(f'node-{n + 1}: {size} rebuilt in {took:.0f} s; longest gap in acks {max(b - a for a, b in zip(times, times[1:])):.1f} s; under load: {load.poll() is None}', flush=True)
    print('load exited', load.wait())
finally:
    run(command('down'))
