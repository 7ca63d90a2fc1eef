#!/usr/bin/env python3
"""senders.py CLUSTER_DIR CONNECTIONS SECONDS [OPEN_OVER_S]: each posts 1,000 events again and again, obeys Retry-After, and connects anew after 6 s.

They do far less for a request than `load` does, and check no totals, so that only the nodes can be what is slow.
"""
import asyncio.sslproto, collections, json, multiprocessing, os, re, ssl, sys, time

cluster = json.load(open(sys.argv[1] + '/cluster.json'))
ports = [int(node['url'].rsplit(':', 1)[1]) for node in cluster['processes']]
connections, seconds, PROCESSES = int(sys.argv[2]), int(sys.argv[3]), 8
open_over_s = int(sys.argv[4]) if sys.argv[4:] else 0
BODY = json.dumps([dict(specversion='1.0', id='BATCH-%d' % n, source='rush', type='calls', subject='tenant-%d' % (n * 7), time='WHEN',
                        data=dict(value=1, region='eu-west-1', path='/' + 'x' * 60)) for n in range(1000)]).encode()
tls = ssl.create_default_context(cafile=cluster['ca'])
asyncio.sslproto.SSLProtocol.max_size = 16384
began = time.time()


async def post(link, port, batch):
    if not link:
        link += await asyncio.open_connection('127.0.0.1', port, ssl=tls)
    reader, writer = link
    body = BODY.replace(b'BATCH', batch[0].encode()).replace(b'WHEN', batch[1].encode())
    writer.write(b'POST /v1/events HTTP/1.1\r\nHost: rush\r\nAuthorization: Bearer %s\r\nContent-Type: application/cloudevents-batch+json\r\n'
                 b'Content-Length: %d\r\n\r\n%s' % (cluster['token'].encode(), len(body), body))
    head = (await reader.readuntil(b'\r\n\r\n')).lower()
    await reader.readexactly(int(re.search(rb'content-length: (\d+)', head)[1]))
    return head[9:12].decode(), int((re.search(rb'retry-after: (\d+)', head) or [0, 0])[1])


async def send(node, counts):
    link, batch = [], None
    await asyncio.sleep(open_over_s * node * PROCESSES / connections)
    while True:
        batch = batch or (os.urandom(8).hex(), time.strftime('%FT%TZ', time.gmtime()))
        try:
            status, pause = await asyncio.wait_for(post(link, ports[node % len(ports)], batch), 6)
        except (OSError, EOFError, asyncio.TimeoutError):
            status, pause, node = 'no reply' if link else 'no handshake', 0.1, node + 1
            link and link[1].transport.abort()
            link = []
        counts[int(time.time() - began) // 3 * 3, status] += 1
        batch = None if status in ('200', '422') else batch
        await asyncio.sleep(pause)


async def share():
    counts, senders = collections.Counter(), []
    for n in range(connections // PROCESSES):
        senders.append(asyncio.create_task(send(n, counts)))
    await asyncio.sleep(seconds)
    return counts


def run(_):
    os.setsid()
    return asyncio.new_event_loop().run_until_complete(share()), time.process_time()


results = multiprocessing.Pool(PROCESSES).map(run, range(PROCESSES), 1)
counts = sum((each for each, _ in results), collections.Counter())
for at in range(0, seconds, 3):
    print('%3d s: %7d events/s' % (at, counts[at, '200'] * 1000 / 3), {status: n for (t, status), n in sorted(counts.items()) if t == at})
print('%d events/s in all; senders were %.0f%% busy' % (
    sum(n for (_, status), n in counts.items() if status == '200') * 1000 / seconds, 100 * max(cpu for _, cpu in results) / seconds))
