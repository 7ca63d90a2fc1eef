package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventReader;
import org.jspecify.annotations.Nullable;

/** Writes a run of {@link EventBlock}s that share their numbering. It checks each name once, when it first meets it. */
public final class BlockWriter {
    private static final int[] FIRST = {0};

    private final Numbering series = new Numbering();
    private final Numbering sources = new Numbering();
    private ColumnWriter columns = new ColumnWriter();
    private final ScannedRun single;
    private final @Nullable LongNames limit;
    private boolean fresh = true;

    public BlockWriter(IdentityKey key) {
        this(key, null);
    }

    /** With a limit, {@link #number} may leave events {@link ScannedRun#isHeldBack held back}, which must not be added. */
    public BlockWriter(IdentityKey key, @Nullable LongNames limit) {
        this.limit = limit;
        single = new ScannedRun(key);
    }

    /** Appends the event and its fingerprint, and returns its bucket. An invalid one gets only a fingerprint. */
    public int add(EventReader event, Fingerprints fingerprints) {
        single.scan(new Bytes(event.array(), event.offset(), event.length()), fingerprints);
        number(single);
        if (single.bucket(0) != ScannedRun.INVALID) {
            add(single, FIRST, 1);
        }
        return single.bucket(0);
    }

    /** Finds each event's bucket, or that it is invalid. Names of events that are never added stay defined, harmlessly. */
    public void number(ScannedRun run) {
        int[] missed = run.missed;
        for (int i = 0, count = series.findAtHome(run.seriesHashes, run.series, missed); i < count; i++) {
            int event = missed[i];
            int found = series.find(run.seriesHashes.high(event), run.seriesHashes.low(event));
            run.series[event] = found != Numbering.ABSENT ? found : defineSeries(run, event);
        }
        for (int i = 0, count = sources.findAtHome(run.sourceHashes, run.sources, missed); i < count; i++) {
            int event = missed[i];
            int found = sources.find(run.sourceHashes.high(event), run.sourceHashes.low(event));
            run.sources[event] = found != Numbering.ABSENT ? found : defineSource(run, event);
        }
        for (int event = 0; event < run.count(); event++) {
            int found = run.series[event];
            if (found != Numbering.ABSENT) {
                run.series[event] = found & EventBlock.NUMBER_MASK;
                run.buckets[event] |= found >>> 20; // An invalid one has every bit set already.
            }
        }
    }

    private int defineSeries(ScannedRun run, int event) {
        EventReader names = validNames(run, event);
        if (names == null) {
            return Numbering.ABSENT;
        }
        long high = run.seriesHashes.high(event);
        long low = run.seriesHashes.low(event);
        run.buckets[event] = names.bucket();
        return limit == null || limit.admits(names, high, low)
                ? series.define(high, low, run.array, names.keyOffset(), names.seriesLength(), run.buckets[event])
                : Numbering.ABSENT;
    }

    private int defineSource(ScannedRun run, int event) {
        EventReader names = run.isHeldBack(event) ? null : validNames(run, event);
        if (names == null) {
            return Numbering.ABSENT;
        }
        return sources.define(
                run.sourceHashes.high(event),
                run.sourceHashes.low(event),
                run.array,
                names.sourceKeyOffset(),
                names.sourceKeyLength(),
                0);
    }

    /** Null if the event is invalid, which it then marks. */
    private static @Nullable EventReader validNames(ScannedRun run, int event) {
        EventReader names = run.reread(event);
        if (names.hasValidNames() && run.buckets[event] != ScannedRun.INVALID) {
            return names;
        }
        run.buckets[event] = ScannedRun.INVALID;
        return null;
    }

    /** Appends some valid events of the run that this writer has just numbered. */
    public void add(ScannedRun run, int[] chosen, int count) {
        columns.add(run, chosen, count);
    }

    /** Appends one event of a run that another writer has numbered, and found valid. */
    public void addChecked(ScannedRun run, int event) {
        EventReader names = run.reread(event);

        columns.addNames(
                series.findOrDefine(run.seriesHashes, event, run.array, names.keyOffset(), names.seriesLength()),
                sources.findOrDefine(
                        run.sourceHashes, event, run.array, names.sourceKeyOffset(), names.sourceKeyLength()));
        columns.addAllButNames(run, event);
    }

    /** About how large the block is so far. */
    public int bytes() {
        return columns.bytes() + series.definedBytes() + sources.definedBytes();
    }

    /** How large it can turn out, once its columns are packed. */
    public int mostBytes() {
        return bytes() + columns.wideningBytes();
    }

    /** The text that every reader holds until the numbering starts again. */
    public long dictionaryBytes() {
        return series.textBytes() + sources.textBytes();
    }

    /** Lets go of the buffers, just after {@link #take}. The numbering goes on. */
    public void shrink() {
        columns.rests.shrink();
        columns = new ColumnWriter(columns.rests);
        series.shrink();
        sources.shrink();
    }

    /**
     * Ends the block. Its bytes are valid until the next event is added.
     *
     * @param renumber whether the next block must be readable without this one
     */
    public EventBlock take(boolean renumber) {

        RestWriter rests = columns.rests;
        EventBlock block = new EventBlock(
                fresh, series.takeDefined(), sources.takeDefined(), rests.takePieces(), columns.take(), null);
        fresh = renumber || series.isNearlyFull() || sources.isNearlyFull();
        if (fresh) {
            series.clear();
            sources.clear();
            rests.renumber();
        }
        return block;
    }
}
