package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.util.Arrays;

/** Writes {@link PackedRun}s of a pool's events, each in a new array, with only the names that it uses. */
final class PoolWriter {
    /** Numbers some of a pool's names anew, from 0. */
    private static final class Subset {
        /** By the new numbers, the pool's. */
        int[] names = {};

        int size;

        /** The reverse, plus one. It is all zeros between uses. */
        private int[] numbers = {};

        /** Whether a name is new is a toss-up, so nothing branches on it. */
        void renumber(int[] column, int count, int inPool, int firstNumber) {
            makeRoom(inPool);
            int next = 0;
            for (; next < firstNumber; next++) {
                names[next] = next;
                numbers[next] = next + 1;
            }
            for (int i = 0; i < count; i++) {
                int name = column[i];
                int known = numbers[name];
                int isNew = (known - 1) >>> 31;
                names[next] = name;
                next += isNew;
                known |= next & -isNew;
                numbers[name] = known;
                column[i] = known - 1;
            }
            for (int i = 0; i < next; i++) {
                numbers[names[i]] = 0;
            }
            size = next;
        }

        void takeAll(int inPool) {
            makeRoom(inPool);
            for (size = 0; size < inPool; size++) {
                names[size] = size;
            }
        }

        private void makeRoom(int inPool) {
            if (numbers.length <= inPool) {
                numbers = new int[2 * inPool + 1];
                names = new int[numbers.length];
            }
        }
    }

    private final EventColumns some = new EventColumns();
    private final Subset series = new Subset();
    private final Subset sources = new Subset();

    /** As the columns number them, so the first stands for no piece. */
    private final Subset pieces = new Subset();

    private final FoldedNames folded = new FoldedNames();
    private final Encoder out = new Encoder();
    private final Encoder columns = new Encoder();

    /** @param weight see {@link PackedRun#weight} */
    Bytes writeAll(EventPool pool, int weight) {
        series.takeAll(pool.series.size());
        sources.takeAll(pool.sources.size());
        pieces.takeAll(pool.pieces.size() + 1);
        return write(pool, pool.columns, weight);
    }

    /** @param chosen has so many events' places in the pool, in rising order, from {@code from} on */
    Bytes write(EventPool pool, int[] chosen, int from, int count, int weight) {
        some.clear();
        some.copy(pool.columns, chosen, from, count);
        series.renumber(some.series, count, pool.series.size(), 0);
        sources.renumber(some.sources, count, pool.sources.size(), 0);
        pieces.renumber(some.rests.pieces, some.rests.pieceCount(), pool.pieces.size() + 1, 1);
        return write(pool, some, weight);
    }

    private Bytes write(EventPool pool, EventColumns events, int weight) {
        out.truncate(0);
        PackedRun.putHead(out, weight, events.count);
        int[] used = pieces.names;
        out.putVarint(Arrays.stream(used, 1, pieces.size)
                .map(piece -> pool.pieces.length(piece - 1))
                .sum());
        for (int i = 1; i < pieces.size; i++) {
            out.putWords(pool.pieces.text(), pool.pieces.offset(used[i] - 1), pool.pieces.length(used[i] - 1));
        }
        folded.write(pool.series, series.names, series.size, true, out);
        folded.write(pool.sources, sources.names, sources.size, false, out);
        columns.truncate(0);
        events.write(columns, true);
        return new Encoder(out.size() + columns.size() + 2 * Long.BYTES)
                .putRaw(out.bytes())
                .putBytes(columns.bytes())
                .bytes();
    }
}
