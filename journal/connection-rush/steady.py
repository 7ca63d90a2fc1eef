#!/usr/bin/env python3
"""steady.py CLUSTER_DIR SECONDS: 24 senders that are already connected each post 1,000 events twice a second."""
import collections, http.client, json, os, ssl, sys, threading, time

cluster, seconds = json.load(open(sys.argv[1] + '/cluster.json')), int(sys.argv[2])
BODY = json.dumps([dict(id='BATCH-%d' % n, source='steady', type='calls', subject='tenant-%d' % n, time='WHEN', data=dict(value=1)) for n in range(1000)])
tls = ssl.create_default_context(cafile=cluster['ca'])
counts, began = collections.Counter(), time.time()


def send(url):
    link = http.client.HTTPSConnection(url.split('//')[1], context=tls, timeout=6)
    while True:
        sent, pause = time.time(), 0
        try:
            link.request('POST', '/v1/events', BODY.replace('BATCH', os.urandom(8).hex()).replace('WHEN', time.strftime('%FT%TZ', time.gmtime())),
                         {'Authorization': 'Bearer ' + cluster['token'], 'Content-Type': 'application/json'})
            reply = link.getresponse()
            reply.read()
            status, pause = str(reply.status), int(reply.getheader('Retry-After', 0))
        except (OSError, http.client.HTTPException):
            status = 'no reply'
            link.close()
        counts[int(time.time() - began) // 3 * 3, status] += 1
        time.sleep(max(pause, sent + .5 - time.time()))


for process in cluster['processes'] * 8:
    threading.Thread(target=send, args=[process['url']], daemon=True).start()
time.sleep(seconds)
for at in range(0, seconds, 3):
    print('steady %3d s: %7d events/s' % (at, counts[at, '200'] * 1000 / 3), {status: n for (t, status), n in sorted(counts.copy().items()) if t == at})
