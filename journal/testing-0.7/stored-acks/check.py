"""Checks a record against the manual's promises about stored acks. It knows nothing of the code.

A record has:
  attempts     [identity, time, value, result]: one for each copy sent. Every copy has its own random value.
  listed       [identity, time, value, logged_at, status]: what the cluster says has counted, at the end
  reads        [size, start, as_of, sealed, version, rows]: every final window that a reader saw, during the run and after it
  adjustments  [size, start, tenant, meter, count, sum]
  scales       what each build of each job version multiplies by. Until it is recomputed, an unsealed window may mix a version's builds.
"""
import copy
from collections import defaultdict

COUNTS = ("stored", "accepted", "duplicate", "adjusted")


def faults(record):
    found, sent, listed = [], defaultdict(list), defaultdict(list)
    for identity, *rest in record["attempts"]:
        sent[tuple(identity)].append(rest)
    for identity, *rest in record["listed"]:
        listed[tuple(identity)].append(rest)

    for identity in sent.keys() | listed.keys():
        copies, counted = sent[identity], listed[identity]
        def fault(what): found.append((what, identity, copies, counted))
        if len(counted) > 1:
            fault("counted twice")
        if not counted:
            if any(result["status"] in COUNTS for _, _, result in copies):
                fault("lost")
            continue
        time, value, logged_at, status = counted[0]
        if not any((t, v) == (time, value) and r["status"] not in ("refused", "duplicate") for t, v, r in copies):
            fault("a refused or unsent copy counted")
        for t, v, result in copies:
            if result["status"] == "stored" and logged_at > result["logged_by"]:
                fault("logged after logged_by")
            if result["status"] in ("accepted", "adjusted") and (t, v, result["status"]) != (time, value, status):
                fault("an accepted copy lost to another")
        if len(copies) == 1 and copies[0][2].get("reason") == "too_late":
            fault("too late, yet counted")

    by_window, owed = defaultdict(list), defaultdict(lambda: [0, 0])
    for (tenant, meter, _), time, value, logged_at, status in record["listed"]:
        for size in record["sizes"]:
            start = int(time // size * size)
            if status == "accepted":
                by_window[size, start].append((tenant, meter, value, logged_at))
            else:
                owed[size, start, tenant, meter][0] += 1
                owed[size, start, tenant, meter][1] += value
    versions = {}
    for size, start, as_of, sealed, version, rows in record["reads"]:
        if versions.setdefault((size, start, version), rows) != rows:
            found.append(("one version, two answers", size, start, version))
        want = defaultdict(lambda: [0, 0])
        for tenant, meter, value, logged_at in by_window[size, start]:
            if sealed or logged_at < as_of:
                want[tenant, meter][0] += 1
                want[tenant, meter][1] += value
        got = {(t, m): (count, total, owner) for t, m, owner, count, total in rows}
        for key in want.keys() | got.keys():
            count, total, owner = got.get(key, (0, 0, "v1"))
            sums = [want[key][1] * scale for scale in record["scales"][owner][-1 if sealed else 0:]]
            if count != want[key][0] or not min(sums) <= total <= max(sums):
                found.append(("a window is not what was logged before its as_of", size, start, as_of, sealed, key, want[key], got.get(key)))
                break
    for size, start, tenant, meter, count, total in record["adjustments"]:
        owed[size, start, tenant, meter][0] -= count
        owed[size, start, tenant, meter][1] -= total
    found += [("adjustments differ", key, left) for key, left in owed.items() if left[0] or left[1] and len(record["scales"]) == 1]
    return found


def uncaught_lies(record):
    """Plants one lie at a time in a true record. Returns those that the checker misses."""
    at = {tuple(row[0]): i for i, row in enumerate(record["listed"])}
    a = next(i for i, each in enumerate(record["attempts"]) if each[3]["status"] == "stored")
    l = at[tuple(record["attempts"][a][0])]
    r = next(i for i, read in enumerate(record["reads"]) if read[5] and not read[3])
    def refuse(x):
        for each in x["attempts"]:
            if each[0] == x["attempts"][a][0]: each[3] = {"status": "refused"}
    def add(row, place, amount): row[place] += amount
    lies = [
        ("lost", lambda x: x["listed"].pop(l)),
        ("counted twice", lambda x: x["listed"].append(x["listed"][l])),
        ("logged after logged_by", lambda x: add(x["attempts"][a][3], "logged_by", x["listed"][l][3] - 1 - x["attempts"][a][3]["logged_by"])),
        ("a refused or unsent copy counted", refuse),
        ("a refused or unsent copy counted", lambda x: add(x["listed"][l], 2, 1)),
        ("a window is not", lambda x: add(x["reads"][r][5][0], 3, -1)),
        ("a window is not", lambda x: add(x["reads"][r][5][0], 4, 1)),
        ("a window is not", lambda x: add(x["reads"][r], 2, -3600)),
        ("adjustments differ", lambda x: x["adjustments"].append([2, 0, "t", "m", 1, 1])),
    ]
    missed = []
    for name, plant in lies:
        false = copy.deepcopy(record)
        plant(false)
        if not any(fault[0].startswith(name) for fault in faults(false)):
            missed.append(name)
    return missed
