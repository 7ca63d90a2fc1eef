package dev.switchyard.raft.store;

import dev.switchyard.raft.Disk;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Notices a write that neither ends nor fails. It is told how much time passes, so that a pause of the process is not blamed on the disk. */
public final class WriteWatch {
    public static final int HUNG_AFTER_MS = 5_000;

    private final Map<Thread, Long> beganMs = new ConcurrentHashMap<>();
    private final AtomicLong nowMs = new AtomicLong();
    private volatile boolean hung;

    public void during(Disk.Step write) throws IOException {
        beganMs.put(Thread.currentThread(), nowMs.get());
        try {
            write.run();
        } finally {
            beganMs.remove(Thread.currentThread());
        }
    }

    public void tick(long passedMs) {
        long latestMs = nowMs.addAndGet(passedMs) - HUNG_AFTER_MS;
        hung = beganMs.values().stream().anyMatch(began -> began <= latestMs);
    }

    public boolean isHung() {
        return hung;
    }
}
