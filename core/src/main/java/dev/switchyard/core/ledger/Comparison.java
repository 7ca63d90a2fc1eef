package dev.switchyard.core.ledger;

import dev.switchyard.protocol.Window;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A shadow's totals for one smallest window beside the owner's, both as of the window's close.
 *
 * @param version the version that ran in shadow
 * @param complete false if the shadow fell too far behind, and nothing was compared
 * @param rows how many rows either side has in the shadowed buckets; each member of a distinct meter is one
 * @param largest the differences, largest first, at most 100
 * @param largestShare the greatest difference of a count or sum, as a share of the larger side's magnitude (0 to 2)
 */
public record Comparison(
        Window window,
        long epoch,
        String version,
        boolean complete,
        long asOfS,
        int rows,
        int differing,
        double largestShare,
        List<Difference> largest) {
    /**
     * Each side's sum is its aggregate's result: for a distinct member, 1 if it has that member.
     *
     * @param detail the row's aggregate, dimensions and member, and its events without a value if those differ; null
     *     if there is nothing to say
     */
    public record Difference(
            String tenant,
            String meter,
            String owner,
            long ownerCount,
            BigDecimal ownerSum,
            long otherCount,
            BigDecimal otherSum,
            @Nullable String detail) {}
}
