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

    /** For each source, the first 16 letters of its row's tenant, which settle most matches. They compare as signed numbers. */
    private final long[] words;
    /** The source that lost each match. The matches of source i begin at (i + sources) / 2, and the final is 1. */
    private final int[] losers;

    private int least;

    /** @param sources at least one */
    SortedMerge(List<Source<Bytes>> sources) {
        this.sources = sources;
        rows = new RowReader[sources.size()];
        ended = new boolean[rows.length];
        words = new long[2 * rows.length];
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
        boolean wins = isBefore(one, other);
        losers[match] = wins ? other : one;
        return wins ? one : other;
    }

    private boolean isBefore(int one, int other) {
        if (words[2 * one] != words[2 * other]) {
            return words[2 * one] < words[2 * other];
        }
        if (words[2 * one + 1] != words[2 * other + 1]) {
            return words[2 * one + 1] < words[2 * other + 1];
        }
        return ended[other] || (!ended[one] && RowReader.compare(rows[one], rows[other]) <= 0);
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
            int source = least;
            Encoder out = targets.apply(source);
            long first = words[2 * source];
            long second = words[2 * source + 1];
            // A tenant's rows mostly lie in one source, and need no match between them.
            boolean alone = isUnrivalled(source);
            Bytes series;
            do {
                RowReader row = rows[source];
                series = row.seriesBytes();
                row.copyTo(out);
                bytes += row.end() - series.offset();
                advance(source);
            } while (alone
                    && bytes < Page.BYTES
                    && !ended[source]
                    && words[2 * source] == first
                    && words[2 * source + 1] == second);
            for (int match = (source + rows.length) / 2; match > 0; match /= 2) {
                least = play(match, least, losers[match]);
            }
            tied = !alone && hasMore() && isSame(series, rows[least].seriesBytes());
            repeats |= tied;
        }
        return repeats;
    }

    /** Whether no other source's tenant begins as the winner's does. The runner-up has lost to it directly. */
    private boolean isUnrivalled(int winner) {
        boolean rivalled = false;
        for (int match = (winner + rows.length) / 2; match > 0; match /= 2) {
            int loser = losers[match];
            rivalled |= ((words[2 * loser] ^ words[2 * winner]) | (words[2 * loser + 1] ^ words[2 * winner + 1])) == 0;
        }
        return !rivalled;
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
        words[2 * source] = ended[source] ? Long.MAX_VALUE : rows[source].tenantWord(0) ^ Long.MIN_VALUE;
        words[2 * source + 1] = ended[source] ? Long.MAX_VALUE : rows[source].tenantWord(Long.BYTES) ^ Long.MIN_VALUE;
    }
}
