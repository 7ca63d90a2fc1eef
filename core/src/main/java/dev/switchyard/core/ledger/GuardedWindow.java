package dev.switchyard.core.ledger;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.annotation.JsonAutoDetect;
import dev.switchyard.core.ledger.reply.Comparison;
import dev.switchyard.core.ledger.reply.Differences;
import dev.switchyard.core.ledger.table.RowSpace;
import dev.switchyard.core.ledger.table.Share;
import dev.switchyard.core.ledger.table.SpillTable;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.spill.RunSet;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the base computes for a candidate's buckets of one window: the measure of the candidate's rows, and what takes
 * their place if they are wrong.
 *
 * <p>Both commit the same events at each tick, and a good candidate commits the very same rows. So the candidate's are
 * kept only from the first tick at which the two sides' hashes differ. Until then, one table stands for both.
 */
final class GuardedWindow {
    private static final Hasher64 HASH = Hashing.komihash5_0(0x6775617264L);
    private static final int LISTED_DIFFERENCES = 100;
    private static final long LEAST_COMPARING_GAP_S = 5;
    /** Counting a series once, however often it was committed, takes a sort. Past this many rows that is not worth it. */
    private static final int MOST_ROWS_COUNTED_EXACTLY = 20_000;

    /** Rows with their number, and the sum of their hashes, which no order of rows or of blocks changes. */
    record Hashed(Bytes rows, int count, long hash) {
        static Hashed of(Share share) {
            Bytes rows = share.own();
            int count = 0;
            long hash = 0;
            int start = rows.offset();
            for (RowReader row = new RowReader(rows); row.next(); start = row.end()) {
                hash += HASH.hashBytesToLong(rows.array(), start, row.end() - start);
                count++;
            }
            return new Hashed(rows, count, hash);
        }
    }

    /** What the two sides have committed after one tick. */
    private static final class Slice {
        final SpillTable candidate;
        final SpillTable base;
        long imbalance;

        Slice(RowSpace space) {
            candidate = space.shadowTable();
            base = space.shadowTable();
        }
    }

    /** What is known of the two tables. */
    @JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
    private static final class Knowledge {
        /** Both tables are complete through this tick, once both lanes have committed it. */
        long foldedS;

        long committedRows;
        /** 0 until they are first compared. */
        long comparedAtS;
        /** Whether they took rows since then. */
        boolean stale;
        /** Whether those were unequal. */
        boolean suspect;

        @Nullable
        Comparison breach;
    }

    final Window window;
    final Epoch epoch;
    final GuardTerms terms;

    private final RowSpace space;
    private final SpillTable base;
    /** Null while it would equal the base's. */
    private @Nullable SpillTable candidate;

    private final TreeMap<Long, Slice> slices = new TreeMap<>();
    private Knowledge known = new Knowledge();

    GuardedWindow(Window window, Epoch epoch, RowSpace space) {
        this.window = window;
        this.epoch = epoch;
        this.space = space;
        terms = Objects.requireNonNull(epoch.guard());
        base = space.shadowTable();
    }

    void add(long afterS, boolean ofBase, Hashed rows) {
        Slice slice = slices.computeIfAbsent(afterS, absent -> new Slice(space));
        (ofBase ? slice.base : slice.candidate).add(Share.all(rows.rows));
        slice.imbalance += ofBase ? rows.hash : -rows.hash;
        known.committedRows += ofBase ? rows.count : 0;
    }

    /** Adds up the commits through a tick. A side that has yet to make some of them counts as different for now. */
    void foldThrough(long tickS) {
        while (!slices.isEmpty() && slices.firstKey() < tickS) {
            Slice slice = slices.pollFirstEntry().getValue();
            if (slice.imbalance != 0) {
                known.suspect = true;
                candidate = candidate != null ? candidate : space.copyOf(base.rows());
            }
            if (candidate == null) {
                slice.candidate.discard();
            } else {
                candidate.takeAll(slice.candidate);
                known.stale = true;
            }
            base.takeAll(slice.base);
            known.foldedS = Math.max(known.foldedS, tickS);
        }
    }

