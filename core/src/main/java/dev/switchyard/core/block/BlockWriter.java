package dev.switchyard.core.block;

import dev.switchyard.core.partition.Fingerprints;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;

/** Writes a run of {@link EventBlock}s that share their numbering. It checks each name once, when it first meets it. */
public final class BlockWriter {
    /** What {@link #add} returns for an event that breaks a limit. */
    public static final int INVALID = -1;

    private static final int MEDIUM_LIMIT = 1 << 24;

    private final IdentityKey key;
    private final Numbering series;
    private final Numbering sources;
    private final RecentNames recentSources;
    private final Encoder events = new Encoder();
    private boolean fresh = true;
    private long baseS;

    public BlockWriter(IdentityKey key) {
        this.key = key;
        series = new Numbering(key.series);
        sources = new Numbering(key.source);
        recentSources = new RecentNames(sources);
    }

    /** Times near this one take fewer bytes. It has no effect on a block that has begun. */
    public void near(long timeS) {
        if (events.size() == 0) {
            baseS = timeS;
        }
    }

    /** Appends the event and its fingerprint, and returns its bucket; or appends nothing and returns {@link #INVALID}. */
    public int add(EventReader event, Fingerprints fingerprints) {
        if (!event.isValid()) {
            return INVALID;
        }
        int start = events.size();
        begin(event, fingerprints);
        return finish(series.find(series.high, series.low), start, event);
    }

    /**
     * The first half of {@link #add}, for many events in a row: it leaves out the look-up of the series, which is likely
     * to miss the cache. An event that breaks a limit gets a meaningless fingerprint and no record.
     *
     * @param names takes the hash of the series
     */
    public void addUnnumbered(EventReader event, Fingerprints fingerprints, Fingerprints names) {
        if (!begin(event, fingerprints)) {
            fingerprints.add(fingerprints.size(), fingerprints.size());
        }
        names.add(series.high, series.low);
    }

    /** Readies the memory that numbering these series will need. */
    public void prefetch(Fingerprints names, int from, int until) {
        series.prefetch(names, from, until);
    }

    /** Completes an unnumbered record and returns its bucket, if its series is known; otherwise returns {@link #INVALID}. */
    public int numberIfKnown(int recordStart, long nameHigh, long nameLow) {
        long found = series.find(nameHigh, nameLow);
        return found == Numbering.ABSENT ? INVALID : number(recordStart, found);
    }

    /** Completes the record whose series {@link #numberIfKnown} has just missed. If it is invalid, it must be cut out. */
    public int numberAnew(int recordStart, EventReader event) {
        return event.isValid() ? finish(Numbering.ABSENT, recordStart, event) : INVALID;
    }

    private boolean begin(EventReader event, Fingerprints fingerprints) {
        byte[] raw = event.array();
        long source = recentSources.find(raw, event.sourceKeyOffset(), event.sourceKeyLength());
        if (source == Numbering.ABSENT ? !event.isValid() : !event.isValidBesideNames()) {
            return false;
        }
        if (source == Numbering.ABSENT) {
            source = sources.define(raw, event.sourceKeyOffset(), event.sourceKeyLength(), 0);
        }
        series.hash(raw, event.keyOffset(), event.seriesLength());
        write(event, source);
        key.fingerprint(
                series.high + sources.high,
                series.low + sources.low,
                raw,
                event.idOffset(),
                event.idLength(),
                event.hasPackedId(),
                fingerprints);
        return true;
    }

    private int finish(long found, int recordStart, EventReader event) {
        return number(
                recordStart,
                found != Numbering.ABSENT
                        ? found
                        : series.define(event.array(), event.keyOffset(), event.seriesLength(), event.bucket()));
    }

    private int number(int recordStart, long found) {
        byte[] records = events.array();
        int number = (int) found & EventBlock.NUMBER_MASK;
        records[recordStart] = (byte) number;
        records[recordStart + 1] = (byte) (number >>> 8);
        records[recordStart + 2] |= (byte) (number >>> 16);
        return (int) (found >>> 20);
    }

    private void write(EventReader event, long source) {
        long baseNanos = baseS * EventFormat.NANOS_PER_SECOND;
        long ms = (event.timeNanos() - baseNanos) / EventBlock.NANOS_PER_MS;
        boolean nearTime = ms == ms << 40 >> 40 && baseNanos + ms * EventBlock.NANOS_PER_MS == event.timeNanos();
        Amount value = event.value();
        boolean smallValue = value.isNarrow()
                && !value.isAbsent()
                && value.scale() == 0
                && value.unscaled() >= 0
                && value.unscaled() < MEDIUM_LIMIT;
        Bytes rest = event.rest();
        events.putMedium((nearTime ? 0 : EventBlock.FAR_TIME)
                | (event.hasPackedId() ? 0 : EventBlock.TEXT_ID)
                | (smallValue ? 0 : EventBlock.ANY_VALUE)
                | (rest.isEmpty() ? 0 : EventBlock.HAS_REST));
        events.putVarint(source);
        if (nearTime) {
            events.putMedium((int) ms);
        } else {
            events.putFixed(event.timeNanos());
        }
        if (event.hasPackedId()) {
            events.putFixed(Decoder.fixedAt(event.array(), event.idOffset()));
            events.putFixed(Decoder.fixedAt(event.array(), event.idOffset() + Long.BYTES));
        } else {
            events.putBytes(event.array(), event.idOffset(), event.idLength());
        }
        if (smallValue) {
            events.putMedium((int) value.unscaled());
        } else {
            value.write(events);
        }
        if (!rest.isEmpty()) {
            events.putBytes(rest);
        }
    }

    /** The block's events so far. Whole records may be cut out of it: their names stay defined, which does no harm. */
    public Encoder events() {
        return events;
    }

    public int bytes() {
        return events.size() + series.definedBytes() + sources.definedBytes();
    }

    /**
     * Ends the block. Its bytes are valid until the next event is added.
     *
     * @param renumber whether the next block must be readable without this one
     */
    public EventBlock take(boolean renumber) {
        EventBlock block = new EventBlock(fresh, baseS, series.takeDefined(), sources.takeDefined(), events.bytes());
        events.truncate(0);
        fresh = renumber || series.isNearlyFull() || sources.isNearlyFull();
        if (fresh) {
            series.clear();
            sources.clear();
            recentSources.clear();
        }
        return block;
    }
}
