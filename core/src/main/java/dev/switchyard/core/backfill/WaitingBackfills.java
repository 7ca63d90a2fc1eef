package dev.switchyard.core.backfill;

import dev.switchyard.core.adjustment.BackfillCursor;
import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.block.EventBlock;
import dev.switchyard.core.partition.PartitionEntry;
import dev.switchyard.core.revision.Cells;
import dev.switchyard.core.revision.Flaw;
import dev.switchyard.core.revision.Tenants;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;

/**
 * Where some of a log's backfills belong that are not adjustments yet. A backup lacks them, and must say so.
 *
 * @param serial of the last entry that has any
 * @param fromS with {@code untilS}, a span that holds all their times
 */
public record WaitingBackfills(long serial, BucketSet buckets, long fromS, long untilS) {
    /** Every sealed read of a restored cluster goes through them. */
    private static final int MOST_LISTED = 64;

    public static WaitingBackfills in(long serial, Bytes entry) {
        BitSet buckets = new BitSet();
        LongSummaryStatistics timesS = new LongSummaryStatistics();
        EventBlock events =
                ((PartitionEntry.Batch) PartitionEntry.decode(entry)).backfill().events();
        for (BlockReader event = BlockReader.alone(events); event.next(); ) {
            buckets.set(event.seriesNames().buckets()[event.series()]);
            timesS.accept(Math.floorDiv(event.timeNanos(), EventFormat.NANOS_PER_SECOND));
        }
        return new WaitingBackfills(serial, BucketSet.of(buckets.stream()), timesS.getMin(), timesS.getMax() + 1);
    }

    /** For a log that cannot be asked: any of its buckets may wait, at any time so far. */
    public static WaitingBackfills unknown(BucketSet buckets, long nowS) {
        return new WaitingBackfills(Long.MAX_VALUE, buckets, Long.MIN_VALUE / EventFormat.NANOS_PER_SECOND, nowS);
    }

    /** Without the buckets that are recorded this far. It may have none left. */
    public WaitingBackfills after(BackfillCursor cursor) {
        return cursor.serial() < serial
                ? this
                : new WaitingBackfills(serial, buckets.intersection(held(cursor, serial)), fromS, untilS);
    }

    private static BucketSet held(BackfillCursor cursor, long beforeSerial) {
        return BucketSet.of(cursor.held().keySet().stream()
                .mapToInt(Integer::intValue)
                .filter(bucket -> cursor.of(bucket).serial() < beforeSerial));
    }

    /** One for each bucket, or one for all if the buckets are many. */
    public static List<WaitingBackfills> merged(List<WaitingBackfills> all) {
        List<WaitingBackfills> some =
                all.stream().filter(each -> !each.buckets.isEmpty()).toList();
        BucketSet buckets = some.stream().map(WaitingBackfills::buckets).reduce(BucketSet.NONE, BucketSet::union);
        return buckets.size() > MOST_LISTED
                ? List.of(merged(some, buckets))
                : buckets.stream()
                        .mapToObj(bucket -> merged(
                                some.stream()
                                        .filter(each -> each.buckets.contains(bucket))
                                        .toList(),
                                BucketSet.of(IntStream.of(bucket))))
                        .toList();
    }

    private static WaitingBackfills merged(List<WaitingBackfills> some, BucketSet buckets) {
        return some.stream()
                .reduce(
                        new WaitingBackfills(0, buckets, Long.MAX_VALUE, Long.MIN_VALUE),
                        (all, next) -> new WaitingBackfills(
                                Math.max(all.serial, next.serial),
                                buckets,
                                Math.min(all.fromS, next.fromS),
                                Math.max(all.untilS, next.untilS)));
    }

    /** Whether the version may have to compute any, as their window's owner or as its guard's base. */
    public boolean mayNeed(String version, Routing routing, Settings settings) {
        return routing.epochs().stream()
                .flatMap(epoch -> settings.windowsS().stream().map(sizeS -> firstWindowFrom(epoch, sizeS)))
                .filter(window -> window.startS() < untilS)
                .distinct()
                .anyMatch(window -> {
                    Epoch epoch = routing.at(window.startS());
                    GuardTerms guard = routing.guardOf(window);
                    BucketSet checked =
                            guard != null && guard.base().equals(version) ? epoch.guardedBuckets() : BucketSet.NONE;
                    return !epoch.buckets(Lane.owner(version))
                            .union(checked)
                            .intersection(buckets)
                            .isEmpty();
                });
    }

    private Window firstWindowFrom(Epoch epoch, long sizeS) {
        return Window.containing(
                sizeS, epoch.number() == 1 ? fromS : Math.max(fromS, epoch.effectiveFromS() + sizeS - 1));
    }

    /** As a cluster that is restored without them has it. */
    public Flaw flaw(Settings settings) {
        return new Flaw(
                Flaw.Cause.BACKFILLS,
                Cells.overlapping(fromS, untilS, settings.windowsS(), Tenants.of(buckets)),
                true,
                null);
    }
}
