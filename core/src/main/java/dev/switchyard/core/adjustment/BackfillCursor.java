package dev.switchyard.core.adjustment;

import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.block.EventRange;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Which of a log's backfilled events are adjustments. Its place is that of all the buckets that are not held.
 *
 * @param serial of the last entry whose events all are; 0 if there is none
 * @param begun the serial of the entry after it, if only some of its events are; otherwise 0
 * @param events how many of that entry's are, from its first on
 * @param held the buckets that were left behind at an event that could not be computed, each with a cursor of its own
 */
public record BackfillCursor(long serial, long begun, int events, Map<Integer, BackfillCursor> held) {
    public static final BackfillCursor START = new BackfillCursor(0, 0, 0);

    public BackfillCursor(long serial, long begun, int events) {
        this(serial, begun, events, Map.of());
    }

    /** The cursor whose place counts for that bucket. */
    public BackfillCursor of(int bucket) {
        return held.getOrDefault(bucket, this);
    }

    /** The track of the buckets that are not held. */
    public BackfillTrack others() {
        return new BackfillTrack(BackfillTrack.Kind.ALL_BUT, held.keySet());
    }

    /** The last entry up to which no bucket has an event left, held or not. */
    public long wholeThrough() {
        return held.values().stream().mapToLong(BackfillCursor::serial).reduce(serial, Math::min);
    }

    /** Where the next step must begin, in the oldest entry that is not wholly recorded. */
    public int firstEventOf(long entry) {
        return entry == begun ? events : 0;
    }

    /** The places of an entry that it has passed. */
    public EventRange passedOf(long entry) {
        return entry <= serial ? EventRange.ALL : new EventRange(0, firstEventOf(entry));
    }

    /** Those of an entry's events that are adjustments. */
    public List<EventRange> recordedOf(long entry, BlockReader all) {
        if (held.isEmpty()) {
            return List.of(passedOf(entry));
        }
        List<EventRange> ranges = new ArrayList<>();
        int from = 0;
        for (BlockReader event = all.another(); event.next(); ) {
            int bucket = event.seriesNames().buckets()[event.series()];
            if (event.position() >= of(bucket).passedOf(entry).until()) {
                ranges.add(new EventRange(from, event.position()));
                from = event.position() + 1;
            }
        }
        ranges.add(new EventRange(from, all.count()));
        ranges.removeIf(range -> range.from() == range.until());
        return ranges;
    }

    /** The last entry with any such event. */
    public long newest() {
        return Math.max(serial, begun);
    }

    /** A step begins at its sender's oldest unrecorded entry, so one that begins after its track's place leaves no gap. */
    public boolean takes(AdjustmentSlice.Basis step) {
        BackfillTrack track = step.track();
        return switch (track.kind()) {
            case ALL_BUT -> track.equals(others()) && isStartOf(step);
            case HOLD -> !held.containsKey(track.bucket()) && isStartOf(step);
            case ONLY ->
                held.containsKey(track.bucket())
                        && of(track.bucket()).isStartOf(step)
                        && !of(track.bucket()).movedBy(step).isPast(this);
        };
    }

    private boolean isStartOf(AdjustmentSlice.Basis step) {
        return step.from() > serial && step.events().from() == firstEventOf(step.from());
    }

    private boolean isPast(BackfillCursor other) {
        return newest() == other.newest()
                ? passedOf(newest()).until() > other.passedOf(newest()).until()
                : newest() > other.newest();
    }

    /** A bucket that has caught up is no longer held. */
    public BackfillCursor after(AdjustmentSlice.Basis step) {
        if (step.track().kind() == BackfillTrack.Kind.ALL_BUT) {
            return movedBy(step);
        }
        int bucket = step.track().bucket();
        Map<Integer, BackfillCursor> behind = new TreeMap<>(held);
        if (step.track().kind() == BackfillTrack.Kind.HOLD) {
            behind.put(bucket, new BackfillCursor(serial, begun, events));
        } else if (isPast(of(bucket).movedBy(step))) {
            behind.put(bucket, of(bucket).movedBy(step));
        } else {
            behind.remove(bucket);
        }
        return new BackfillCursor(serial, begun, events, behind);
    }

    private BackfillCursor movedBy(AdjustmentSlice.Basis step) {
        return step.events().isOpen()
                ? new BackfillCursor(step.through(), 0, 0, held)
                : new BackfillCursor(serial, step.from(), step.events().until(), held);
    }

    public Encoder write(Encoder out) {
        out.putVarint(serial).putVarint(begun).putVarint(events);
        return out.putList(
                new TreeMap<>(held).entrySet(), each -> each.getValue().write(out.putVarint(each.getKey())));
    }

    /** Releases up to 0.3 stored the serial alone. */
    static BackfillCursor decode(Bytes stored) {
        if (stored.isEmpty()) {
            return START;
        }
        Decoder in = new Decoder(stored);
        long serial = in.getVarint();
        return in.hasMore() ? read(new Decoder(stored)) : new BackfillCursor(serial, 0, 0);
    }

    /** A stored one may end before its held buckets. */
    public static BackfillCursor read(Decoder in) {
        return new BackfillCursor(in.getVarint(), in.getVarint(), in.getInt(), in.hasMore() ? readHeld(in) : Map.of());
    }

    private static Map<Integer, BackfillCursor> readHeld(Decoder in) {
        return in.getList(each -> Map.entry(each.getInt(), read(each))).stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }
}
