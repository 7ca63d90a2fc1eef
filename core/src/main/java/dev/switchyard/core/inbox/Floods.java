package dev.switchyard.core.inbox;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * The buckets that an inbox does not store for a while, because a home has said that they are past a limit. Due events pass every
 * limit, so it binds only if the next ones go straight to their homes. No log's meaning depends on it.
 */
final class Floods {
    private static final long FIRST_PAUSE_MS = 5_000;
    private static final long LONGEST_PAUSE_MS = 60_000;

    /** A flood that shows again this soon after a pause has not ended. */
    private static final long SAME_FLOOD_MS = 10_000;

    private record Pause(long untilMs, long spanMs) {}

    private final Map<Integer, Pause> last = new HashMap<>();
    private final BitSet paused = new BitSet();
    private long firstEndMs = Long.MAX_VALUE;

    void pause(BitSet buckets, long nowMs) {
        buckets.stream().forEach(bucket -> {
            Pause before = last.get(bucket);
            if (before == null || nowMs >= before.untilMs) {
                long spanMs = before == null || nowMs > before.untilMs + SAME_FLOOD_MS
                        ? FIRST_PAUSE_MS
                        : Math.min(LONGEST_PAUSE_MS, 2 * before.spanMs);
                last.put(bucket, new Pause(nowMs + spanMs, spanMs));
                paused.set(bucket);
                firstEndMs = Math.min(firstEndMs, nowMs + spanMs);
            }
        });
    }

    BitSet pausedBuckets(long nowMs) {
        if (nowMs >= firstEndMs) {
            firstEndMs = Long.MAX_VALUE;
            last.forEach((bucket, pause) -> {
                paused.set(bucket, nowMs < pause.untilMs);
                firstEndMs = nowMs < pause.untilMs ? Math.min(firstEndMs, pause.untilMs) : firstEndMs;
            });
        }
        return paused;
    }
}
