package dev.switchyard.core.adjustment;

import dev.switchyard.core.block.EventRange;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.MalformedException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Some bytes of a list of {@link AdjustmentBlock}s on their way into the ledger, which takes the list whole or not at all.
 *
 * @param attempt differs from every other list's, so that slices of two never mix
 * @param number counts from 0
 * @param finding what the guard must hear of if the list is taken; mostly empty
 * @param run 0, except in the entries with which release 0.4 restated
 */
public record AdjustmentSlice(
        Basis basis, long attempt, int number, boolean last, Bytes bytes, Bytes finding, long run) {
    public static final int MAX_BYTES = 512 * 1024;

    private static final int LAST = 1;
    /** The rest of its basis follows. Releases up to 0.3 wrote no more than its first three parts. */
    private static final int WHOLE_BASIS = 2;

    private static final int OF_A_RUN = 4;
    /** Without it, its track is all buckets. */
    private static final int ON_A_TRACK = 8;
    /** From the third cluster version on. */
    private static final int WITH_EPOCH = 16;

    /**
     * What the list was computed from, which is how the ledger knows a repeat.
     *
     * @param partition whose backfills they are. Releases up to 0.4 sent their corrections with negative ones.
     * @param from the serial of the first of those entries
     * @param through the serial of the last
     * @param events where they begin in the first entry, and end; inside an entry only if it is the only one
     * @param head the number of the newest, since heads decide who computes a backfill
     * @param builds by version, the build that computed the rows
     * @param track the buckets of those events that it is about
     * @param epoch the newest when it was planned, if a later recompute outdates it whichever builds it names; otherwise 0
     */
    public record Basis(
            int partition,
            long from,
            long through,
            EventRange events,
            long head,
            Map<String, String> builds,
            BackfillTrack track,
            long epoch) {

        public Basis(
                int partition,
                long from,
                long through,
                EventRange events,
                long head,
                Map<String, String> builds,
                BackfillTrack track) {
            this(partition, from, through, events, head, builds, track, 0);
        }

        public Basis(int partition, long from, long through, EventRange events, long head, Map<String, String> builds) {
            this(partition, from, through, events, head, builds, BackfillTrack.ALL);
        }

        public Basis(int partition, long from, long through) {
            this(partition, from, through, EventRange.ALL, 0, Map.of());
        }
    }

    /** It changes nothing, and is answered as any other. */
    public static AdjustmentSlice askingHowItStands(int partition) {
        return new AdjustmentSlice(new Basis(partition, 0, 0), 0, 0, true, Bytes.EMPTY, Bytes.EMPTY, 0);
    }

    /** At least one, as an empty list still moves a partition's cursor. */
    public static List<AdjustmentSlice> cut(
            Basis basis, long attempt, List<AdjustmentBlock> blocks, Bytes finding, int sliceBytes) {
        return cut(basis, attempt, new AdjustmentList(blocks), finding, sliceBytes);
    }

    public static List<AdjustmentSlice> cut(
            Basis basis, long attempt, AdjustmentList list, Bytes finding, int sliceBytes) {
        List<Bytes> parts = list.inSlices(sliceBytes);
        return IntStream.range(0, parts.size())
                .mapToObj(i -> new AdjustmentSlice(basis, attempt, i, i == parts.size() - 1, parts.get(i), finding, 0))
                .toList();
    }

    public void write(Encoder out) {
        out.putSigned(basis.partition).putVarint(basis.from).putVarint(basis.through);
        boolean onATrack = !basis.track.equals(BackfillTrack.ALL);
        out.putFixed(attempt)
                .putVarint(number)
                .putByte(WHOLE_BASIS
                        | (last ? LAST : 0)
                        | (run == 0 ? 0 : OF_A_RUN)
                        | (onATrack ? ON_A_TRACK : 0)
                        | (basis.epoch == 0 ? 0 : WITH_EPOCH));
        basis.events.write(out).putVarint(basis.head);
        out.putList(
                new TreeMap<>(basis.builds).entrySet(),
                each -> out.putString(each.getKey()).putString(each.getValue()));
        if (onATrack) {
            basis.track.write(out);
        }
        if (basis.epoch != 0) {
            out.putVarint(basis.epoch);
        }
        out.putBytes(bytes).putBytes(finding);
        if (run != 0) {
            out.putFixed(run);
        }
    }

    public static AdjustmentSlice read(Decoder in) {
        Basis basis = new Basis((int) in.getSigned(), in.getVarint(), in.getVarint());
        long attempt = in.getFixed();
        int number = in.getInt();
        int flags = in.getByte();
        if (flags > (WITH_EPOCH | ON_A_TRACK | OF_A_RUN | WHOLE_BASIS | LAST)) {
            throw new MalformedException("some adjustments have a format that this release does not know");
        }
        if ((flags & WHOLE_BASIS) != 0) {
            basis = new Basis(
                    basis.partition,
                    basis.from,
                    basis.through,
                    EventRange.read(in),
                    in.getVarint(),
                    builds(in),
                    (flags & ON_A_TRACK) == 0 ? BackfillTrack.ALL : BackfillTrack.read(in),
                    (flags & WITH_EPOCH) == 0 ? 0 : in.getVarint());
        }
        return new AdjustmentSlice(
                basis,
                attempt,
                number,
                (flags & LAST) != 0,
                in.getBytes(),
                in.getBytes(),
                (flags & OF_A_RUN) == 0 ? 0 : in.getFixed());
    }

    private static Map<String, String> builds(Decoder in) {
        return in.getList(each -> Map.entry(each.getString(), each.getString())).stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }
}
