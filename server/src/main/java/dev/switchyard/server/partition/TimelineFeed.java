package dev.switchyard.server.partition;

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

    void update(Timeline newest, Runnable onTick) {
        delivery.execute(() -> {
            if (take(newest)) {
                onTick.run();
            }
        });
    }

    private synchronized boolean take(Timeline newest) {
        if (newest.timeS() <= timeline.timeS()) {
            return false;
        }
        timeline = newest;
        return true;
    }

    Timeline get() {
        return timeline;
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
