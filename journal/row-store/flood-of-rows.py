#!/usr/bin/env python3
"""One tenant floods a dimension while a bystander's windows are timed: flood-of-rows.py DIR SECONDS

Start the cluster with `up --windows 10s,4m --dir DIR`. Deploy what `flood-of-rows.py meters` prints, and give it all buckets.
"""
import collections, datetime, json, multiprocessing, sys, threading, time, urllib.error, urllib.request, uuid

if sys.argv[1] == "meters":
    print(json.dumps([{"name": f"m{i}", "type": "page", "by": ["url"]} for i in range(8)]))
    sys.exit()
cluster = json.load(open(sys.argv[1] + "/cluster.json"))
start = (int(time.time()) // 10 + 1) * 10
end = start + int(sys.argv[2])


def call(path, events=None):
    request = urllib.request.Request(
        cluster["processes"][0]["url"] + path, events and json.dumps(events).encode(),
        {"Authorization": "Bearer " + cluster["token"], "Content-Type": "application/cloudevents-batch+json"})
    try:
        return json.load(urllib.request.urlopen(request))
    except urllib.error.HTTPError as refused:
        return json.load(refused)


def iso(seconds):
    return datetime.datetime.utcfromtimestamp(seconds).isoformat() + "Z"


def event(tenant, kind, data):
    return {"specversion": "1.0", "id": uuid.uuid4().hex, "source": "s", "subject": tenant, "type": kind,
            "time": iso(time.time()), "data": data}


def flood(_):
    verdicts = collections.Counter()
    for due in range(10 * start, 10 * end):
        time.sleep(max(0, due / 10 - time.time()))
        batch = [event("flooder", "page", {"value": 1, "url": uuid.uuid4().hex * 31}) for _ in range(375)]
        verdicts.update(result["status"] for result in call("/v1/events", batch).get("results", []))
    return verdicts


def bystander():
    while time.time() < end:
        call("/v1/events", [event("bystander", "calls", {"value": 1})])
        time.sleep(0.02)


with multiprocessing.Pool(4) as pool:
    sent = pool.map_async(flood, range(4))
    threading.Thread(target=bystander).start()
    for window in range(start, end, 10):
        while call(f"/v1/windows/10s/{iso(window)}?tenant=bystander&wait=5s").get("status") != "final":
            pass
        print(f"{time.time() - window - 12:.1f} s late", flush=True)
    print(sum(sent.get(), collections.Counter()))
