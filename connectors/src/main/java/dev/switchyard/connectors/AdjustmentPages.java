package dev.switchyard.connectors;

import dev.switchyard.client.api.Adjustments;
import dev.switchyard.client.api.ClusterApi;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the cluster's adjustments, in order. */
public final class AdjustmentPages {

    private static final int PAGE = 10_000;

    /** Most backfills are adjustments within this time. */
    public static final Duration LEAST_PATIENCE = Duration.ofSeconds(10);

    private AdjustmentPages() {}

    /** Waits until every event that was backfilled before this call is in the adjustments.  Returns whether it is. */
    public static boolean awaitBackfills(ClusterApi api) {
        long deadlineNs = System.nanoTime() + LEAST_PATIENCE.toNanos();
        while (api.logsBehindWithBackfills(null) > 0) {
            if (System.nanoTime() - deadlineNs >= 0) {
                return false;
            }
        }
        return true;
    }

    /** Likewise, up to a position. */
    public static void read(
            ClusterApi api, long after, long through, @Nullable String tenant, Consumer<Adjustments> consumer) {
        String cursor = String.valueOf(after);
        for (long position = after; position < through; ) {
            Adjustments page = api.adjustments(cursor, tenant, PAGE, Duration.ZERO);
            if (page.next() <= position) {
                return;
            }
            consumer.accept(new Adjustments(
                    page.adjustments().stream()
                            .filter(each -> each.position() <= through)
                            .toList(),
                    Math.min(page.next(), through)));
            position = page.next();
            cursor = page.cursor();
        }
    }
}
