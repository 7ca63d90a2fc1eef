package dev.switchyard.core.spill;

import dev.switchyard.core.rows.RowReader;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;

/** Interleaves sources of sorted rows, about a page at a time. A tournament takes a third of a heap's comparisons. */
final class SortedMerge {
    private final List<Source<Bytes>> sources;
    private final RowReader[] rows;
    private final boolean[] ended;
    /** The source that lost each match. The matches of source i begin at (i + sources) / 2, and the final is 1. */
    private final int[] losers;

    private int least;

    /** @param sources at least one */
    SortedMerge(List<Source<Bytes>> sources) {
        this.sources = sources;
        rows = new RowReader[sources.size()];
        ended = new boolean[rows.length];
        losers = new int[rows.length];
        for (int source = 0; source < rows.length; source++) {
            rows[source] = new RowReader(Bytes.EMPTY);
            advance(source);
        }
        least = winnerOf(1);
    }

    private int winnerOf(int match) {
        return match >= rows.length ? match - rows.length : play(match, winnerOf(2 * match), winnerOf(2 * match + 1));
    }

    private int play(int match, int one, int other) {
        boolean wins = ended[other] || (!ended[one] && RowReader.compare(rows[one], rows[other]) <= 0);
        losers[match] = wins ? other : one;
        return wins ? one : other;
    }

    boolean hasMore() {
        return !ended[least];
    }

    /**
     * Copies the next rows, and never parts two of one series. Returns whether there were two such.
     *
     * @param targets by the number of a row's source
     */
    boolean copyPage(IntFunction<Encoder> targets) {
        boolean repeats = false;
        boolean tied = false;
        for (int bytes = 0; hasMore() && (tied || bytes < Page.BYTES); ) {
            RowReader row = rows[least];
            Bytes series = row.seriesBytes();
            row.copyTo(targets.apply(least));
            bytes += row.end() - series.offset();
            advance(least);
            for (int match = (least + rows.length) / 2; match > 0; match /= 2) {
                least = play(match, least, losers[match]);
            }
            tied = hasMore() && isSame(series, rows[least].seriesBytes());
            repeats |= tied;
        }
        return repeats;
    }

    private static boolean isSame(Bytes one, Bytes other) {
        return Arrays.equals(one.array(), one.offset(), one.end(), other.array(), other.offset(), other.end());
    }

    private void advance(int source) {
        while (!ended[source] && !rows[source].next()) {
            Bytes block = sources.get(source).next();
            ended[source] = block == null;
            rows[source] = new RowReader(block == null ? Bytes.EMPTY : block);
        }
    }
}
