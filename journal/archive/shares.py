#!/usr/bin/env python3
"""shares.py ARCHIVE: the share of an archive's bytes that a list reads, over all slices of all logs. Tenants fall evenly into those."""
import collections, glob, os, struct, sys

read, total, count = collections.Counter(), 0, 0
for path in glob.glob(sys.argv[1] + "/logs/*/*/*/*"):
    head = open(path, "rb").read(2048)
    sections, at = (head[9], 10) if head[9] < 128 else (head[9] - 128 + 128 * head[10], 11)
    sizes = [word >> 32 for word in struct.unpack_from(f"<{sections}Q", head, at)]
    total, count = total + os.path.getsize(path), count + 1
    for part in range(128):
        read[path.split("/")[-4], part] += len(head) + sizes[0] + sizes[2 + part * (sections - 2) // 128]
shares = sorted(100 * size / total for size in read.values())
print(f"{count} segments, {total} bytes; median {shares[len(shares) // 2]:.2f}%, p99 {shares[len(shares) * 99 // 100]:.2f}%, most {shares[-1]:.2f}%;",
      f"{sum(share * 80 / 60 > 2 for share in shares)} of {len(shares)} slices are over 2% for an hour")
