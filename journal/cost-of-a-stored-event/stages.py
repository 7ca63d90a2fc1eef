#!/usr/bin/env python3
"""Sorts the stacks that run.py has left into stages, and prints a table of ns an event. The first match counts.

Usage: stages.py NAME...
"""
import collections, glob, re, sys

STAGES = [
    ("Reads", r"^\[(http|reads|bulk-)|LedgerService\.ask|QuorumCheck|PeerService\.term"),
    ("Ledger and feed", r"^\[(ledger|sealer|merges|rocksdb|to v|from v)|LedgerMachine|core/feed/"),
    ("Identity files, indexes and snapshots", r"^\[(raft-worker|raft-scrubber|identities|syncer)"),
    ("Looking identities up", r"storage/identity/(Finder|Screening|FileSearch)|heldThroughS"),
    ("Scanning JSON", r"EventBody\.decode|SmallGzip"),
    ("Rows to the inbox's columns", r"InboxLeader\.store(?!.*InboxLeader\.append)|PieceTable\.ended"),
    ("Sorting by home, and packing", r"Contents\.|Runs\.sort|RunSorter|InboxEntry\.encode|routing/(Split|Intake)|Packing\.pack"),
    ("The home opens and hashes", r"ScannedRun\.scan"),
    ("The home judges and writes its block", r"Admission\.|Fingerprints\.toBytes"),
    ("Applying", r"PartitionState\.apply"),
    ("Writing and syncing the inbox", r"^\[raft-log-inbox"),
    ("Writing and syncing the log", r"^\[raft-log-"),
    ("Sleeping and waking", r"EPoll\.wait|Unsafe\.(un)?park|EventFD"),
    ("Sockets between nodes", r"FrameWriter|^\[peers.*(doReadBytes|doWrite|readHeader|ioBuffer|copyMemory)"),
    ("HTTP", r"^\[senders.*(doReadBytes|doWrite|ReplyWriter|VerdictWriter|HttpConnection\.channelRead(?!.*(Gateway|EventRouter)))"),
    ("Raft's logic", r"org/apache/ratis|switchyard/raft/"),
    ("The rest", r""),
]
columns = []
for name in sys.argv[1:]:
    events, ns = float(open(name + ".ns").read()), collections.Counter()
    for line in (line for path in glob.glob(name + ".*.txt") for line in open(path) if "Compil" not in line[:40]):
        stack, count = line.rsplit(" ", 1)
        ns[next(stage for stage, pattern in STAGES if re.search(pattern, stack))] += int(count) * 2e6 / events
    columns.append(ns)
for stage, _ in STAGES:
    print("|", stage, "|", " | ".join(f"{ns[stage]:,.0f}" for ns in columns), "|")
print("| **All** |", " | ".join(f"**{sum(ns.values()):,.0f}**" for ns in columns), "|")
