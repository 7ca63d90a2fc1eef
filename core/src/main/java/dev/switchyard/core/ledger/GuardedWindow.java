package dev.switchyard.core.ledger;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import dev.switchyard.core.ledger.reply.Comparison;
import dev.switchyard.core.ledger.reply.Differences;
import dev.switchyard.core.ledger.reply.GuardedSides;
import dev.switchyard.core.ledger.table.Later;
import dev.switchyard.core.ledger.table.RowSpace;
import dev.switchyard.core.ledger.table.Share;
import dev.switchyard.core.ledger.table.SpillTable;
import dev.switchyard.core.rows.RowDigest;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.spill.RunSet;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the base computes for a candidate's buckets of one window: the measure of the candidate's rows, and what takes
 * their place if they are wrong.
 *
 * <p>Both commit the same events at each tick, and a good candidate commits the same totals. So the candidate's are
 * kept only from the first tick at which the two sides' digests differ. Until then, one table stands for both.
 */
final class GuardedWindow {
    private static final int LISTED_DIFFERENCES = 100;
    private static final long LEAST_COMPARING_GAP_S = 5;
    /** A large comparison's result counts two seconds after it began, and one more for so many rows. */
    private static final long ROWS_A_SECOND = 1_000_000;

    private static final long MOST_COMPARING_S = 8;

    /** What the two sides have committed after one tick. */
    private static final class Slice {
        final SpillTable candidate;
        final SpillTable base;
        RowDigest balance = RowDigest.NONE;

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

        /** When the comparison that is under way counts, and whether it is the window's first. */
        long resultAtS;

        boolean resultIsFirst;

        @Nullable
        Comparison breach;
    }

    final Window window;
    final Epoch epoch;
    final GuardTerms terms;

    private final RowSpace space;
    private SpillTable base;

    /** Null while it would equal the base's. */
    private @Nullable SpillTable candidate;

    private final TreeMap<Long, Slice> slices = new TreeMap<>();
    /** Its result is taken at a set log time, so that replicas agree however fast their threads are. */
    private @Nullable Later<Comparison> underWay;

    private Knowledge known = new Knowledge();

    GuardedWindow(Window window, Epoch epoch, RowSpace space) {
        this.window = window;
        this.epoch = epoch;
        this.space = space;
        terms = Objects.requireNonNull(epoch.guard());
        base = space.shadowTable();
    }

    void add(long afterS, boolean ofBase, Share rows) {
        Slice slice = slices.computeIfAbsent(afterS, absent -> new Slice(space));
        (ofBase ? slice.base : slice.candidate).add(rows);
        slice.balance = ofBase ? slice.balance.plus(rows.digest()) : slice.balance.against(rows.digest());
        known.committedRows += ofBase ? rows.digest().rows() : 0;
    }

