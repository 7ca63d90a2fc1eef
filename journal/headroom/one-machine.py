#!/usr/bin/env python3
"""one-machine.py BUILD 400k|shards FOLDER FIRST_CORE [TIMETABLE]: the small clusters' plan of faults on one machine, as root.

BUILD holds bin/switchyard. Nine nodes get a core, a network namespace and a disk of 8 GiB each, and the clients three more cores.
The nodes named in $IN_MEMORY get a tmpfs. FOLDER/logs is for ../check-of-promises/verdict.py. Each node's threads are sampled too.
"""
import glob, json, os, shutil, signal, ssl, struct, subprocess, sys, threading, time, urllib.request, uuid

if 'INSIDE' not in os.environ:  # The mounts, links and processes all end with these namespaces.
    os.execvpe('unshare', ['unshare', '--net', '--mount', '--pid', '--fork', '--kill-child', '--mount-proc', sys.executable, *sys.argv], dict(os.environ, INSIDE='1'))
here = os.path.dirname(os.path.abspath(__file__))
build, kind, folder, first_core = os.path.realpath(sys.argv[1]), sys.argv[2], os.path.abspath(sys.argv[3]), int(sys.argv[4])
timetable = [line.split() for line in open(sys.argv[5] if sys.argv[5:] else here + '/one-machine.timetable') if line[0] != '#']
cluster, logs = folder + '/cluster', folder + '/logs'
IPS = ['10.99.0.%d' % n for n in range(1, 10)]


def sh(command):
    return subprocess.run(command, shell=True, check=True, stdout=subprocess.PIPE, text=True).stdout


