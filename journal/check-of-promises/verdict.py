#!/usr/bin/env python3
"""verdict.py RUN_DIR: what each fault cost in one cluster, and whether every checker found it exact.

RUN_DIR holds a folder of logs for each node (n1, n2, ...) and each machine of clients (c1, ...). A * marks a missed limit.
"""
import collections, datetime, glob, json, os, re, statistics, sys

os.chdir(sys.argv[1])
zero = float(open('c1/zero').read())
FAULTS = ('kill', 'freeze', 'power-loss', 'fill', 'exited', 'outside', 'clock')


def lines(pattern):
    return [line for path in sorted(glob.glob(pattern)) for line in open(path, errors='replace') if line.endswith('\n')]


def seconds(text):
    return datetime.datetime.fromisoformat(text.rstrip('Z')[:23] + '+00:00').timestamp()


def result(path):
    return json.load(open(path)) if os.path.exists(path) and os.path.getsize(path) else None


record = [json.loads(line) for line in lines('c1/own.jsonl')]
statuses = [r for r in record if r['kind'] == 'status' and r['status']]
steps = sorted((float(at), node, step) for at, node, step in map(str.split, lines('n*/faults.log') + lines('c1/faults.log')))
exits = [(at, node) for at, node, step in steps if step == 'exited']
# Of a node that exits again and again, the first exit and the last start are shown.
steps = [(at, node, step) for at, node, step in steps
         if not any(n == node and (0 < at - t < 40 if step == 'exited' else step == 'start' and 0 < t - at < 38) for t, n in exits)]
acks = [r['at'] for r in record if r['kind'] == 'send' and r['how'] == 'new' and 'accepted' in r['verdicts'] and 'unknown' not in r['verdicts']]
last_try = max(r['at'] for r in record if r['kind'] == 'send' and r['how'] == 'new')
gaps = [(a, b - a) for a, b in zip(acks, acks[1:] + [last_try])]
finals = {}
for r in record:
    if r['kind'] == 'final' and r['due'] > zero:
        finals.setdefault(r['due'], r['at'] - r['due'])
broken = [r['at'] for r in statuses if r['status']['stuck']]
broken += [b['at'] for a, b in zip(statuses, statuses[1:]) if a['status']['stuck']]
# A job that the operator broke holds its windows until it is patched, whatever the fault.
excused = {due for due, late in finals.items() if any(due - 1 < at < due + late + 3 for at in broken)}
late = [(due, s) for due, s in finals.items() if due not in excused]
laps = [(seconds(m[1]), int(m[2].replace(',', '')), *(float(x[:-3]) / 1000 if x not in ('-', None) else None for x in m.groups()[2:]))
        for m in (re.match(r'(\S+Z) +([\d,]+) events/s, ack p99 (.*?),(?:.* read p99 (.*?),)?', line) for line in lines('c*/load.log')) if m]
waits = [(at - 0.5 - min(ack, 10), ack) for at, _, ack, _ in laps if ack]
terms, handed = {}, []
for m in (re.match(r'(\S+Z) .* - (?:(\S+) is led by (\S+) in term (\d+)|Handing (\S+) over)', line) for line in lines('n*/node.log')):
    if m and m[5]:
        handed.append((seconds(m[1]), m[5]))
    elif m:
        terms[m[2], int(m[4])] = min(terms.get((m[2], int(m[4])), 1e20), seconds(m[1]))
elections = sorted((at, group) for (group, _), at in terms.items() if at > zero and not any(g == group and -1 < at - t < 5 for t, g in handed))


def worst(samples, begin, end, limit):
    most = max((s for at, s in samples if begin <= at < end), default=0)
    return '%5.1f%s' % (most, '*' if most >= limit else ' ')


def until(start, node, good):
    """By `status`, or sooner by the node's own log, since a saturated cluster may give no status."""
    before = [r['status']['groups'] for r in statuses if r['at'] < start][-1]
    waiting = {g for g, v in before.items() if any(x.startswith(node + ':') for x in v[1:])}
    for m in (re.match(r'(\S+Z) .* - (\S+) is led by .* this replica is (?:voting, and )?(\w+)', line) for line in lines(node + '/node.log')):
        if m and seconds(m[1]) > start and m[3] in good and m[2] in waiting:
            waiting.remove(m[2])
            if not waiting:
                return min(seconds(m[1]) - start, until_status(start, node, good))
    return until_status(start, node, good)


def until_status(start, node, good):
    for r in statuses:
        states = {x.split(':')[1] for group in r['status']['groups'].values() for x in group[1:] if x.split(':')[0] == node}
        if r['at'] > start + 1.5 and not r['status']['degraded'] and states and states <= good:
            return r['at'] - start
    return float('inf')