    /** Adds up the commits through a tick. A side that has yet to make some of them counts as different for now. */
    void foldThrough(long tickS) {
        while (!slices.isEmpty() && slices.firstKey() < tickS) {
            Slice slice = slices.pollFirstEntry().getValue();
            if (slice.balance.hash() != 0) {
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
    Comparison compareIfDue(long bothS, long timeS, Settings settings) {
        if (underWay != null && timeS < known.resultAtS) {
            return null;
        }
        Comparison ended = underWay == null ? null : take(underWay.get(), known.resultIsFirst);
        underWay = null;
        boolean whole = bothS >= settings.sealsAtS(window);
        boolean closed = bothS >= settings.closesAtS(window);
        boolean smallest = window.sizeS() == settings.smallestS();
        boolean first = known.comparedAtS == 0 && smallest && closed;
        // Before the close, a part of a window may be outside a tolerance that the whole is within.
        boolean telling = closed || (!smallest && !terms.allowsShares());
        boolean rested = bothS
                >= known.comparedAtS
                        + (smallest ? LEAST_COMPARING_GAP_S : Math.max(LEAST_COMPARING_GAP_S, settings.smallestS()));
        boolean due = whole
                ? first || known.stale
                : bothS >= known.foldedS && (first || (known.suspect && telling && rested));
        if (!due) {
            return ended;
        }
        known.comparedAtS = bothS;
        known.stale = false;
        known.suspect = false;
        long asOfS = Math.min(bothS, settings.sealsAtS(window));
        boolean large = known.committedRows > Differences.MOST_ROWS_AT_ONCE;
        if (large && candidate == null) {
            return take(Differences.none(window, epoch, terms.base(), asOfS, known.committedRows), first);
        }
        RunSet own = Objects.requireNonNullElse(candidate, base).rows();
        RunSet expected = base.rows();
        Supplier<Comparison> work =
                () -> Differences.between(window, epoch, terms.base(), asOfS, own, expected, LISTED_DIFFERENCES);
        if (!large) {
            return take(work.get(), first);
        }
        underWay = space.later(work);
        known.resultAtS = timeS + Math.min(MOST_COMPARING_S, 2 + known.committedRows / ROWS_A_SECOND);
        known.resultIsFirst = first;
        return ended;
    }

    private @Nullable Comparison take(Comparison found, boolean first) {
        known.breach = found.forbidden() > 0 ? found.listing(1) : null;
        return first || found.differing() > 0 ? found : null;
    }

    /** Whether nothing that is known or being worked out keeps it from sealing. */
    boolean mayPass() {
        return known.breach == null && underWay == null;
    }

    /** Whether these rows would pass, in a window that is complete. */
    boolean allows(RunSet rows) {
        return Differences.between(window, epoch, terms.base(), 0, rows, base.rows(), 1)
                        .forbidden()
                == 0;
    }

    /** Takes the two sides as they are now, for any thread to read. Null if one lacks commits that the other has. */
    @Nullable
    Supplier<GuardedSides> sides(long bothS, Bytes wanted) {
        RunSet own = Objects.requireNonNullElse(candidate, base).rows();
        RunSet ofBase = base.rows();
        return bothS < known.foldedS
                ? null
                : () -> GuardedSides.of(GuardedSides.Certainty.EXACT, own::pages, ofBase::pages, wanted);
    }

    /** Once it has sealed. */
    void leaveTo(BaseRows history) {
        if (candidate != null && terms.allowsShares() && epoch.clusterVersion() >= ClusterVersion.SECOND) {
            history.put(window, base.rows());
        }
    }

    /** The last comparison, if it found more than is allowed. */
    @Nullable
    Comparison breach() {
        return known.breach;
    }

    /**
     * Gives the candidate the base's rows through the order's tick, as {@link #replaced} does, and returns its new rows. A
     * candidate that keeps its build also keeps the meters that may differ, since nothing would repair what it adds to them.
     *
     * @param replayed the base's rows as its present build computes them; null if the folded ones are
     */
    SpillTable repair(LedgerOrder order, @Nullable SpillTable replayed) {
        boolean keepsOwn = order.repairsOnly() && !terms.expectDiff().isEmpty();
        Predicate<String> exempt = terms.expectDiff()::contains;
        SpillTable own = keepsOwn ? copyOf(Objects.requireNonNullElse(candidate, base), exempt) : null;
        if (replayed != null) {
            base.discard();
            base = replayed;
        }
        if (own == null) {
            SpillTable rows = space.copyOf(base.rows());
            replaced(order.atS(), null);
            return rows;
        }
        own.takeAll(copyOf(base, exempt.negate()));
        replaced(order.atS(), own.rows());
        return own;
    }

    private SpillTable copyOf(SpillTable table, Predicate<String> meters) {
        SpillTable copy = space.shadowTable();
        table.rows()
                .pages(BucketSet.ALL)
                .forEach(page ->
                        copy.add(Share.all(RowReader.rowsWhere(row -> meters.test(row.meter()), page.rows()))));
        return copy;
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
        underWay = null;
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
        out.putBoolean(underWay != null);
        if (underWay != null) {
            out.putJson(underWay.get());
        }
        out.putBoolean(candidate != null);
        if (candidate != null) {
            candidate.write(out);
        }
        out.putList(slices.entrySet(), slice -> write(slice, out));
    }

    private static void write(Map.Entry<Long, Slice> slice, Encoder out) {
        out.putVarint(slice.getKey()).putFixed(slice.getValue().balance.hash());
        slice.getValue().candidate.write(out);
        slice.getValue().base.write(out);
    }

    void read(Decoder in) {
        known = in.getJson(Knowledge.class);
        base.read(in);
        underWay = in.getBoolean() ? Later.done(in.getJson(Comparison.class)) : null;
        candidate = in.getBoolean() ? space.shadowTable().read(in) : null;
        for (int left = in.getInt(); left > 0; left--) {
            Slice slice = new Slice(space);
            slices.put(in.getVarint(), slice);
            slice.balance = new RowDigest(in.getFixed(), 0);
            slice.candidate.read(in);
            slice.base.read(in);
        }
    }
}
