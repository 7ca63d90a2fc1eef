package dev.switchyard.connectors;

import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.Changes;
import dev.switchyard.client.api.ClusterApi;
import java.time.Duration;
import java.util.function.Consumer;

/** Reads the cluster's feed of changed windows. One that follows the feed waits out an outage of the cluster. */
public final class Feed {
    private static final int PAGE = 500;
    private static final Duration LONG_POLL = Duration.ofSeconds(10);
    private static final Duration RETRY = Duration.ofSeconds(1);

    private final ClusterApi api;
    private final boolean follow;
    private final Duration interval;
    private final Outage outage = new Outage("the cluster");

    /** @param interval the pause once caught up, in which a window's amendments merge into one change */
    public Feed(ClusterApi api, boolean follow, Duration interval) {
        this.api = api;
        this.follow = follow;
        this.interval = interval;
    }

    /**
     * Hands over each change after a cursor, in order, and again if the consumer meets an outage. Unless it follows,
     * it returns the last page, whose cursor is the one to go on from, once every change made before this call has been handed over.
     */
    public Changes read(String after, Consumer<Changes.Change> consumer) throws InterruptedException {
        String cursor = after;
        while (true) {
            try {
                Changes page = api.changes(cursor, PAGE, follow ? LONG_POLL : Duration.ZERO);
                for (Changes.Change change : page.changes()) {
                    consumer.accept(change);
                    cursor = change.cursor();
                }
                cursor = page.cursor();
                outage.end();
                if (page.changes().size() < PAGE) {
                    if (!follow) {
                        return page;
                    }
                    Thread.sleep(interval.toMillis());
                }
            } catch (ApiException e) {
                if (!follow || !e.isTransient()) {
                    throw e;
                }
                outage.note(e.getMessage());
                Thread.sleep(RETRY.toMillis());
            }
        }
    }
}
