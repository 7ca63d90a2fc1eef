package dev.switchyard.server.http;

import dev.switchyard.server.runtime.MemoryBudget;
import java.time.Duration;

/**
 * What a node's HTTP port puts up with.
 *
 * @param idle how long a connection may go without a complete request head
 * @param stall how long a body or a reply may make no progress
 * @param ingestBytes the bodies of {@code POST /v1/events} that are arriving or unanswered
 */
public record HttpLimits(Duration idle, Duration stall, int connections, long ingestBytes) {
    private static final long MIB = 1024 * 1024;

    /** As {@link #ingestBytes}, within half of what the heap has for requests. Two of the largest always fit that. */
    public long bodyRoom(MemoryBudget memory) {
        return Math.min(
                ingestBytes, Math.max(memory.account(MemoryBudget.Use.REQUESTS).limitBytes() / 2, 32 * MIB));
    }

    public static HttpLimits defaults() {
        long ingest =
                Math.max(32 * MIB, Math.min(256 * MIB, Runtime.getRuntime().maxMemory() / 8));
        // Longer than the idle time of common load balancers (60 s), so that they close first.
        return new HttpLimits(Duration.ofSeconds(120), Duration.ofSeconds(30), 20_000, ingest);
    }
}
