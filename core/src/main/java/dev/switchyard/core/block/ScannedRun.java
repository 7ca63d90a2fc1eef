package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Partitioner;
import org.jspecify.annotations.Nullable;

/** A run as its leader needs it: in columns, with its names hashed. It may have come as rows or as a {@link PackedRun}. */
public final class ScannedRun {
    /** The {@link #bucket} of an event that breaks a limit. */
    public static final int INVALID = -1;

    final OpenBlock block = new OpenBlock();

    // {@link BlockWriter#number} sets these, by the run's own numbers.
    int[] seriesNumbers = {};
    int[] seriesBuckets = {};
    int[] sourceNumbers = {};

    /** By event. */
    int[] buckets = {};

    private final IdentityKey key;
    private final IdentityParts ids = block.spelledIds;
    private @Nullable RowReader ownReader;
    private int weight;

    public ScannedRun(IdentityKey key) {
        this.key = key;
    }

    /** Appends each event's fingerprint. Throws {@link MalformedException} if the run is cut short. */
    public void scan(Bytes run, Fingerprints fingerprints) {
        ownReader = ownReader == null ? new RowReader() : ownReader;
        scan(run, ownReader, fingerprints);
    }

    /** The same, with the reader of the caller's thread. */
    public void scan(Bytes run, RowReader reader, Fingerprints fingerprints) {
        if (PackedRun.isPacked(run)) {
            PackedRun.open(run, block);
            ids.read(block.columns.ids, 0, count());
            block.names.pieces().definitions.hashes(key.source);
        } else {
            reader.read(run, null, block);
        }
        weight = PackedRun.weight(run);
        Dictionary names = block.names;
        fingerprint(key, names.series().hashes(key.series), names.sources().hashes(key.source), fingerprints);
    }

    /** Appends the fingerprints that the events have in a cluster with another key. */
    public void fingerprintUnder(IdentityKey other, Fingerprints into) {
        Dictionary names = block.names;
        fingerprint(
                other, names.series().hashesUnder(other.series), names.sources().hashesUnder(other.source), into);
    }

    private void fingerprint(IdentityKey under, long[] bySeries, long[] bySource, Fingerprints into) {
        ids.fingerprint(under, block.columns.series, bySeries, block.columns.sources, bySource, into);
    }

    IdentityKey key() {
        return key;
    }

    /** See {@link PackedRun#weight}. */
    int weight() {
        return weight;
    }

    public int count() {
        return block.columns.count;
    }

    /** It may be longer than the run. */
    public long[] timesNanos() {
        return block.columns.timesNanos;
    }

    public long timeS(int event) {
        return Math.floorDiv(timesNanos()[event], EventFormat.NANOS_PER_SECOND);
    }

    /** Known once the run is numbered. */
    public int bucket(int event) {
        return buckets[event];
    }

    /** The bucket of the event's tenant, valid or not. It needs no numbering. */
    public int tenantsBucket(int event) {
        return block.names.series().buckets()[block.columns.series[event]];
    }

    /** Whether a valid event of a numbered run got no number, because its tenant is past {@link LongNames}' limit. */
    public boolean isHeldBack(int event) {
        return seriesNumbers[block.columns.series[event]] == Numbering.ABSENT;
    }

    public int log(int event, Partitioner partitioner) {
        return partitioner.log(bucket(event), ids.ids, ids.idOffsets[event], ids.idLengths[event]);
    }

    /** See {@link Partitioner#idHash}. */
    public long idHash(int event) {
        return Partitioner.idHash(ids.ids, ids.idOffsets[event], ids.idLengths[event]);
    }

    public String tenant(int event) {
        return block.names.series().decode(block.columns.series[event]).getString();
    }

    /** About the length of the event as a row with its data as text. */
    public int rowBytes(int event) {
        return block.rowBytes(event);
    }

    /** A new reader that stands at such a row. */
    public EventReader reread(int event) {
        Encoder row = new Encoder(rowBytes(event) + 64);
        block.writeRow(event, row);
        EventReader reader = new EventReader(row.bytes());
        reader.next();
        return reader;
    }
}
