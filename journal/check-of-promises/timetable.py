#!/usr/bin/env python3
"""timetable.py found|go|revive|stop CLUSTER_DIR NAME STORE LOGS: runs one machine's node, and its part of CLUSTER_DIR/timetable.

`go` is second 0. `revive` follows a power loss, and does nothing on a machine that had none. CLUSTER_DIR/home is the build.
A node that exits by itself is started again, as systemd would. The machine's CPU, memory and disk are sampled every 5 s.
"""
import glob, json, os, shutil, signal, ssl, subprocess, sys, threading, time, urllib.request, uuid

verb, cluster, name, store, logs = sys.argv[1:6]
data, filler = f'{store}/{name}', f'{store}/filler'
url = open(cluster + '/urls').read().strip().split(',')[int(name[1:]) - 1]
tls = ssl.create_default_context(cafile=cluster + '/certs/ca.pem') if url.startswith('https') else None
wanted_up = threading.Event()


def load(key):
    return json.load(open(f'{cluster}/state-{key}'))


def save(key, value):
    with open(f'{cluster}/new-{key}', 'w') as file:
        json.dump(value, file)
    os.replace(f'{cluster}/new-{key}', f'{cluster}/state-{key}')


def now():
    """The wall time that this machine would have had with no step of its clock."""
    return time.monotonic() + offset


def note(text, at=None, file='faults.log'):
    with open(f'{logs}/{file}', 'a') as log:
        log.write('%.3f %s %s\n' % (at or now(), name, text))


def identity(pid):
    """With the start time, since pids are used again."""
    try:
        fields = open(f'/proc/{pid}/stat').read().rsplit(')', 1)[1].split()
        return [pid, fields[19]] if fields[0] != 'Z' else None
    except OSError:
        return None


def alive(key):
    return os.path.exists(f'{cluster}/state-{key}') and identity(load(key)[0]) == load(key)


def send(key, number):
    if alive(key):
        os.killpg(load(key)[0], number)


def launch(*options):
    confine = ['taskset', '-c', '0,1'] if open(cluster + '/kind').read().startswith('confined') else []
    command = [*confine, 'unshare', '-m', 'sh', '-c', 'mount --bind "$0" /proc/sys/kernel/random/boot_id; exec "$@"', cluster + '/boot',
               cluster + '/home/bin/switchyard', 'node', name, *options, '--charter', cluster + '/charter.json', '--data', data,
               '--bind', '0.0.0.0', *(['--certs', f'{cluster}/certs/{name}'] if tls else ['--no-tls'])]
    log = open(logs + '/node.log', 'a')
    env = dict(os.environ, SWITCHYARD_JAVA_OPTS=open(cluster + '/java-options').read().strip())
    save('node', identity(subprocess.Popen(command, stdout=log, stderr=log, env=env, start_new_session=True).pid))
    wanted_up.set()


def new_boot():
    for path in glob.glob('/dev/shm/switchyard*'):
        subprocess.run(['rm', '-rf', path])
    with open(cluster + '/boot', 'w') as file:
        file.write('%s\n' % uuid.uuid4())


def groups():
    request = urllib.request.Request(url + '/v1/status', headers={'Authorization': 'Bearer ' + open(cluster + '/token').read().strip()})
    try:
        return json.load(urllib.request.urlopen(request, timeout=1.5, context=tls))['groups']
    except (OSError, ValueError, KeyError):
        return []


def rebuilt(node):
    states = [r['health'] for group in groups() for r in group['replicas'] if r['node'] == node]
    return states and set(states) == {'current'}


def fill():
    subprocess.run(['fallocate', '-l', str(max(1, shutil.disk_usage(store).free - 2**20)), filler])
    subprocess.run(f'cat /dev/zero >> {filler}', shell=True, stderr=subprocess.DEVNULL)


def run(steps):
    began = now()
    for step in steps:
        if step.isdigit():
            time.sleep(max(0, began + int(step) - now()))
            continue
        if step.startswith('rebuilt='):
            while not rebuilt(step[8:]):
                time.sleep(1)
            began = now()
            continue
        note(step)
        if step == 'kill':
            wanted_up.clear()
        if step in ('kill', 'freeze', 'thaw'):
            send('node', dict(kill=signal.SIGKILL, freeze=signal.SIGSTOP, thaw=signal.SIGCONT)[step])
        if step in ('kill', 'empty', 'old'):
            time.sleep(0.5)
        if step in ('empty', 'old'):
            shutil.rmtree(data)
        if step in ('copy', 'old'):
            subprocess.run(['cp', '-a', *([data, cluster + '/old'] if step == 'copy' else [cluster + '/old', data])])
        if step.startswith('clock'):
            time.clock_settime(time.CLOCK_REALTIME, time.time() + int(step[5:]))
        {'start': launch, 'fill': fill, 'unfill': lambda: os.remove(filler)}.get(step, lambda: None)()


def follow(zero):
    t = (zero + 905 - 1) // 60 * 60 + 61
    for when, who, *steps in [line.split() for line in open(cluster + '/timetable') if line[0] != '#']:
        at = t + int(when[2:]) if when[0] == 'T' else zero + int(when)
        if at < now():
            continue
        time.sleep(max(0, at - 2 - now()))
        mine = name == 'n' + who if who.isdigit() else any(g['group'] == who and g.get('leader') == name for g in groups() or groups())
        if mine:
            time.sleep(max(0, at - now()))
            run(steps)


def watch():
    beats = os.open(cluster + '/state-beat', os.O_WRONLY | os.O_CREAT)
    for beat in range(10**9):
        os.pwrite(beats, b'%.3f' % now(), 0)
        if wanted_up.is_set() and not alive('node') and wanted_up.is_set():
            note('exited')
            run(['2', 'start'])
        if beat % 25 == 0:
            free = next(line.split()[1] for line in open('/proc/meminfo') if line.startswith('MemAvailable'))
            note('%s %s %d' % (' '.join(open('/proc/stat').readline().split()[1:9]), free, shutil.disk_usage(store).free // 1024), file='machine.log')
        time.sleep(0.2)


def speed():
    began = time.perf_counter()
    sum(i * i for i in range(5_000_000))
    note('%.3f' % (time.perf_counter() - began), file='speed.log')


os.makedirs(logs, exist_ok=True)
offset = time.time() - time.monotonic() if verb == 'found' else load('offset')
if verb == 'found':
    save('offset', offset)
    speed()
    new_boot()
    launch('--found')
elif verb == 'stop':
    send('timetable', signal.SIGKILL)
    send('node', signal.SIGKILL)
    time.sleep(1)
    speed()
elif not alive('timetable') and os.fork() == 0:
    os.setsid()
    save('timetable', identity(os.getpid()))
    if verb == 'go':
        save('zero', now())
        note('zero')
        wanted_up.set()
    else:
        note('power-loss', load('beat'))
        new_boot()
        time.sleep(max(0, load('beat') + int(sys.argv[6]) - now()))
        run(['start'])
    threading.Thread(target=follow, args=[load('zero')], daemon=True).start()
    watch()