    /**
     * Compares the two sides if that is due. It always is for the last rows.
     *
     * @param bothS the tick through which both have committed, and the tables are folded
     * @return what is worth showing of the result, if anything
     */
    @Nullable
    Comparison compareIfDue(long bothS, Settings settings) {
        boolean whole = bothS >= settings.sealsAtS(window);
        boolean closed = bothS >= settings.closesAtS(window);
        boolean smallest = window.sizeS() == settings.smallestS();
        boolean first = known.comparedAtS == 0 && smallest && closed;
        // Before the close, a part of a window may be outside a tolerance that the whole is within.
        boolean telling = closed || (!smallest && terms.tolerancePercent() == 0);
        boolean rested = bothS
                >= known.comparedAtS
                        + (smallest ? LEAST_COMPARING_GAP_S : Math.max(LEAST_COMPARING_GAP_S, settings.smallestS()));
        boolean due = whole
                ? first || known.stale
                : bothS >= known.foldedS && (first || (known.suspect && telling && rested));
        if (!due) {
            return null;
        }
        Comparison found = compare(Math.min(bothS, settings.sealsAtS(window)));
        known.comparedAtS = bothS;
        known.stale = false;
        known.suspect = false;
        known.breach = found.forbidden() > 0 ? found.listing(1) : null;
        return first || found.differing() > 0 ? found : null;
    }

    private Comparison compare(long asOfS) {
        if (candidate == null && known.committedRows > MOST_ROWS_COUNTED_EXACTLY) {
            int rows = (int) Math.min(Integer.MAX_VALUE, known.committedRows);
            return new Comparison(window, epoch.number(), terms.base(), true, asOfS, rows, 0, 0, 0, List.of());
        }
        RunSet own = Objects.requireNonNullElse(candidate, base).rows();
        return Differences.between(window, epoch, terms.base(), asOfS, own, base.rows(), LISTED_DIFFERENCES);
    }

    /** Whether these rows would pass, in a window that is complete. */
    boolean allows(RunSet rows) {
        return Differences.between(window, epoch, terms.base(), 0, rows, base.rows(), 1)
                        .forbidden()
                == 0;
    }

    /** The last comparison, if it found more than is allowed. */
    @Nullable
    Comparison breach() {
        return known.breach;
    }

    /** All that the base has committed so far and that is folded. */
    RunSet baseRows() {
        return base.rows();
    }

    /**
     * The candidate's rows through a tick, which must be folded and no later one, are now others.
     *
     * @param rows null for the base's
     */
    void replaced(long throughS, @Nullable RunSet rows) {
        if (candidate != null) {
            candidate.discard();
        }
        candidate = rows == null ? null : space.copyOf(rows);
        known.foldedS = throughS;
        known.stale = rows != null;
        known.suspect = rows != null;
        known.breach = null;
    }

    void discard() {
        base.discard();
        if (candidate != null) {
            candidate.discard();
        }
        for (Slice slice : slices.values()) {
            slice.candidate.discard();
            slice.base.discard();
        }
    }

    void write(Encoder out) {
        base.write(out.putJson(known));
        out.putBoolean(candidate != null);
        if (candidate != null) {
            candidate.write(out);
        }
        out.putList(slices.entrySet(), slice -> write(slice, out));
    }

    private static void write(Map.Entry<Long, Slice> slice, Encoder out) {
        out.putVarint(slice.getKey()).putFixed(slice.getValue().imbalance);
        slice.getValue().candidate.write(out);
        slice.getValue().base.write(out);
    }

    void read(Decoder in) {
        known = in.getJson(Knowledge.class);
        base.read(in);
        candidate = in.getBoolean() ? space.shadowTable().read(in) : null;
        for (int left = in.getInt(); left > 0; left--) {
            Slice slice = new Slice(space);
            slices.put(in.getVarint(), slice);
            slice.imbalance = in.getFixed();
            slice.candidate.read(in);
            slice.base.read(in);
        }
    }
}
