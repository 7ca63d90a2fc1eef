package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.PackedRest;
import dev.switchyard.protocol.Partitioner;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Writes a log's {@link EventBlock}s from the runs that its leader judges. It looks each name up once for a run, and checks it
 * once, when it first meets it.
 */
public final class BlockWriter {
    private static final int[] FIRST = {0};

    /** In the place of a source's number. */
    private static final int INVALID_SOURCE = -2;

    private final IdentityKey key;
    private final @Nullable LongNames limit;
    private final BlockBuilder block = new BlockBuilder();
    private @Nullable ScannedRun single;
    private int[] missed = {};
    private boolean older;

    /** Of the runs that the block has events of. */
    private int weight;

    public BlockWriter(IdentityKey key) {
        this(key, null);
    }

    /** With a limit, {@link #number} may leave events {@link ScannedRun#isHeldBack held back}, which must not be added. */
    public BlockWriter(IdentityKey key, @Nullable LongNames limit) {
        this.key = key;
        this.limit = limit;
    }

    /** Chooses the format of the blocks that it takes from now on. The version never falls once it has taken one. */
    public BlockWriter at(int clusterVersion) {
        older = clusterVersion < ClusterVersion.THIRD;
        return this;
    }

    /** Appends the event and its fingerprint, and returns its bucket. An invalid one gets only a fingerprint. */
    public int add(EventReader event, Fingerprints fingerprints) {
        single = single == null ? new ScannedRun(key) : single;
        single.scan(event.plain(), fingerprints);
        number(single);
        if (single.bucket(0) != ScannedRun.INVALID) {
            add(single, FIRST, 1);
        }
        return single.bucket(0);
    }

    /** Finds each event's bucket, or that it is invalid. Series of events that are never added stay defined, harmlessly. */
    public void number(ScannedRun run) {
        int count = run.count();
        if (run.buckets.length < count) {
            run.buckets = new int[2 * count];
            run.seriesNumbers = new int[2 * count];
            run.seriesBuckets = new int[2 * count];
            run.sourceNumbers = new int[2 * count];
        }
        missed = missed.length >= count ? missed : new int[2 * count];
        numberSeries(run);
        boolean anyInvalidSource = numberSources(run);
        EventColumns events = run.block.columns;
        for (int event = 0; event < count; event++) {
            run.buckets[event] = run.seriesBuckets[events.series[event]];
        }
        for (int event = 0; anyInvalidSource && event < count; event++) {
            run.buckets[event] |= run.sourceNumbers[events.sources[event]] == INVALID_SOURCE ? ScannedRun.INVALID : 0;
        }
        for (int event = run.block.invalid.nextSetBit(0); event >= 0; event = run.block.invalid.nextSetBit(event + 1)) {
            run.buckets[event] = ScannedRun.INVALID;
        }
    }

    private void numberSeries(ScannedRun run) {
        Names names = run.block.names.series();
        long[] hashes = names.hashes(run.key().series);
        int[] found = run.seriesNumbers;
        int misses = block.series.findAtHome(hashes, names.size(), found, missed);
        for (int name = 0; name < names.size(); name++) {
            run.seriesBuckets[name] = Numbering.noteOf(found[name]);
            found[name] &= EventBlock.NUMBER_MASK;
        }
        for (int i = 0; i < misses; i++) {
            int name = missed[i];
            int entry = block.series.find(hashes[2 * name], hashes[2 * name + 1]);
            if (entry == Numbering.ABSENT) {
                defineSeries(run, name, hashes);
            } else {
                run.seriesBuckets[name] = Numbering.noteOf(entry);
                found[name] = entry & EventBlock.NUMBER_MASK;
            }
        }
    }

    private void defineSeries(ScannedRun run, int name, long[] hashes) {
        Names names = run.block.names.series();
        Bytes tenant = names.decode(name).getBytes();
        int bucket = names.isValid(name)
                ? Partitioner.bucket(tenant.array(), tenant.offset(), tenant.length())
                : ScannedRun.INVALID;
        boolean admitted = bucket != ScannedRun.INVALID
                && (limit == null || limit.admits(tenant, names.length(name), hashes[2 * name], hashes[2 * name + 1]));
        run.seriesBuckets[name] = bucket;
        run.seriesNumbers[name] = admitted ? block.series.define(names, hashes, name, bucket) : Numbering.ABSENT;
    }

    /** It defines none, so that events which are not added cost the log nothing. Returns whether any is invalid. */
    private boolean numberSources(ScannedRun run) {
        Names names = run.block.names.sources();
        long[] hashes = names.hashes(run.key().source);
        boolean anyInvalid = false;
        for (int i = 0, misses = block.sources.findAtHome(hashes, names.size(), run.sourceNumbers, missed);
                i < misses;
                i++) {
            int name = missed[i];
            int found = block.sources.find(hashes[2 * name], hashes[2 * name + 1]);
            boolean invalid = found == Numbering.ABSENT && !names.isValid(name);
            run.sourceNumbers[name] = invalid ? INVALID_SOURCE : found;
            anyInvalid |= invalid;
        }
        return anyInvalid;
    }

    /** Appends some valid events, in rising order, of the run that this writer has just numbered. */
    public void add(ScannedRun run, int[] chosen, int count) {
        if (count == 0) {
            return;
        }
        Renumbering.OfBlock numbers = renumbering(run);
        numbers.series().remember(run.seriesNumbers);
        numbers.sources().remember(run.sourceNumbers);
        OptionalLong table = run.block.rowPieces.tableId();
        numbers.pieces().remember(table.isPresent() ? block.piecesOf(table.getAsLong()) : Renumbering.NONE);
        // Nearly all events win, so most of a run is copied in a few stretches.
        for (int first = 0, next = 1; next <= count; next++) {
            if (next == count || chosen[next] != chosen[next - 1] + 1) {
                block.columns.add(run.block.columns, chosen[first], next - first, numbers);
                first = next;
            }
        }
        table.ifPresent(id -> block.keepPiecesOf(id, numbers.pieces().known()));
        weight += run.weight();
    }

    private Renumbering.OfBlock renumbering(ScannedRun run) {
        return block.renumbering(run.block.names, run.block::pieceNumber, run.key());
    }

    /** Appends one event of a run that another writer has numbered, and found valid. */
    public void addChecked(ScannedRun run, int event) {
        block.columns.add(run.block.columns, event, 1, renumbering(run));
    }

    /** About how large the block is so far. */
    public int bytes() {
        return block.bytes();
    }

    /** How large it can turn out, once its columns are packed. The older format may have to keep ids and rests as text. */
    public int mostBytes() {
        return bytes() + (older ? PackedRest.mostPlainBytes(weight) : block.columns.wideningBytes());
    }

    /** The text that every reader holds until the numbering starts again. */
    public long dictionaryBytes() {
        return block.series.textBytes() + block.sources.textBytes();
    }

    /** Lets go of the buffers, just after {@link #take}. The numbering goes on. */
    public void shrink() {
        block.shrink();
        missed = new int[0];
    }

    /**
     * Ends the block. Its bytes are valid until the next event is added.
     *
     * @param renumber whether the next block must be readable without this one
     */
    public EventBlock take(boolean renumber) {
        weight = 0;
        return block.take(renumber, older);
    }
}
