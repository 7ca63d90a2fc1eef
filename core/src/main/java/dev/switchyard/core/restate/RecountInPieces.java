package dev.switchyard.core.restate;

import dev.switchyard.core.restate.Recount.Found;
import dev.switchyard.core.restate.Recount.Piece;
import dev.switchyard.core.revision.Cut;
import dev.switchyard.core.rows.RowShare;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/** Divides a {@link Recount} into pieces that fit in memory, oldest first: by time, then by bucket, then by row. */
final class RecountInPieces {
    /** An idle hour says little of the next ones. */
    private static final int MOST_GROWTH = 32;

    private final Recount recount;
    private final Cut cut;
    private long doneUntilS;
    private double lastFill;
    private final ObjLongConsumer<Found> differences;
    private List<BucketSet> shares;

    /** @param differences gets each piece's, even if it has none, and the time up to which all are done */
    RecountInPieces(Recount recount, Cut cut, BucketSet buckets, ObjLongConsumer<Found> differences) {
        shares = List.of(buckets);
        this.recount = recount;
        this.cut = cut;
        this.differences = differences;
    }

    /** Spares it the pieces that would turn out too large, where the shortest spans have rows for about so many. */
    void expect(double pieces) {
        while (shares.size() < pieces && shares.stream().allMatch(buckets -> buckets.size() > 1)) {
            shares = shares.stream().flatMap(BucketSet::halves).toList();
        }
    }

    /**
     * Each piece asks the ledger, and may read the log again, so pieces grow by as much as the last one had room for.
     *
     * @param leastS the length of the shortest, which is some whole largest windows
     */
    void recount(Window whole, long leastS) {
        long lengthS = leastS;
        long mostS = Long.MAX_VALUE;
        for (long fromS = whole.startS(); fromS < whole.endS(); ) {
            doneUntilS = fromS;
            lastFill = 0;
            long untilS =
                    Math.min(whole.endS(), Window.containing(leastS, fromS).startS() + lengthS);
            Window span = new Window(untilS - fromS, fromS);
            if (lengthS == leastS) {
                shares = shares.stream()
                        .flatMap(buckets -> recountOrSplit(span, buckets).stream())
                        .toList();
            } else if (!fits(new Piece(span, shares.get(0), RowShare.ALL), this::hand)) {
                lengthS /= 2;
                mostS = lengthS;
                continue;
            }
            fromS = untilS;
            long growth = Long.highestOneBit((long) Math.max(1, Math.min(MOST_GROWTH, 1 / lastFill)));
            lengthS = shares.size() > 1 ? leastS : Math.min(mostS, growth * lengthS);
        }
    }

    /** Returns the sets of buckets that turned out to fit, which the next span begins with. */
    private List<BucketSet> recountOrSplit(Window span, BucketSet buckets) {
        Piece piece = new Piece(span, buckets, RowShare.ALL);
        if (fits(piece, this::hand)) {
            return List.of(buckets);
        }
        if (buckets.size() > 1) {
            return buckets.halves()
                    .flatMap(some -> recountOrSplit(span, some).stream())
                    .toList();
        }
        Set<Long> cutMeters = new TreeSet<>();
        split(piece, found -> {
            cutMeters.addAll(found.cutMeters());
            hand(found);
        });
        if (!cutMeters.isEmpty()) {
            recountDistinct(new Piece(span, buckets, RowShare.ofDistinct(cutMeters)));
        }
        return List.of(buckets);
    }

    /** A distinct meter's adjustment lists all its members. If they do not fit, each part gives their number, which takes a second pass. */
    private void recountDistinct(Piece meters) {
        if (fits(meters, this::hand)) {
            return;
        }
        List<RowShare> halves = meters.rows().halves();
        if (!halves.get(0).cutsMeters()) {
            halves.forEach(half -> recountDistinct(new Piece(meters.span(), meters.buckets(), half)));
            return;
        }
        Map<Window, Long> members = new HashMap<>();
        split(meters, found -> found.members().forEach((window, some) -> members.merge(window, some, Long::sum)));
        split(meters, found -> {
            found.blocks().replaceAll(block -> block.withMemberCount(members.getOrDefault(block.window(), 0L)));
            hand(found);
        });
    }

    private void split(Piece piece, Consumer<Found> taker) {
        if (piece.rows().halves().isEmpty()) {
            throw Obstacle.refused(
                    "the rows from " + Instant.ofEpochSecond(piece.span().startS())
                            + " on do not fit in memory; use a node with a larger heap");
        }
        for (RowShare rows : piece.rows().halves()) {
            Piece half = new Piece(piece.span(), piece.buckets(), rows);
            if (!fits(half, taker)) {
                split(half, taker);
            }
        }
    }

    private void hand(Found found) {
        differences.accept(found, doneUntilS);
    }

    /** Recounts the piece if it does. */
    private boolean fits(Piece piece, Consumer<Found> taker) {
        try {
            Found found = recount.differences(piece, cut);
            lastFill = Math.max(lastFill, found.fill());
            taker.accept(found);
            return true;
        } catch (RestateHost.TooLarge e) {
            lastFill = 1;
            return false;
        }
    }
}
