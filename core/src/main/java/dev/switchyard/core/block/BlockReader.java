package dev.switchyard.core.block;

import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Steps through an {@link EventBlock} with no object for each event, and reads a column only when it is asked for. It offers
 * the events a few hundred at a time, so that their look-ups can be prefetched.
 */
public final class BlockReader {
    public static final int MAX_STRETCH = 256;

    /** Reads as columns of no events. */
    private static final Bytes NO_EVENTS = Bytes.of(new byte[48]);

    private final EventBlock block;
    private final Dictionary names;
    private final int count;
    final PackedNumbers series;
    final PackedNumbers sources;
    final long timeUnitNanos;
    final PackedNumbers times;
    final PackedNumbers scales;
    final PackedNumbers digits;
    final Bytes wideAmounts;
    private final Bytes lastColumns;
    private final Amount value = new Amount();
    private @Nullable IdColumn ids;
    private @Nullable RestReader rests;

    private int first;
    private int end;
    private int stretchStart;
    private int stretchEnd;
    private int at;
    private int runs;

    /** Keeps the compiler from dropping the loads in {@link #prefetch}. */
    long touched;

    /** The dictionary must have taken the block already. */
    public BlockReader(EventBlock block, Dictionary names) {
        this.block = block;
        this.names = names;
        Decoder in = new Decoder(block.events().isEmpty() ? NO_EVENTS : block.events());
        count = in.getInt();
        end = count;
        series = new PackedNumbers(in, count);
        sources = new PackedNumbers(in, count);
        timeUnitNanos = in.getVarint();
        times = new PackedNumbers(in, count);
        scales = new PackedNumbers(in, count);
        digits = new PackedNumbers(in, count);
        wideAmounts = in.getBytes();
        lastColumns = in.getRest();
    }

    /** The columns of series, times and amounts, laid out as a block whose other columns are blank. */
    static Bytes numbersOnly(Bytes columns) {
        Decoder in = new Decoder(columns);
        int count = in.getInt();
        PackedNumbers.skip(in, count);
        int sourcesAt = in.position();
        PackedNumbers.skip(in, count);
        int timesAt = in.position();
        in.getVarint();
        for (int column = 0; column < 3; column++) {
            PackedNumbers.skip(in, count);
        }
        in.getBytes();
        return new Encoder(in.position() - columns.offset() + NO_EVENTS.length())
                .putRaw(columns.array(), columns.offset(), sourcesAt - columns.offset())
                .putRaw(NO_EVENTS.array(), 0, PackedNumbers.BLANK_BYTES)
                .putRaw(columns.array(), timesAt, in.position() - timesAt)
                .putRaw(NO_EVENTS)
                .bytes();
    }

    /** For a block that defines all its own names. */
    public static BlockReader alone(EventBlock block) {
        return new BlockReader(block, Dictionary.empty().with(block));
    }

    /** One more reader of the same block, for another thread. The dictionary must not grow while both read. */
    public BlockReader another() {
        return only(first, end);
    }

    /** Another reader, of only the events at these places of the block. */
    public BlockReader only(int from, int until) {
        BlockReader some = new BlockReader(block, names);
        some.end = Math.min(count, until);
        some.first = Math.min(some.end, from);
        some.stretchEnd = some.first;
        some.at = some.first;
        return some;
    }

    public int count() {
        return end - first;
    }

    public boolean next() {
        return ++at < stretchEnd || nextStretch() > 0;
    }

    /** Moves to the first event of the next stretch, and returns how many it has: 0 at the end. */
    public int nextStretch() {
        stretchStart = stretchEnd;
        stretchEnd = Math.min(end, stretchStart + MAX_STRETCH);
        at = stretchStart;
        return stretchEnd - stretchStart;
    }

    /** Moves to any event of this stretch, counting from 0. */
    public void moveTo(int event) {
        at = stretchStart + event;
    }

    /** A bit for each of up to 64 events from this one of the stretch, set if its time is in the span. */
    public long within(int from, long startNanos, long endNanos) {
        int start = stretchStart + from;
        long least = -Math.floorDiv(-startNanos, timeUnitNanos);
        long most = Math.floorDiv(endNanos - 1, timeUnitNanos);
        return times.between(start, Math.min(Long.SIZE, stretchEnd - start), least, most);
    }

    /** Likewise if its tenant is in a set of buckets, which is given as words of bits. */
    public long inBuckets(int from, long[] set) {
        char[] buckets = names.series().buckets();
        long bits = 0;
        for (int event = Math.min(stretchEnd, stretchStart + from + Long.SIZE) - 1;
                event >= stretchStart + from;
                event--) {
            int bucket = buckets[series.getInt(event)];
            bits = 2 * bits + ((set[bucket >>> 6] >>> bucket) & 1);
        }
        return bits;
    }

