package dev.switchyard.core.adjustment;

import dev.switchyard.core.backup.Era;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The spans that earlier clusters restated. A backup carries no build, and ids start again in each cluster, so these
 * name builds that no node has. Their backfills wait until an operator names another. Like {@link OlderRestaters},
 * they all have the number 0.
 */
public record InheritedRestaters(SortedStore store) {
    private static final String OF_EARLIER_CLUSTER = "+before-restore";

    public static boolean includes(Restaters.Span span) {
        return span.build().endsWith(OF_EARLIER_CLUSTER);
    }

    /** @param eras oldest first */
    public void takeFrom(List<Era> eras) {
        List<Restaters.Span> spans = eras.stream()
                .map(Era::corrections)
                .filter(Objects::nonNull)
                .flatMap(made -> Stream.concat(made.olderRestaters().stream(), made.restaters().stream()))
                .map(span -> new Restaters.Span(
                        0, span.fromS(), span.untilS(), span.version(), span.build() + OF_EARLIER_CLUSTER))
                .toList();
        if (!spans.equals(all())) {
            list().put(spans);
        }
    }

    /** Oldest first. */
    List<Restaters.Span> all() {
        return list().all();
    }

    private StoredList<Restaters.Span> list() {
        return new StoredList<>(store, AdjustmentKeys.INHERITED_RESTATERS, Restaters.Span.class);
    }
}
