package dev.switchyard.server.overload;

import dev.switchyard.routing.Answers;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** The {@link Pressure} on this node and on the leaders that it sends to. One tenant's flood saturates only its own log's. */
public final class PressureGauge {
    /** The kernel counts CPU time in steps of 10 ms. */
    static final long READ_EVERY_MS = 250;
    /** Of hundreds of leaders, some are always strained. It takes those of one event in so many. */
    private static final int ONE_IN = 4;

    private final BooleanSupplier coresAreShort;
    private final BooleanSupplier runsHaveQueued;
    private final BooleanSupplier workersLag;
    private final LongSupplier clockMs;
    private Pressure own = Pressure.NONE;
    private boolean leadersAreStrained;
    private long readMs;
    private long events;
    private long eventsOfTheStrained;

    /** @param runsHaveQueued whether events have waited for a log's one thread since it was last asked */
    public PressureGauge(
            BooleanSupplier coresAreShort,
            BooleanSupplier runsHaveQueued,
            BooleanSupplier workersLag,
            LongSupplier clockMs) {
        this.coresAreShort = coresAreShort;
        this.runsHaveQueued = runsHaveQueued;
        this.workersLag = workersLag;
        this.clockMs = clockMs;
    }

    public synchronized Pressure pressure() {
        return !isStrained() && leadersAreStrained ? Pressure.CPU : own;
    }

    /** What this node tells those that send to it. It passes on nothing that it has heard. */
    public synchronized boolean isStrained() {
        long nowMs = clockMs.getAsLong();
        if (nowMs - readMs >= READ_EVERY_MS) {
            readMs = nowMs;
            read();
        }
        return own != Pressure.NONE;
    }

    public synchronized void heard(Answers answers) {
        int judged = answers.verdicts().stream()
                .flatMap(Optional::stream)
                .mapToInt(run -> run.codes().length)
                .sum();
        events += judged;
        eventsOfTheStrained += answers.strained() ? judged : 0;
    }

    private void read() {
        own = runsHaveQueued.getAsBoolean() ? Pressure.CPU : Pressure.NONE;
        if (coresAreShort.getAsBoolean()) {
            own = workersLag.getAsBoolean() ? Pressure.WORKERS : Pressure.CPU;
        }
        leadersAreStrained = ONE_IN * eventsOfTheStrained > events;
        events = 0;
        eventsOfTheStrained = 0;
    }
}
