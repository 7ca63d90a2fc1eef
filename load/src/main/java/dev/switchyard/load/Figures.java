package dev.switchyard.load;

import org.jspecify.annotations.Nullable;

/**
 * What clients saw over a span of time. Latencies are in milliseconds, and null without a sample.
 *
 * @param events new events that were accepted
 * @param ack from when a batch was due to be sent until its last verdict, weighted by events
 * @param sendDelay the part of that before the batch was sent: the generator was late, or had no free connection
 * @param ackGapMs the longest time in which no batch was answered
 * @param timeToFinal from real time {@code end + grace} until a reader had {@code final}, for every window size
 * @param tenantRead a read of one tenant's rows in a window
 * @param fullRead a read of all rows of a window, parsing included
 */
public record Figures(
        double seconds,
        long events,
        long eventsPerS,
        @Nullable Latency ack,
        @Nullable Latency sendDelay,
        long ackGapMs,
        @Nullable Latency timeToFinal,
        @Nullable Latency tenantRead,
        @Nullable Latency fullRead) {
    public record Latency(long samples, double p50Ms, double p99Ms, double p999Ms, double maxMs) {}
}
