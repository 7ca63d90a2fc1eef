package dev.switchyard.core.block;

import dev.switchyard.core.partition.Fingerprints;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventReader;
import org.jspecify.annotations.Nullable;

/** Writes a run of {@link EventBlock}s that share their numbering. It checks each name once, when it first meets it. */
public final class BlockWriter {
    private static final int PREFETCH = 256;
    private static final int[] FIRST = {0};

    private final Numbering series = new Numbering();
    private final Numbering sources = new Numbering();
    private final ColumnWriter columns = new ColumnWriter();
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
        for (int from = 0; from < run.count(); from += PREFETCH) {
            int until = Math.min(run.count(), from + PREFETCH);
            series.prefetch(run.seriesHashes, from, until);
            for (int event = from; event < until; event++) {
                if (run.buckets[event] != ScannedRun.INVALID) {
                    number(run, event);
                }
            }
        }
    }

    private void number(ScannedRun run, int event) {
        long found = series.find(run.seriesHashes.high(event), run.seriesHashes.low(event));
        long source = sources.find(run.sourceHashes.high(event), run.sourceHashes.low(event));
        if (found == Numbering.ABSENT || source == Numbering.ABSENT) {
            EventReader names = run.reread(event);
            if (!names.hasValidNames()) {
                run.buckets[event] = ScannedRun.INVALID;
                return;
            }
            if (found == Numbering.ABSENT
                    && limit != null
                    && !limit.admits(names, run.seriesHashes.high(event), run.seriesHashes.low(event))) {
                run.series[event] = Numbering.ABSENT;
                run.buckets[event] = names.bucket();
                return;
            }
            found = found != Numbering.ABSENT ? found : defineSeries(run, event, names);
            source = source != Numbering.ABSENT ? source : defineSource(run, event, names);
        }
        run.series[event] = (int) found & EventBlock.NUMBER_MASK;
        run.sources[event] = (int) source;
        run.buckets[event] = (int) (found >>> 20);
    }

    private long defineSeries(ScannedRun run, int event, EventReader names) {
        return series.define(
                run.seriesHashes.high(event),
                run.seriesHashes.low(event),
                run.array,
                names.keyOffset(),
                names.seriesLength(),
                names.bucket());
    }

    private long defineSource(ScannedRun run, int event, EventReader names) {
        return sources.define(
                run.sourceHashes.high(event),
                run.sourceHashes.low(event),
                run.array,
                names.sourceKeyOffset(),
                names.sourceKeyLength(),
                0);
    }

    /** Appends some valid events of the run that this writer has just numbered. */
    public void add(ScannedRun run, int[] chosen, int count) {
        columns.add(run, chosen, count);
    }

    /** About how large the block is so far. */
    public int bytes() {
        return columns.bytes() + series.definedBytes() + sources.definedBytes();
    }

    /** The text that every reader holds until the numbering starts again. */
    public long dictionaryBytes() {
        return series.textBytes() + sources.textBytes();
    }

    /**
     * Ends the block. Its bytes are valid until the next event is added.
     *
     * @param renumber whether the next block must be readable without this one
     */
    public EventBlock take(boolean renumber) {
        RestWriter rests = columns.rests;
        EventBlock block = new EventBlock(
                fresh,
                series.takeDefined(),
                sources.takeDefined(),
                rests.takeShapes(),
                rests.takeWords(),
                columns.take());
        fresh = renumber || series.isNearlyFull() || sources.isNearlyFull();
        if (fresh) {
            series.clear();
            sources.clear();
            rests.renumber();
        }
        return block;
    }
}
