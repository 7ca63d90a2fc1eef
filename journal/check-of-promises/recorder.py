#!/usr/bin/env python3
"""recorder.py CLUSTER_DIR SECONDS RECORD: sends, resends and backfills over HTTP, records every reply, then checks the record.

It shares no code with the project. CLUSTER_DIR holds `urls`, `token` and, with TLS, `certs/ca.pem`.
"""
import bisect, collections, datetime, http.client, json, os, random, ssl, sys, threading, time
from concurrent.futures import ThreadPoolExecutor

folder, seconds, record = sys.argv[1], int(sys.argv[2]), open(sys.argv[3], 'w', buffering=1)
hosts = [url.split('//')[1] for url in open(folder + '/urls').read().strip().split(',')]
headers = {'Authorization': 'Bearer ' + open(folder + '/token').read().strip(), 'Content-Type': 'application/json'}
tls = os.path.exists(folder + '/certs') and ssl.create_default_context(cafile=folder + '/certs/ca.pem')
# New events and watchers use three nodes, so that they add little to a large cluster's load. Resends and reads use all.
watched = sorted({hosts[0], hosts[len(hosts) // 2], hosts[-1]})
TENANTS = ['own-%d' % i for i in range(64)]
began = time.time()
ends = began + seconds
local, lock = threading.local(), threading.Lock()
events, verdicts, settled, problems = {}, collections.defaultdict(list), [], []
done = False
memory, REMEMBERED, CERTAIN = [(0, 0, 0)], 1, 2  # When a status was asked for, and the latest of each of its two times so far.


def note(kind, **fields):
    with lock:
        record.write(json.dumps(dict(kind=kind, at=round(time.time(), 3), **fields), separators=(',', ':')) + '\n')


def stamp(t):
    return datetime.datetime.fromtimestamp(int(t), datetime.timezone.utc).strftime('%Y-%m-%dT%H:%M:%SZ')


def call(host, path, body=None, timeout=3):
    links = local.__dict__.setdefault('links', {})
    try:
        link = links.get(host) or links.setdefault(host, http.client.HTTPSConnection(host, timeout=timeout, context=tls) if tls else http.client.HTTPConnection(host, timeout=timeout))
        link.request('POST' if body else 'GET', path, body and json.dumps(body), headers)
        return json.loads(link.getresponse().read())
    except (OSError, ValueError, http.client.HTTPException):
        links.pop(host).close()
        return {}


def send(host, ids, how):
    """One attempt. `how` is new, same, fresh (a new time and value) or backfill. Returns the ids without a verdict."""
    start = time.time()
    body = [dict(specversion='1.0', id=i, source='own', subject=events[i][0], type=events[i][1],
                 time=stamp(start if how == 'fresh' else events[i][2]), data={'value': 7}) for i in ids]
    results = call(host, '/v1/events' + '?backfill=true' * (how == 'backfill'), body).get('results') or [{'status': 'unknown'}] * len(ids)
    words = [r.get('reason', r['status']) + '?' * r.get('may_have_counted', False) for r in results]
    for i, word in zip(ids, words):
        verdicts[i].append((start, time.time(), how, word))
    note('send', host=host, start=round(start, 3), how=how, first=ids[0], verdicts=collections.Counter(words))
    return [i for i, word in zip(ids, words) if word == 'unknown']


def insist(ids, how):
    while ids and time.time() < ends + 120:
        ids = send(random.choice(hosts), ids, how)
        time.sleep(0.3 if ids else 0)


def make(name, meter, age):
    ids = ['%s-%d' % (name, n) for n in range(len(TENANTS))]
    events.update((i, (tenant, meter, int(time.time() - age))) for i, tenant in zip(ids, TENANTS))
    return ids


def sender(host):
    """Each batch touches every log, so the time between whole acks, through any node, is the worst log's gap."""
    n = 0
    while time.time() < ends:
        n += 1
        ids = make('%s-%d' % (host, n), 'live', random.choice([0, 0, 0, 20, LATENESS - 2]) if n % 2 else 0)
        left = send(host, ids, 'new')
        pool.submit(lambda ids=ids, left=left: (insist(left, 'same'), settled.append(ids)))
        time.sleep(0.1)


def counted(i):
    return any(v[3] in ('accepted', 'duplicate', 'adjusted') for v in verdicts[i])


def resender():
    """Resends counted events of any age, so also from before a split, a restart or a lost disk."""
    while time.time() < ends:
        time.sleep(0.1)
        if settled:
            insist([i for i in random.choice(settled) if counted(i)], random.choice(['same', 'fresh', 'backfill']))


def backfiller():
    n = 0
    while time.time() < ends:
        n += 1
        ids = make('old-%d' % n, 'old', LATENESS + 100)
        insist(ids, 'same')
        for twice in [pool.submit(insist, ids, 'backfill') for _ in range(2)]:
            twice.result()
        settled.append(ids)
        time.sleep(2)


def watch_status(host):
    last = None
    while not done:
        asked, s = time.time(), call(host, '/v1/status', timeout=1)
        if 'remembered_since' in s and not s.get('degraded'):
            since = [datetime.datetime.fromisoformat((s.get(k) or stamp(0))[:19] + '+00:00').timestamp() for k in ('remembered_since', 'certain_since')]
            with lock:
                memory.append(tuple(map(max, memory[-1], [asked] + since)))
        now = s.get('groups') and dict(
            caught_up=s['caught_up'], degraded=bool(s.get('degraded')), waiting=[w['node'] for w in s['waiting']],
            groups={str(g['group']): [g.get('leader')] + ['%s:%s' % (r['node'], 'loading' if r.get('loading') else r['health']) for r in g['replicas']] for g in s['groups']},
            ramp=s.get('ramp') and [s['ramp'][k] for k in ('candidate', 'phase', 'percent')], warnings=s['warnings'],
            stuck=sorted({x['version'] for x in s['stuck'] if not x['shadow']}),
            marks=[n['name'] + ':' + k for n in s['nodes'] for k in ('slow', 'disk_low', 'memory_low') if n.get(k)])
        if now != last:
            note('status', host=host, status=now)
        last = now
        time.sleep(0.5)


def watch_windows(host):
    start = int(began) // SMALL * SMALL
    while start < ends:
        if call(host, '/v1/windows/%ds/%s?tenant=own-0&wait=2s' % (SMALL, stamp(start))).get('status') == 'final':
            note('final', host=host, due=start + SMALL + GRACE)
            start += SMALL
        else:
            time.sleep(0.1)


def read(path, good):
    while time.time() < ends + 300:
        reply = call(random.choice(hosts), path)
        if good(reply):
            return reply
        time.sleep(0.5)
    problems.append('no good answer to ' + path)
    return {}


def forgotten(kind, t, asked):
    """Whether `status` admitted, by 3 s after a resend, that an identity of that time need not be known any more."""
    return asked > t + LATENESS - 2 and t < memory[min(bisect.bisect(memory, (asked + 3,)), len(memory) - 1)][kind] + 1


def check_verdicts():
    """Returns the events that count again, or may, because they were resent with a new time after they were forgotten."""
    again = []
    for i, tries in verdicts.items():
        tries, kept, logged = sorted(tries), [], min(tries)[0]
        for start, end, how, word in tries:
            if how == 'fresh' and word in ('accepted', 'unknown') and forgotten(REMEMBERED, logged, end):
                again.append((events[i][0], events[i][1], int(start), word == 'accepted'))
                logged = start if word == 'accepted' else logged
            elif word != 'too_late?' or not forgotten(CERTAIN, events[i][2], end):
                kept.append((start, end, how, word))
        firsts = [t for t in kept if t[3] in ('accepted', 'adjusted')]
        known = min((t[1] for t in kept if t[3] in ('accepted', 'adjusted', 'duplicate')), default=None)
        if len(firsts) > 1 or known and any(t[0] > known and t[3] not in ('duplicate', 'unknown') for t in kept):
            problems.append('counted, and then not a duplicate: %s %s' % (i, tries))
        if known and not firsts and not any(t[3] == 'unknown' for t in tries):
            problems.append('a duplicate of nothing: %s %s' % (i, tries))
        if all(t[3] == 'unknown' for t in tries):
            problems.append('never got a verdict: ' + i)
    return again


def in_doubt(i):
    return not counted(i) and {'unknown', 'too_late?'} <= {v[3] for v in verdicts[i]} and max(verdicts[i])[3] != 'too_late'


def check_totals(again):
    """An event that was only ever too_late must be in no total: that is the promise that too_late is certain."""
    unit = LARGE if SEALS else SMALL
    first, last = int(began - LATENESS - unit) // unit * unit, int(max(v[0] for tries in verdicts.values() for v in tries) + unit) // unit * unit
    settled_at = stamp(time.time() + 1)
    complete = lambda r: r.get('sealed') or not SEALS and 'windows' in r and all(w.get('sealed') or w.get('as_of', '') >= settled_at for w in r['windows'])
    read('/v1/adjustments/backlog', lambda r: r.get('logs_behind') == 0)
    for size in (SMALL, LARGE) if SEALS else (SMALL,):
        want, got = collections.Counter(), collections.Counter()
        want.update((e[0], e[1], stamp(e[2] // size * size)) for i, e in events.items() if counted(i))
        may = collections.Counter((e[0], e[1], stamp(e[2] // size * size)) for i, e in events.items() if in_doubt(i))
        for tenant, meter, t, certain in again:
            (want if certain else may)[tenant, meter if meter == 'live' else 'backfill in a total', stamp(t // size * size)] += 1

        def add_up(tenant):
            path = '/v1/tenants/%s/usage?window=%ds&from=%s&to=%s' % (tenant, size, stamp(first), stamp(last))
            for window in read(path, complete).get('windows', []):
                for row in window['totals']:
                    got[tenant, row['meter'] if row['meter'] == 'live' else 'backfill in a total', window['start']] += row['count']
            after = 0
            while (page := read('/v1/adjustments?tenant=%s&after=%d' % (tenant, after), lambda r: 'next' in r)) and page['next'] != after:
                after = page['next']
                for a in page['adjustments']:
                    if a['window'] == '%ds' % size:
                        got[tenant, a['meter'] if a['meter'] == 'old' else 'live event adjusted', a['start']] += a['count']

        with ThreadPoolExecutor(8) as readers:  # One at a time, a destroyed machine's timeouts would use up the time allowed.
            list(readers.map(add_up, TENANTS))
        problems.extend('%ds %s: want %d, got %d' % (size, k, want[k], got[k]) for k in want.keys() | got.keys() if not want[k] <= got[k] <= want[k] + may[k])


settings = read('/v1/status', lambda r: 'settings' in r)['settings']
SMALL, LARGE, LATENESS, GRACE = settings['windows_s'][0], settings['windows_s'][-1], settings['lateness_s'], settings['grace_s']
SEALS = LARGE + LATENESS < 200  # Else there is no time to wait for seals: final totals are checked, and nothing is backfilled.
pool = ThreadPoolExecutor(64)
for host in watched:
    for watch in (watch_status, watch_windows):
        threading.Thread(target=watch, args=[host], daemon=True).start()
threads = [threading.Thread(target=sender, args=[host]) for host in watched] + [threading.Thread(target=f) for f in [resender] + [backfiller] * SEALS]
[t.start() for t in threads]
[t.join() for t in threads]
pool.shutdown()
again = check_verdicts()
check_totals(again)
done = True
tally = collections.Counter(t[2] + ' ' + t[3] for tries in verdicts.values() for t in tries)
result = dict(events=len(events), verdicts=tally, in_doubt=sum(map(in_doubt, events)) + sum(not a[3] for a in again),
              remembered_s=round(time.time() - max(began, memory[-1][REMEMBERED])), problems=len(problems), examples=problems[:10])
note('result', **result, all=problems[:5000])
print(json.dumps(result))
