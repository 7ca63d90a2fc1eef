#!/usr/bin/env python3
"""Runs one-core nodes on one machine, one of them slowed, and prints what each holds and leads beside the load's figures."""
import argparse, json, os, re, shutil, signal, subprocess, sys, time, urllib.request

p = argparse.ArgumentParser(description=__doc__)
p.add_argument('build', help='a folder that packaging/assemble made')
p.add_argument('home', help='a new folder, for data')
p.add_argument('--nodes', type=int, default=6)
p.add_argument('--core', type=int, default=24, help="the first node's")
p.add_argument('--load-cores', default='30-31')
p.add_argument('--port', type=int, default=26000)
p.add_argument('--slow', type=int, default=2, help='the node to slow; 0 for none')
p.add_argument('--stolen', type=float, default=0.5, help='the share of its core that is taken')
p.add_argument('--slow-after', type=int, default=60)
p.add_argument('--rates', required=True, help='one for each 30 s')
p.add_argument('--kill-every', type=int, default=0, help="kills the leader of one of the slow node's logs, for 10 s")
p.add_argument('--windows', default='10s,1m')
p.add_argument('--every', type=int, default=10)
a = p.parse_args()

# An ordinary busy loop hardly delays threads that mostly sleep. This one outranks them, as a host does.
THIEF = f'''import os, time
os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
while True:
    end = time.monotonic() + {0.02 * a.stolen}
    while time.monotonic() < end: pass
    time.sleep({0.02 * (1 - a.stolen)})'''
sy = os.path.abspath(a.build) + '/bin/switchyard'
nodes = range(1, a.nodes + 1)
address = lambda n: f'127.0.0.{n}:{a.port + 10 * n}'
os.makedirs(a.home)
made = subprocess.run([sy, 'init', *[f'n{n}={address(n)}' for n in nodes], '--charter', f'{a.home}/charter.json', '--no-tls',
    '--windows', a.windows, *'--lateness 1m --max-future 10s --retain-log 0'.split()], capture_output=True, text=True)
token = re.search(r'sy_\S+', made.stdout + made.stderr).group(0)
env = dict(os.environ, SWITCHYARD_TOKEN=token, SWITCHYARD_JAVA_OPTS='-Xmx1200m',
    SWITCHYARD_URL=','.join('http://' + address(n) for n in nodes))
started = []

def run(cores, *command, **more):
    started.append(subprocess.Popen(['taskset', '-c', str(cores), *command], env=env, **more))
    return started[-1]

def node(n, *more):
    return run(a.core + n - 1, sy, 'node', f'n{n}', '--no-tls', '--charter', f'{a.home}/charter.json', '--data', f'{a.home}/n{n}', *more,
        stdout=open(f'{a.home}/n{n}.log', 'a'), stderr=subprocess.STDOUT)

def groups():
    for n in nodes:
        request = urllib.request.Request(f'http://{address(n)}/v1/status', headers={'Authorization': 'Bearer ' + token})
        try:
            status = json.load(urllib.request.urlopen(request, timeout=3))
            return status['groups'], status['caught_up']
        except OSError:
            pass
    return [], False

def ticks():
    rows = {line.split()[0]: list(map(int, line.split()[1:9])) for line in open('/proc/stat') if line.startswith('cpu')}
    return [(sum(row), row[3] + row[4]) for row in (rows[f'cpu{a.core + n - 1}'] for n in nodes)]

def holds(group, n):
    return any(replica['node'] == f'n{n}' for replica in group['replicas'])

def say(*words):
    print(time.strftime('%T'), *words, flush=True)

signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
try:
    running = {n: node(n, '--found') for n in nodes}
    say('pid', os.getpid())
    while not groups()[1]:
        time.sleep(1)
    *steps, rate = a.rates.split(',')
    load = run(a.load_cores, sy, 'load', '--load', 'meterline', '--steps', ','.join(steps), '--rate', rate,
        '--for', f'{30 * len(steps) + 31}s', '--every', f'{a.every}s', *'--tenants 10000 --batch 1000 --threads 2 --connections 256'.split())
    begun, second, before, dead, kills = time.monotonic(), 0, ticks(), None, 0
    while load.poll() is None:
        second += 1
        time.sleep(max(0, begun + second - time.monotonic()))
        if a.slow and second == a.slow_after:
            run(a.core + a.slow - 1, sys.executable, '-c', THIEF)
        if a.kill_every and second >= a.slow_after + 40:
            turn = (second - a.slow_after - 40) % a.kill_every
            logs = [g for g in groups()[0] if g['group'][0] == 'p' and holds(g, a.slow) and g.get('leader') not in (None, f'n{a.slow}')] if turn == 0 else []
            if logs:
                log = logs[kills % len(logs)]
                dead, kills = int(log.get('leader')[1:]), kills + 1
                running[dead].kill()
                say('killed', log.get('leader'), 'which led', log['group'])
            elif turn == 10 and dead:
                running[dead], dead = node(dead), None
        if second % a.every == 0:
            now, known = ticks(), groups()[0]
            roles = lambda n: ''.join(g['group'][0].upper() if g.get('leader') == f'n{n}' else g['group'][0] for g in known if holds(g, n))
            say(' | '.join(f'{100 - 100 * (i1 - i0) // (t1 - t0)}% {roles(n)}' for n, (t0, i0), (t1, i1) in zip(nodes, before, now)))
            before = now
finally:
    for each in started:
        each.kill()
        each.wait()
    for n in nodes:
        print(*(line for line in open(f'{a.home}/n{n}.log') if 'Handing' in line), sep='', end='')
    shutil.rmtree(a.home)
