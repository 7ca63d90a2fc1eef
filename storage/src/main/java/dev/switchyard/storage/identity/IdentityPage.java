package dev.switchyard.storage.identity;

import dev.switchyard.core.partition.CarriedIdentities;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A piece of a store's identities, for a backup. Between two pages files may be joined or forgotten, and another replica
 * may come to answer. Some identities then come twice, and none is left out.
 *
 * @param fingerprints as in {@link CarriedIdentities}
 */
public record IdentityPage(Bytes fingerprints, long keepThrough, long latestS, Place next) {
    private static final int ENTRIES = 80_000;

    /**
     * @param afterIndex the generations up to this log index have been read
     * @param file what has been read of the next: its files before this one, and this one up to the block
     */
    public record Place(long afterIndex, String file, int block) {
        public static final Place START = new Place(-1, "", 0);

        public Encoder write(Encoder out) {
            return out.putSigned(afterIndex).putString(file).putVarint(block);
        }

        public static Place read(Decoder in) {
            return new Place(in.getSigned(), in.getString(), in.getInt());
        }
    }

    static @Nullable IdentityPage read(List<Segment> all, Place from) {
        List<Segment> left = all.stream()
                .filter(segment -> endOf(segment).index() > from.afterIndex)
                .toList();
        if (left.isEmpty()) {
            return null;
        }
        int known = left.stream().map(IdentityPage::nameOf).toList().indexOf(from.file);
        int at = Math.max(0, known);
        Segment segment = left.get(at);
        int blocks = segment.header().blocks();
        int first = known < 0 ? 0 : from.block;
        int end = (int) Math.min(blocks, first + Math.max(1, (long) blocks * ENTRIES / Math.max(1, segment.count())));
        Encoder out = new Encoder();
        try (SegmentReader reader = new SegmentReader()) {
            reader.read(segment, first, end, blocks, some -> {
                for (int i = 0; i < some.size; i++) {
                    CarriedIdentities.putFingerprint(some.highs[i], some.lows[i], out);
                }
            });
        }
        Place next;
        if (end < blocks) {
            next = new Place(from.afterIndex, nameOf(segment), end);
        } else if (segment.header().end() == null) {
            next = new Place(from.afterIndex, nameOf(left.get(at + 1)), 0);
        } else {
            next = new Place(endOf(segment).index(), "", 0);
        }
        return new IdentityPage(
                out.bytes(), endOf(segment).keepThrough(), segment.times().latestS(), next);
    }

    /** Replicas of releases before 0.3 gave one name to files that they had cut differently. */
    private static String nameOf(Segment segment) {
        return segment.file().getFileName() + ":" + segment.count();
    }

    private static Segment.End endOf(Segment segment) {
        return Objects.requireNonNull(segment.generationEnd());
    }
}
