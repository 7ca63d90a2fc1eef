"""How other work on a disk delays a log's syncs. Run it in a folder on that disk. It leaves an empty folder."""

import mmap
import os
import tempfile
import threading
import time

os.chdir(tempfile.mkdtemp(dir="."))
MIB = 1 << 20
block = mmap.mmap(-1, MIB)
block.write(os.urandom(MIB))
work, syncs, spent = "none", {}, {}


def log():
    file = os.open("log", os.O_CREAT | os.O_WRONLY | os.O_DIRECT)
    os.unlink("log")
    while True:
        during, began = work, time.monotonic()
        os.write(file, memoryview(block)[: 128 << 10])
        os.fdatasync(file)
        syncs.setdefault(during, []).append(1000 * (time.monotonic() - began))
        time.sleep(0.002)


def write(name, step_mib, flags=0):
    file = os.open(name, os.O_CREAT | os.O_WRONLY | flags)
    for mib in range(1, 65):
        os.write(file, block)
        if mib % step_mib == 0:
            os.fdatasync(file)
    os.close(file)


ways = {
    "none": lambda: time.sleep(0.1),
    "64 MiB, one sync": lambda: write("a", 64),
    "a sync each MiB": lambda: write("b", 1),
    "direct": lambda: write("c", 64, os.O_DIRECT),
    "deleting those": lambda: [os.unlink(name) for name in "abc"],
}
threading.Thread(target=log, daemon=True).start()
for _ in range(15):
    for work, way in ways.items():
        began = time.thread_time()
        way()
        spent[work] = spent.get(work, 0) + time.thread_time() - began
        time.sleep(0.03)
for work in ways:
    ms = sorted(syncs[work])
    late = sum(max(0, each - 5) for each in ms)
    print(f"{work}: median {ms[len(ms) // 2]:.1f}, 8th longest {ms[-8]:.1f}, past 5 ms {late:.0f}, CPU {spent[work]:.2f} s")
