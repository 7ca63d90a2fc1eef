#!/usr/bin/env python3
"""What one direct write and sync of a log file costs, by how the file was made. Usage: syncs.py FOLDER"""
import mmap, os, resource, sys, time

FILE = 32 << 20
data = memoryview(mmap.mmap(-1, FILE))
for size in (4 << 10, 80 << 10):
    for way in ("appended", "sized", "allocated", "written", "written, O_DSYNC") * 2:
        paths = [f"{sys.argv[1]}/log{n}" for n in range(3)]
        files = [os.open(p, os.O_CREAT | os.O_WRONLY | os.O_DIRECT | os.O_DSYNC * ("DSYNC" in way)) for p in paths]
        for file in files:
            if way == "sized":
                os.ftruncate(file, FILE)
            elif way == "allocated":
                os.posix_fallocate(file, 0, FILE)
            elif way != "appended":
                os.pwrite(file, data[: 300 * size], 0)
            os.fsync(file)
        before, cpu, wall = resource.getrusage(0), time.thread_time(), time.time()
        for entry in range(300):
            for file in files:
                os.pwrite(file, data[:size], entry * size)
                if "DSYNC" not in way:
                    os.fdatasync(file)
        print(f"{size >> 10} KiB, {way}: {(time.thread_time() - cpu) / 900e-6:.0f} µs of CPU,",
              f"{(time.time() - wall) / 900e-6:.0f} in all, {(resource.getrusage(0).ru_nvcsw - before.ru_nvcsw) / 900:.1f} waits")
        for file, path in zip(files, paths):
            os.close(file)
            os.unlink(path)
