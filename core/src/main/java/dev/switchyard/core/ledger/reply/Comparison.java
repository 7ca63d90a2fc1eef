package dev.switchyard.core.ledger.reply;

import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Window;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Another version's totals for one window beside the owner's, both as of the same tick.
 *
 * @param version the version that ran in shadow
 * @param complete false if the shadow fell too far behind, and nothing was compared
 * @param rows how many rows either side has in the shadowed buckets; each member of a distinct meter is one. A large
 *     window in which nothing differs counts a row each time that it was committed.
 * @param forbidden how many rows differ by more than the window's guard allows
 * @param largest the differences, the forbidden and then the largest first, at most 100
 * @param largestShare the greatest difference of a count or sum, as a share of the larger side's magnitude (0 to 2).
 *     Under a tolerance it is a share of the base's, and 1 where that is zero.
 */
public record Comparison(
        Window window,
        long epoch,
        String version,
        boolean complete,
        long asOfS,
        int rows,
        int differing,
        int forbidden,
        double largestShare,
        List<Difference> largest) {
    private static final int KEPT_BYTES = 32 * 1024;
    private static final int KEPT_DETAIL_CODE_POINTS = 300;

    /**
     * As the ledger keeps it. Senders choose the names in the list, and it travels in log entries, snapshots and every
     * summary, so it is bounded in bytes. The first difference is always listed.
     */
    public Comparison brief() {
        List<Difference> kept = new ArrayList<>();
        int bytes = 0;
        for (int i = 0; i < largest.size() && bytes < KEPT_BYTES; i++) {
            kept.add(largest.get(i).brief());
            bytes += Json.encode(kept.get(i)).length();
        }
        return listing(kept);
    }

    public Comparison listing(int limit) {
        return listing(largest.subList(0, Math.min(limit, largest.size())));
    }

    /** Lists only one tenant's differences, or one meter's. Null means any. The counts stay those of the whole window. */
    public Comparison narrowedTo(@Nullable String tenant, @Nullable String meter) {
        return listing(largest.stream()
                .filter(row ->
                        (tenant == null || row.tenant.equals(tenant)) && (meter == null || row.meter.equals(meter)))
                .toList());
    }

    public Comparison listing(List<Difference> some) {
        return new Comparison(
                window, epoch, version, complete, asOfS, rows, differing, forbidden, largestShare, List.copyOf(some));
    }

    /**
     * Each side's sum is its aggregate's result: for a distinct member, 1 if it has that member.
     *
     * @param detail the row's aggregate, dimensions and member, and its events without a value if those differ; null
     *     if there is nothing to say
     * @param allowed whether the window's guard lets it differ so
     */
    public record Difference(
            String tenant,
            String meter,
            String owner,
            long ownerCount,
            BigDecimal ownerSum,
            long otherCount,
            BigDecimal otherSum,
            @Nullable String detail,
            boolean allowed) {
        private Difference brief() {
            if (detail == null || detail.codePointCount(0, detail.length()) <= KEPT_DETAIL_CODE_POINTS) {
                return this;
            }
            String cut = detail.substring(0, detail.offsetByCodePoints(0, KEPT_DETAIL_CODE_POINTS - 1)) + "…";
            return new Difference(tenant, meter, owner, ownerCount, ownerSum, otherCount, otherSum, cut, allowed);
        }
    }
}