class Node:
    def __init__(self, n):
        self.name, self.ip, self.core, self.process = 'n%d' % n, IPS[n - 1], first_core + n - 1, None
        name = self.name
        self.disk, self.logs, self.knobs, self.boot = f'{folder}/{name}', f'{logs}/{name}', f'{cluster}/{name}.knobs', f'{cluster}/{name}.boot'
        self.data, self.shm = self.disk + '/data', self.disk + '.shm'
        sh(f'''set -e; mkdir -p {self.disk} {self.logs} {self.shm}; mount -t tmpfs none {self.shm}; ip netns add {name}
            ip link add {name} type veth peer name eth0 netns {name}; ip link set {name} master lan up
            ip -n {name} addr add {self.ip}/24 dev eth0; ip -n {name} link set eth0 up; ip -n {name} link set lo up''')
        sh(f'mount -t tmpfs -o size=8g none {self.disk}' if name in os.environ.get('IN_MEMORY', '').split() else
           f'truncate -s 8G {self.disk}.img && mkfs.ext4 -q -m0 {self.disk}.img && mount -o loop,discard {self.disk}.img {self.disk}')
        self.set(0, 0)
        self.reboot()

    def note(self, text, file='faults.log'):
        with open(f'{self.logs}/{file}', 'a') as log:
            log.write('%.3f %s %s\n' % (time.time(), self.name, text))

    def set(self, ahead_s, sync_us):
        os.pwrite(os.open(self.knobs, os.O_WRONLY | os.O_CREAT), struct.pack('qq', ahead_s, sync_us), 0)

    def reboot(self):
        sh(f'rm -rf {self.shm}/*; echo {uuid.uuid4()} > {self.boot}')

    def start(self, *options):
        log = open(self.logs + '/node.log', 'a')
        own = f'mount --bind {self.boot} /proc/sys/kernel/random/boot_id; mount --bind {self.shm} /dev/shm; LD_PRELOAD={cluster}/machine.so exec "$@"'
        self.process = subprocess.Popen(
            ['taskset', '-c', str(self.core), 'ip', 'netns', 'exec', self.name, 'sh', '-c', own, 'sh', build + '/bin/switchyard', 'node', self.name, *options,
             '--charter', cluster + '/charter.json', '--data', self.data, '--bind', '0.0.0.0', '--certs', f'{cluster}/certs/{self.name}'],
            stdout=log, stderr=log, start_new_session=True, env=dict(os.environ, MACHINE=self.knobs, SWITCHYARD_JAVA_OPTS='-XX:MaxRAM=4g'))

    def kill(self):
        process, self.process = self.process, None
        if process:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()

    def drop(self, incoming, outgoing):
        rules = ''.join('chain %s { type filter hook %s priority 0; %s drop; }; ' % (hook, hook, rule) for hook, rule in (('input', incoming), ('output', outgoing)) if rule)
        sh(f"ip netns exec {self.name} nft 'flush ruleset; table ip faults {{ {rules} }}'")

    def do(self, step):
        self.note(step)
        peers, some = '{ %s }' % ', '.join(ip for ip in IPS if ip != self.ip), 'oifname eth0 numgen random mod 100 < 15'
        match step:
            case 'start': self.start()
            case 'kill': self.kill()
            case 'power-loss' | 'outside:destroyed':
                self.drop('iifname eth0', 'oifname eth0')  # A dead machine closes no connection.
                self.kill()
                self.reboot()
            case 'freeze': os.killpg(self.process.pid, signal.SIGSTOP)
            case 'thaw': os.killpg(self.process.pid, signal.SIGCONT)
            case 'outside:cut': self.drop('ip saddr ' + peers, 'ip daddr ' + peers)
            case 'outside:one-way-cut': self.drop('', 'oifname eth0')
            case 'outside:lossy-link': self.drop('', some)
            case 'outside:slow-disk': self.set(0, 50_000)
            case 'clock+90': self.set(-90 if kind == 'shards' else 90, 0)
            case 'mend': self.drop('', ''), self.set(0, 0)
            case 'copy': sh(f'cp -a {self.data} {folder}/old')
            case 'empty': shutil.rmtree(self.data)
            case 'old': sh(f'rm -r {self.data} && mv {folder}/old {self.data}')
            case 'fill': sh(f'fallocate -l {shutil.disk_usage(self.disk).free - 2**20} {self.disk}/filler; cat /dev/zero >> {self.disk}/filler 2> /dev/null || true')
            case 'unfill': os.remove(self.disk + '/filler')

    def sample(self):
        if self.process and self.process.poll() is not None:
            self.note('exited')
            self.do('start')
        core = next(line.split()[1:9] for line in open('/proc/stat') if line.startswith('cpu%d ' % self.core))
        self.note('%s 0 %d' % (' '.join(core), shutil.disk_usage(self.disk).free // 1024), 'machine.log')
        threads = {}
        for task in glob.glob('/proc/[0-9]*') if self.process else []:
            try:
                if os.getpgid(int(task[6:])) == self.process.pid:
                    for thread in glob.glob(task + '/task/*'):
                        threads[thread[6:]] = [open(thread + '/comm').read().strip(), *(int(ns) // 10**6 for ns in open(thread + '/schedstat').read().split()[:2])]
            except (OSError, AttributeError):
                pass
        self.note(json.dumps(dict(pid=self.process and self.process.pid, ran_and_waited_ms=threads)), 'threads.log')


def groups():
    for ip in IPS:
        try:
            request = urllib.request.Request(f'https://{ip}:13000/v1/status', headers={'Authorization': 'Bearer ' + token})
            if found := json.load(urllib.request.urlopen(request, timeout=1.5, context=tls))['groups']:
                return found
        except (OSError, ValueError, KeyError):
            pass
    return []


def run(node, steps):
    began = time.time()
    for step in steps:
        if step.isdigit():
            time.sleep(max(0, began + int(step) - time.time()))
        elif step.startswith('rebuilt='):
            while {r['health'] for group in groups() for r in group['replicas'] if r['node'] == step[8:]} != {'current'}:
                if time.time() > began + 70:
                    return  # The next fault is due.
                time.sleep(1)
            began = time.time()
        else:
            node.do(step)


def follow(zero):
    for when, who, *steps in timetable:
        time.sleep(max(0, zero + int(when) - 2 - time.time()))
        names = nodes if who == 'all' else ['n' + who] if who.isdigit() else [g.get('leader') for g in groups() if g['group'] == who]
        time.sleep(max(0, zero + int(when) - time.time()))
        for name in filter(None, names):
            threading.Thread(target=run, args=[nodes[name], steps], daemon=True).start()


os.sched_setaffinity(0, range(first_core + 9, first_core + 12))
os.makedirs(cluster)
os.chdir(cluster)
sh(f'''set -e; for own in /run/netns /tmp/hsperfdata_root; do mkdir -p $own; mount -t tmpfs none $own; done
    ip link set lo up; ip link add lan up type bridge; ip addr add 10.99.0.100/24 dev lan
    gcc -O2 -shared -fPIC -o machine.so {here}/machine.c; ln -s {os.environ.get('CLIENTS', build)} home; echo {kind} > kind
    {build}/bin/switchyard init {' '.join('n%d=%s:13000' % (n + 1, ip) for n, ip in enumerate(IPS))} --partitions 18 --windows 5s,30s --lateness 90s \
        --retain-log 180s {'--ledger-shards 3' * (kind == 'shards')} --json | grep -o 'sy_[A-Za-z0-9_-]*' > token
    {build}/bin/switchyard certs --charter charter.json; echo {','.join('https://%s:13000' % ip for ip in IPS)} > urls''')
token, tls = open('token').read().strip(), ssl.create_default_context(cafile='certs/ca.pem')
nodes = {node.name: node for node in map(Node, range(1, 10))}
for node in nodes.values():
    node.start('--found')
while {r['health'] for group in groups() for r in group['replicas']} != {'current'}:
    sh(f'SWITCHYARD_TOKEN={token} {build}/bin/switchyard confirm-time $(date -u +%FT%TZ) --url $(cat urls) --ca certs/ca.pem 2>&1 || true')  # From 0.5 on.
    time.sleep(1)
clients = subprocess.Popen([here + '/../check-of-promises/drive', cluster, logs + '/c1'], start_new_session=True)
threading.Thread(target=follow, args=[time.time()], daemon=True).start()
while clients.poll() is None and not os.path.exists(folder + '/stop'):
    for node in nodes.values():
        node.sample()
    time.sleep(5)
sh(f'rm -rf {folder}/*.img {folder}/old')
