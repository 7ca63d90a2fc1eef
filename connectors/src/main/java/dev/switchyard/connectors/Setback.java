package dev.switchyard.connectors;

import dev.switchyard.protocol.Verdict;
import java.util.Locale;

/**
 * An event that was refused, or got no verdict.
 *
 * @param index its place in its {@link Shipment}
 * @param mayHaveCounted for one that is too late, whether the cluster has forgotten identities with its time
 */
public record Setback(int index, Verdict verdict, String detail, boolean mayHaveCounted) {
    /** As the HTTP API spells it, such as {@code too_late}. */
    public String reason() {
        return verdict.name().toLowerCase(Locale.ROOT);
    }
}
