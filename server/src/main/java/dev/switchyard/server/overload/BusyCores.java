package dev.switchyard.server.overload;

import dev.switchyard.server.runtime.CpuMeter;
import dev.switchyard.server.runtime.Loop;
import java.util.function.BooleanSupplier;

/** How full this machine's cores have just been, for replies to tell senders. Any thread may ask. */
public final class BusyCores {
    /** The kernel counts in steps of 10 ms, so a shorter span would be mostly noise. */
    private static final long READ_EVERY_MS = 500;

    private final CpuMeter meter = new CpuMeter();
    private final BooleanSupplier stalls;
    private long readMs = Long.MIN_VALUE / 2;
    private int percent;

    /** @param stalls whether control finds that this node keeps stalling */
    public BusyCores(BooleanSupplier stalls) {
        this.stalls = stalls;
    }

    /**
     * It counts the time that a host has taken, and not that of threads which give way. A node that stalls says 100: among busy
     * nodes its delays do not stand out, and it would get the requests that they are spared.
     */
    public synchronized int percent() {
        long nowMs = Loop.nowMs();
        if (nowMs - readMs >= READ_EVERY_MS) {
            readMs = nowMs;
            percent = stalls.getAsBoolean()
                    ? 100
                    : (int) Math.round(100 * meter.get().urgent());
        }
        return percent;
    }
}