def show_faults():
    print('second fault                        leading   HTTP gap  load p99  latest window  elections  restart: votes, current')
    faults = [(zero + 2.5, '', 'cold start'), (zero + 45, '', 'none')]
    for at, node, step in steps:
        at -= 3 * step.startswith('outside')  # Its time is the planned one, and may be a few seconds out.
        if step.startswith(FAULTS) and not (step[:5] == faults[-1][2][:5] and at - faults[-1][0] < 25):
            faults.append((at, node, step))
    for (at, node, step), (end, *_) in zip(faults, faults[1:] + [(1e20,)]):
        before = [r['status'] for r in statuses if r['at'] < at - 0.5]
        led = [g[0] if g[0] != 'p' else 'p' for g, v in before[-1]['groups'].items() if v[0] == node] if before else []
        starts = [(until(t, n, {'current', 'loading'}), until(t, n, {'current'})) for t, n, s in steps if s == 'start' and at <= t < end]
        extra = ''.join(' ' + s for t, _, s in steps if s in ('empty', 'old') and at <= t < end) + ' of all' * (len(starts) > 4)
        span = at - 2.5, end - 2.5
        print('%6.0f %-28s %-9s %s    %s    %s         %3d        %s' % (
            at - zero + 3 * step.startswith('outside'), ((node + ' ') * (len(starts) <= 4) + step.replace('outside:', '') + extra).strip(), ''.join(led), worst(gaps + [(at, t + s - at) for t, s in gaps if t < at], *span, 3), worst(waits, *span, 3),
            worst(late, *span, 5), sum(span[0] <= t < span[1] for t, _ in elections), '; '.join('%.0f%s, %.0f' % (v, '*' * (v > 30), c) for v, c in sorted(starts))))
    for name, samples, least in ('HTTP gaps', gaps, 1), ('Late windows', late, 2):
        runs = [(at, s) for (_, prior), (at, s) in zip([(0, 0)] + samples, samples) if s >= least and (samples is gaps or prior < s + 4)]
        print('%s of %d s or more, by second:' % (name, least), ', '.join('%.0f: %.1f' % (at - zero, s) for at, s in runs) or 'none')
    print('%d of %d windows waited for a broken job. %d handovers, %d other elections%s' % (
        len(excused), len(finals), sum(t > zero for t, _ in handed), len(elections), ''.join(' %s@%.0f' % (g, t - zero) for t, g in elections if len(elections) < 12)))


def show_load():
    print('By 2 minutes: events/s; ack p99 and read p99 of the median and the worst second, ms')
    spans = collections.defaultdict(list)
    for lap in laps:
        spans[int(lap[0] - zero) // 120].append(lap)
    for n, span in sorted(spans.items()):
        both = [[1000 * lap[i] for lap in span if lap[i]] or [0] for i in (2, 3)]
        if any(both[0]):
            print('%6d %9d ' % (n * 120, statistics.mean(lap[1] for lap in span) * len(glob.glob('c*'))), *('%6.0f %6.0f ' % (statistics.median(x), max(x)) for x in both))


def show_machines():
    print('Machines: s for a fixed loop, before and after; busy and steal, mean and worst 30 s; least free memory and disk, GiB; pauses')
    for node in sorted(glob.glob('n*')):
        rows = [[int(x) for x in line.split()[2:]] for line in lines(node + '/machine.log')]
        share = lambda a, b, fields: 100 * sum(b[i] - a[i] for i in fields) / max(1, sum(b[:8]) - sum(a[:8]))
        shares = ['%3.0f%% %3.0f%% ' % (share(rows[0], rows[-1], f), max((share(a, b, f) for a, b in zip(rows, rows[6:])), default=0)) for f in ((0, 1, 2, 5, 6, 7), (7,))]
        pauses = [int(m[1]) for m in (re.search(r'did not run for (\d+) ms', line) for line in lines(node + '/node.log')) if m]
        print('   ', node, ' '.join(line.split()[2] for line in lines(node + '/speed.log')).ljust(12), *shares, *('%4.1f' % (min(r[i] for r in rows) / 2**20) for i in (8, 9)), ' %d' % len(pauses))


def show_checkers():
    for path in sorted(glob.glob('c*/load.json')):
        r = result(path)
        print(path, json.dumps(dict(exact=r['exact'], **r['figures'], events_by_verdict=r['check']['events'], reads=r['check']['reads_checked'], problems=r['check']['problems'][:3])) if r and 'check' in r else r or 'NOT FINISHED')
    for path in glob.glob('c1/chaos.json') + ['c1/own.json']:
        print(path, json.dumps({k: v for k, v in result(path).items() if k != 'timings'})[:2500] if result(path) else 'NOT FINISHED')
    print('Exits of nodes:', dict(collections.Counter(node for _, node in exits)))
    print('Warnings in status:', sorted({re.sub(r'\d+', 'N', w)[:110] for r in statuses for w in r['status']['warnings']}))


for show in show_faults, show_load, show_machines, show_checkers:
    show()
