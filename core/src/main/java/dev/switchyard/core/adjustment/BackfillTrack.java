package dev.switchyard.core.adjustment;

import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.MalformedException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Which buckets a step of a log's backfills is about, and so which part of the {@link BackfillCursor} it moves. */
public record BackfillTrack(Kind kind, Set<Integer> buckets) {
    public static final BackfillTrack ALL = new BackfillTrack(Kind.ALL_BUT, Set.of());

    /** The ledger's log stores a kind's place in this list. */
    private static final List<Kind> STORED = List.of(Kind.ALL_BUT, Kind.HOLD, Kind.ONLY);

    public enum Kind {
        /** It records the events of all other buckets. These must be just the ones that are held. */
        ALL_BUT,
        /** It records nothing, and holds one bucket back where the others are now. */
        HOLD,
        /** It records the events of one bucket that is held. */
        ONLY
    }

    public static BackfillTrack hold(int bucket) {
        return new BackfillTrack(Kind.HOLD, Set.of(bucket));
    }

    public static BackfillTrack only(int bucket) {
        return new BackfillTrack(Kind.ONLY, Set.of(bucket));
    }

    /** Those whose events it records. */
    public BucketSet computed() {
        BucketSet named = BucketSet.of(buckets.stream().mapToInt(Integer::intValue));
        return switch (kind) {
            case ALL_BUT -> named.complement();
            case HOLD -> BucketSet.NONE;
            case ONLY -> named;
        };
    }

    /** Of a kind that has one. */
    int bucket() {
        return buckets.iterator().next();
    }

    void write(Encoder out) {
        out.putVarint(STORED.indexOf(kind)).putList(new TreeSet<>(buckets), bucket -> out.putVarint(bucket));
    }

    static BackfillTrack read(Decoder in) {
        int kind = in.getInt();
        Set<Integer> buckets = Set.copyOf(in.getList(Decoder::getInt));
        if (kind >= STORED.size() || (STORED.get(kind) != Kind.ALL_BUT && buckets.size() != 1)) {
            throw new MalformedException("some adjustments have a track that this release does not know");
        }
        return new BackfillTrack(STORED.get(kind), buckets);
    }
}
