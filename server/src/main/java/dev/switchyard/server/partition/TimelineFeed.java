package dev.switchyard.server.partition;

import dev.switchyard.core.timeline.Hold;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.server.runtime.Loop;
import java.time.Clock;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Control's timeline as this node's partitions see it, and a guess at real time for when it lags. */
final class TimelineFeed {
    /** For fault tests: {@code NODE:MILLISECONDS,...} makes those nodes' partitions get every control record late. */
    private static final String SLOW_FEED = System.getProperty("switchyard.slowFeed", "");

    private final Clock wall;
    private final Supplier<OptionalLong> latestRealTimeMs;
    private final Executor delivery;
    private volatile Timeline timeline = Timeline.EMPTY;
    private volatile Hold hold = Hold.NONE;

    TimelineFeed(String node, Clock wall, Supplier<OptionalLong> latestRealTimeMs) {
        this.latestRealTimeMs = latestRealTimeMs;
        this.wall = wall;
        delivery = Arrays.stream(SLOW_FEED.split(",", -1))
                .filter(slow -> slow.startsWith(node + ":"))
                .map(slow -> CompletableFuture.delayedExecutor(
                        Long.parseLong(slow.substring(node.length() + 1)), TimeUnit.MILLISECONDS, Runnable::run))
                .findAny()
                .orElse(Runnable::run);
    }

    /** @param held no older than the timeline */
    void update(Timeline newest, Hold held, Runnable onTick) {
        delivery.execute(() -> {
            if (take(newest, held)) {
                onTick.run();
            }
        });
    }

    private synchronized boolean take(Timeline newest, Hold held) {
        boolean raised = held.revision() > hold.revision();
        hold = hold.newest(held);
        if (newest.timeS() <= timeline.timeS()) {
            return raised;
        }
        timeline = newest;
        return true;
    }

    Timeline get() {
        return timeline;
    }

    /** Without the ticks for which inboxes have yet to deliver to that log. */
    Timeline allowedFor(int log) {
        Timeline all = timeline; // First, so that the hold is no older.
        return hold.allowed(all, log);
    }

    /** The monotonic time at which the wall clock was 0, which puts all nodes on one beat. */
    long wallZeroMs() {
        return Loop.nowMs() - wall.millis();
    }

    /** If this node cannot tell, it may be any time at all. */
    long guessRealTimeMs() {
        return latestRealTimeMs.get().orElse(Long.MAX_VALUE);
    }
}
