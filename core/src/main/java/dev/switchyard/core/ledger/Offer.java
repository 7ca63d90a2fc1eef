package dev.switchyard.core.ledger;

import dev.switchyard.core.adjustment.AdjustmentSlice;
import dev.switchyard.core.backup.RestoreSlice;
import dev.switchyard.core.revision.Revise;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.protocol.Json;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a request adds to the ledger's log before it is answered. */
public record Offer(
        List<Commit> commits,
        List<ShardReport> reports,
        List<AdjustmentSlice> adjustments,
        List<Revise> revisions,
        @Nullable RestoreSlice slice) {
    /** For a read that must see every tick and epoch that the leader knows. */
    public static final Offer NOTHING = of(List.of());

    public static Offer of(List<Commit> commits) {
        return new Offer(commits, List.of(), List.of(), List.of(), null);
    }

    public static Offer of(ShardReport report) {
        return new Offer(List.of(), List.of(report), List.of(), List.of(), null);
    }

    public static Offer of(RestoreSlice slice) {
        return new Offer(List.of(), List.of(), List.of(), List.of(), slice);
    }

    public static Offer of(AdjustmentSlice adjustments) {
        return new Offer(List.of(), List.of(), List.of(adjustments), List.of(), null);
    }

    public static Offer of(Revise step) {
        return new Offer(List.of(), List.of(), List.of(), List.of(step), null);
    }

    /** At most one of them may have a slice. */
    static Offer join(List<Offer> offers) {
        return new Offer(
                offers.stream().flatMap(offer -> offer.commits.stream()).toList(),
                offers.stream().flatMap(offer -> offer.reports.stream()).toList(),
                offers.stream().flatMap(offer -> offer.adjustments.stream()).toList(),
                offers.stream().flatMap(offer -> offer.revisions.stream()).toList(),
                offers.stream()
                        .map(Offer::slice)
                        .filter(Objects::nonNull)
                        .findAny()
                        .orElse(null));
    }

    /** The tick that must be in the log before it. */
    long neededS() {
        return LongStream.concat(
                        commits.stream().mapToLong(Commit::toS),
                        reports.stream().mapToLong(ShardReport::timeS))
                .max()
                .orElse(slice == null && adjustments.isEmpty() && revisions.isEmpty() ? 0 : 1);
    }

    /** Roughly. A slice counts as a full entry, since an entry holds only one. */
    int bytes() {
        return slice != null
                ? LedgerLeader.MAX_COMMIT_BYTES
                : commits.stream().mapToInt(Commit::bytes).sum()
                        + adjustments.stream()
                                .mapToInt(each -> each.bytes().length())
                                .sum()
                        + Stream.concat(reports.stream(), revisions.stream())
                                .mapToInt(each -> Json.encode(each).length())
                                .sum();
    }
}
