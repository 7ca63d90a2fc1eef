package dev.switchyard.connectors;

import dev.switchyard.client.api.Adjustments;
import dev.switchyard.client.api.ClusterApi;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the cluster's adjustments, in order. */
public final class AdjustmentPages {
    private static final int PAGE = 10_000;

    private AdjustmentPages() {}

    /** Hands over all that follow a position and were made before this call. A null tenant means all. */
    public static void read(ClusterApi api, long after, @Nullable String tenant, Consumer<Adjustments> consumer) {
        long position = after;
        while (true) {
            Adjustments page = api.adjustments(position, tenant, PAGE, Duration.ZERO);
            if (page.next() <= position) {
                return;
            }
            consumer.accept(page);
            position = page.next();
        }
    }
}