    /** Reads all the events of a block that has not been begun. */
    public void fingerprintAll(IdentityKey key, Fingerprints into) {
        long[] bySeries = names.series().hashes(key.series);
        long[] bySource = names.sources().hashes(key.source);
        IdentityParts parts = new IdentityParts();
        int[] seriesNumbers = new int[Math.min(count, MAX_STRETCH)];
        int[] sourceNumbers = new int[seriesNumbers.length];
        for (int events = nextStretch(); events > 0; events = nextStretch()) {
            for (int i = 0; i < events; i++) {
                seriesNumbers[i] = series.getInt(stretchStart + i);
                sourceNumbers[i] = sources.getInt(stretchStart + i);
            }
            prefetch(seriesNumbers, events, bySeries);
            parts.read(ids(), stretchStart, events);
            parts.fingerprint(key, seriesNumbers, bySeries, sourceNumbers, bySource, into);
        }
    }

    /** Loads that do not depend on each other overlap, while look-ups would each wait for memory in turn. */
    private void prefetch(int[] numbers, int events, long[] bySeries) {
        long sum = 0;
        for (int i = 0; i < events; i++) {
            sum += bySeries[2 * numbers[i]];
        }
        touched = sum;
    }

    public Names seriesNames() {
        return names.series();
    }

    public int series() {
        return series.getInt(at);
    }

    /** The event's place in its block. */
    public int position() {
        return at;
    }

    public long timeNanos() {
        return times.get(at) * timeUnitNanos;
    }

    /** Changes with the next event. */
    public Amount value() {
        return readAmount(at, value);
    }

    /** Null if the event has none. */
    @Nullable
    BigDecimal amountOf(int event) {
        Amount amount = readAmount(event, new Amount());
        return amount.isAbsent() ? null : amount.toBigDecimal();
    }

    private Amount readAmount(int event, Amount into) {
        return EventColumns.readAmount(scales.getInt(event), digits.get(event), wideAmounts, into);
    }

    public Bytes tenantBytes() {
        return names.series().decode(series()).getBytes();
    }

    public String tenant() {
        return names.series().decode(series()).getString();
    }

    public String meter() {
        return names.series().meter(series());
    }

    public String source() {
        return names.sources().decode(sources.getInt(at)).getString();
    }

    public String id() {
        Bytes id = ids().spelled(at);
        return EventFormat.idText(id.array(), 0, id.length(), ids().storedLength(at) == 0);
    }

    private IdColumn ids() {
        if (ids == null) {
            IdColumn read = new IdColumn();
            read.growTo(count);
            readIds(read);
            ids = read;
        }
        return ids;
    }

    /** Returns a decoder that stands after them. */
    Decoder readIds(IdColumn into) {
        Decoder in = new Decoder(lastColumns);
        if (block.older()) {
            PieceFormat.readIds(in, count, block.shapes() == null, into);
        } else {
            into.read(in, count);
        }
        return in;
    }

    /** @param in stands after the ids */
    void readRests(Decoder in, RestColumn into) {
        if (block.shapes() != null) {
            names.shapes().readRests(in, count, into);
        } else if (block.older()) {
            PieceFormat.readRests(in, count, names.pieces(), into);
        } else {
            into.read(in, count);
        }
    }

    Dictionary names() {
        return names;
    }

    boolean isOlder() {
        return block.older();
    }

    /** How many events the whole block has. */
    int size() {
        return count;
    }

    public Instant time() {
        return Instant.ofEpochSecond(0, timeNanos());
    }

    /** The text as it was sent. It is put together again, so jobs use {@link #data} and {@link #attribute}. */
    public Bytes rest() {
        return rests().text(at);
    }

    /** A map of its own for each call, which stays this event's. It has the amount as {@code value}. */
    public Map<String, @Nullable Object> data() {
        return rests().data(at, this);
    }

    public @Nullable Object attribute(String name) {
        return rests().attributes(at).get(name);
    }

    /** Begins a run of a job, which gets none of the maps that an earlier one may have changed. */
    public void beginRun() {
        runs++;
        if (rests != null) {
            rests.forgetGiven();
        }
    }

    public int runsBegun() {
        return runs;
    }

    private RestReader rests() {
        if (rests == null) {
            Decoder in = new Decoder(lastColumns);
            rests = new RestReader(block.older() ? convertRests(in) : IdColumn.skip(in, count), count, names.pieces());
        }
        return rests;
    }

    private Decoder convertRests(Decoder in) {
        RestColumn column = new RestColumn();
        column.growTo(count);
        readRests(PieceFormat.skipIds(in, count, block.shapes() == null), column);
        Encoder out = new Encoder();
        new StoredRests.Writer().write(column, false, out);
        return new Decoder(out.putFixed(0).bytes());
    }
}
