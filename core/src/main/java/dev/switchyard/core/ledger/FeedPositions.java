package dev.switchyard.core.ledger;

import dev.switchyard.core.backup.Era;
import dev.switchyard.core.backup.History;
import dev.switchyard.core.backup.Loss;
import dev.switchyard.protocol.ClusterVersion;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Where a cluster's feeds begin to count, so that a reader's position tells which cluster gave it out. */
public final class FeedPositions {
    /** Leaves room for a million changes a second, and keeps positions within the 53 bits that JSON readers hold. */
    private static final int SECOND_SHIFT = 20;

    /** A cluster with no past takes one of these ranges. All have 15 digits at most, and lie below any restored cluster's. */
    private static final int RANGES = 1 << 17;

    private static final long RANGE = 1L << 32;

    private FeedPositions() {}

    static long afterFoundingAt(long timeS) {
        return (1 + timeS % RANGES) * RANGE;
    }

    static long afterRestoreAt(long timeS) {
        return timeS << SECOND_SHIFT;
    }

    /** For each era of the history, oldest first, a position that lies above all earlier eras' and no higher than its own. */
    public static List<Long> leastOfEach(History history) {
        List<Era> eras = history.eras();
        return IntStream.range(0, eras.size())
                .mapToObj(i -> i == 0
                        ? 0
                        : afterRestoreAt(Objects.requireNonNullElse(
                                eras.get(i - 1).restoredAtS(),
                                i == eras.size() - 1
                                        ? history.foundedS()
                                        : eras.get(i).foundedS())))
                .toList();
    }

    /**
     * Whether one of these clusters can have given it out, before its backup or after.
     *
     * @param eras oldest first
     */
    static boolean mayBeOf(List<Era> eras, long position) {
        return IntStream.range(0, eras.size())
                .anyMatch(i -> eras.get(i).foundedS() == 0
                        || (i == 0
                                ? mayBeOfFirst(eras.get(i), position)
                                : mayBeOfHeir(eras.get(i - 1), eras.get(i), position)));
    }

    /** Whether the lost cluster can have given it out, before its archive's end or after, or the one that went on from it. */
    static boolean mayBeOf(Loss loss, long position) {
        long newest = Math.max(loss.leastPosition(), Math.max(loss.position(), loss.adjustedThrough()));
        long next = afterRestoreAt(loss.restoredAtS());
        return (position >= loss.leastPosition() && position < newest + RANGE)
                || (position >= next && position < next + RANGE);
    }

    /** Whether only the lost cluster can have given it to an adjustment. */
    static boolean isLostAdjustment(Loss loss, long position) {
        return position > loss.adjustedThrough() && position < afterRestoreAt(loss.restoredAtS());
    }

    /** One that a release up to 0.4 founded counts from 0, and only its charter says so. */
    private static boolean mayBeOfFirst(Era era, long position) {
        boolean mayCountFromZero = era.routing().epochs().get(0).clusterVersion() < ClusterVersion.SECOND;
        long least = afterFoundingAt(era.foundedS());
        return (mayCountFromZero && position < RANGE) || (position >= least && position < least + RANGE);
    }

    /** After an archive, the first tick is in the past, and release 0.5 did not record when the restore began. */
    private static boolean mayBeOfHeir(Era before, Era heir, long position) {
        long firstS = Objects.requireNonNullElse(before.restoredAtS(), heir.foundedS());
        long lastS = before.relivedFromS() != null && before.restoredAtS() == null ? heir.timeS() : firstS;
        return position >= afterRestoreAt(firstS) && position < afterRestoreAt(lastS) + RANGE;
    }
}
