package dev.switchyard.core.block;

import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Map;
import java.util.function.IntUnaryOperator;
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
    private final PackedNumbers series;
    private final PackedNumbers sources;
    private final long timeUnitNanos;
    private final PackedNumbers times;
    private final PackedNumbers scales;
    private final PackedNumbers digits;
    private final Bytes wideAmounts;
    private final PackedNumbers idLengths;
    private final Bytes storedIds;
    private final Bytes lastColumns;
    private final Amount value = new Amount();
    private @Nullable Bytes wholeIds;
    private int @Nullable [] idStarts;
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
        idLengths = new PackedNumbers(in, count);
        storedIds = in.getBytes();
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
        IdentityParts parts = new IdentityParts(Math.min(count, MAX_STRETCH));
        Bytes ids = ids();
        int idStart = ids.offset();
        while (nextStretch() > 0) {
            prefetch(bySeries);
            parts.clear();
            for (int event = stretchStart; event < stretchEnd; event++) {
                int name = 2 * series.getInt(event);
                int source = 2 * sources.getInt(event);
                long high = bySeries[name] + bySource[source];
                long low = bySeries[name + 1] + bySource[source + 1];
                idStart += parts.add(high, low, idStart, idLengths.getInt(event));
            }
            parts.fingerprint(key, ids.array(), into);
        }
    }

    /** Loads that do not depend on each other overlap, while look-ups would each wait for memory in turn. */
    private void prefetch(long[] bySeries) {
        long sum = 0;
        for (int event = stretchStart; event < stretchEnd; event++) {
            sum += bySeries[2 * series.getInt(event)];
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
        int scale = scales.getInt(event);
        if (scale >= 0) {
            return into.set(digits.get(event), scale);
        }
        if (scale == ColumnWriter.ABSENT) {
            return into.setAbsent();
        }
        Decoder in = new Decoder(wideAmounts);
        in.skip(digits.getInt(event));
        into.read(in);
        return into;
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
        return EventFormat.idText(ids().array(), idOffset(), idLength(at), hasPackedId(at));
    }

    private int idOffset() {
        int[] starts = idStarts == null ? findIdStarts() : idStarts;
        idStarts = starts;
        return ids().offset() + starts[at];
    }

    /** With the pieces of this block's rests, which a block of an old format defines only once they are read. */
    Dictionary names() {
        rests();
        return names;
    }

    int sourceNumber() {
        return sources.getInt(at);
    }

    /** @param pieces from the place of a piece among this dictionary's definitions to its place among the writer's */
    void copyAllButNames(ColumnWriter into, IntUnaryOperator pieces) {
        into.addTime(timeNanos());
        into.addAmount(value());
        into.ids.add(ids().array(), idOffset(), idLengths.getInt(at));
        into.rests.addCopy(rests(), at, pieces);
    }

    private Bytes ids() {
        if (wholeIds == null) {
            wholeIds = block.shapes() == null
                    ? IdColumn.expand(idLengths, storedIds, new Decoder(lastColumns), count)
                    : storedIds;
        }
        return wholeIds;
    }

    private int[] findIdStarts() {
        int[] starts = new int[count];
        for (int event = 1; event < count; event++) {
            starts[event] = starts[event - 1] + idLength(event - 1);
        }
        return starts;
    }

    private boolean hasPackedId(int event) {
        return idLengths.get(event) == IdColumn.PACKED;
    }

    private int idLength(int event) {
        return hasPackedId(event) ? EventFormat.UUID_BYTES : idLengths.getInt(event);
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
            in = block.shapes() == null
                    ? IdColumn.skipPrefix(in, count)
                    : new Decoder(names.shapes().convert(in, count));
            rests = new RestReader(in, count, names.pieces());
        }
        return rests;
    }
}
