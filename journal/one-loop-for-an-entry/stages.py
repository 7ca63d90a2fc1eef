#!/usr/bin/env python3
"""Sorts the nodes' samples into stages, and prints each stage's share of them in percent.

Usage: stages.py FILE...   of async-profiler's collapsed stacks, with threads. Compilers are left out. The first match counts.
"""
import collections, re, sys

STAGES = [
    ("Sleeping and waking", r"EPoll\.wait|Unsafe\.(un)?park|EventFD"),
    ("Writing and syncing the log", r"raft/store/SegmentWriter"),
    ("Reads", r"^\[(http|reads|bulk-)|LedgerService\.ask|QuorumCheck|PeerService\.term"),
    ("Sockets between nodes", r"FrameWriter|^\[peers.*(doReadBytes|doWrite|readHeader|ioBuffer)"),
    ("Ledger and feed", r"^\[(ledger|sealer|merges|rocksdb|to v|from v)|LedgerMachine|core/feed/"),
    ("Snapshots and identity files", r"^\[(raft-worker|raft-scrubber|identities|syncer)"),
    ("Judging and making entries", r"Admission\.|RunHelpers|^\[identity"),
    ("Applying and answering", r"PartitionState\.apply"),
    ("Raft's logic", r"org/apache/ratis|switchyard/raft/"),
    ("HTTP, parsing and routing", r"^\[senders"),
    ("The rest", r""),
]
samples = collections.Counter()
for line in (line for path in sys.argv[1:] for line in open(path) if "CompileBroker" not in line):
    stack, count = line.rsplit(" ", 1)
    samples[next(name for name, pattern in STAGES if re.search(pattern, stack))] += int(count)
for name, _ in STAGES:
    print(f"{name}: {100 * samples[name] / sum(samples.values()):.1f}")
print("samples:", sum(samples.values()))
