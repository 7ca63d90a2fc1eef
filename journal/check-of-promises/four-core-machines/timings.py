#!/usr/bin/env python3
"""timings.py CLIENTS_LOG_DIR FAULTS_LOG...: one cluster's faults, ack gaps, late windows and restarts, in order of time."""
import collections, datetime, gzip, json, os, re, sys

folder = sys.argv[1]
path = folder + '/own.jsonl'
record = [json.loads(line) for line in (open(path) if os.path.exists(path) else gzip.open(path + '.gz')) if line.strip()[-1:] in ('}', b'}')]
statuses = [r for r in record if r['kind'] == 'status' and r['status']]
lines = []


def until_current(start, node):
    """Seconds until a status, the node's own if it was asked, shows all of its replicas current."""
    own = [r for r in statuses if re.findall(r"\d+", r["host"])[0] == node[1:]]
    for r in own or statuses:
        states = [x.split(':')[1] for group in r['status']['groups'].values() for x in group[1:] if x.split(':')[0] == node]
        if r['at'] > start + 1 and not r['status']['degraded'] and set(states) == {'current'}:
            return '%.1f s' % (r['at'] - start)
    return 'never'


for log in sys.argv[2:]:
    steps, shift = [line.split() for line in open(log)], 0
    for at, node, step, *_ in steps:
        at, text = float(at) - shift, node + ' ' + step
        shift += int(step[5:]) if step.startswith('clock') else 0
        before = [r['status'] for r in statuses if r['at'] < at]
        if step == 'start':
            text += ': current after ' + until_current(at, node)
        elif step in ('kill', 'freeze') and before:
            text += ', leading ' + (' '.join(g for g, v in before[-1]['groups'].items() if v[0] == node) or 'nothing')
        lines.append((at, text))
    cpu = [int(b) - int(a) for a, b in zip(steps[0][4:12], steps[-1][4:12])]
    print('%s: %.0f%% busy, %.1f%% steal' % (steps[0][1], 100 - 100 * (cpu[3] + cpu[4]) / max(1, sum(cpu)), 100 * cpu[7] / max(1, sum(cpu))))

acks = [r['at'] for r in record if r['kind'] == 'send' and r['how'] == 'new' and 'accepted' in r['verdicts'] and 'unknown' not in r['verdicts']]
lines += [(a, '    HTTP ack gap %.1f s' % (b - a)) for a, b in zip(acks, acks[1:]) if b - a >= 0.5]
seen = {}
for r in record:
    if r['kind'] == 'final':
        seen.setdefault(r['due'], r['at'] - r['due'])
lines += [(due, '    window %.1f s late' % late) for due, late in seen.items() if late >= 1 and seen.get(due - 5, 0) < late + 4]
print('median lateness %.2f s of %d windows' % (sorted(seen.values())[len(seen) // 2], len(seen)))
logs = 0
for r in statuses:
    if len(r['status']['groups']) - 2 > logs:
        logs = len(r['status']['groups']) - 2
        lines.append((r['at'], '%d logs, ramp %s' % (logs, r['status']['ramp'])))
if os.path.exists(folder + '/chaos.json') and os.path.getsize(folder + '/chaos.json'):
    for e in json.load(open(folder + '/chaos.json'))['timings']['ack_waits']['episodes']:
        lines.append((datetime.datetime.fromisoformat(e['from'][:23].rstrip('Z') + '+00:00').timestamp(), '    Java client waited %.1f s' % (e['ms'] / 1000)))
for at, text in sorted(lines):
    print(datetime.datetime.fromtimestamp(at, datetime.timezone.utc).strftime('%H:%M:%S.%f')[:10], text)
