package dev.switchyard.core.adjustment;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * Some bytes of a list of {@link AdjustmentBlock}s on their way into the ledger, which takes the list whole or not at all.
 *
 * @param attempt differs from every other list's, so that slices of two never mix
 * @param number counts from 0
 * @param finding what the guard must hear of if the list is taken; mostly empty
 */
public record AdjustmentSlice(Basis basis, long attempt, int number, boolean last, Bytes bytes, Bytes finding) {
    public static final int MAX_BYTES = 512 * 1024;

    /**
     * What the list was computed from, which is how the ledger knows a repeat.
     *
     * @param partition whose backfills they are; {@link #RESTATING} for restated windows
     * @param from the serial of the first of those entries; or the newest position that restating took into account
     * @param through the serial of the last
     */
    public record Basis(int partition, long from, long through) {
        static final int RESTATING = -1;

        public static Basis restating(long seenPosition) {
            return new Basis(RESTATING, seenPosition, 0);
        }
    }

    /** At least one, as an empty list still moves a partition's cursor. */
    public static List<AdjustmentSlice> cut(
            Basis basis, long attempt, List<AdjustmentBlock> blocks, Bytes finding, int sliceBytes) {
        Encoder all = new Encoder();
        all.putList(blocks, block -> block.write(all));
        List<AdjustmentSlice> slices = new ArrayList<>();
        for (int from = 0; from < all.size(); from += sliceBytes) {
            Bytes part = new Bytes(all.array(), from, Math.min(sliceBytes, all.size() - from));
            slices.add(new AdjustmentSlice(basis, attempt, slices.size(), part.end() == all.size(), part, finding));
        }
        return slices;
    }

    public void write(Encoder out) {
        out.putSigned(basis.partition).putVarint(basis.from).putVarint(basis.through);
        out.putFixed(attempt).putVarint(number).putBoolean(last).putBytes(bytes).putBytes(finding);
    }

    public static AdjustmentSlice read(Decoder in) {
        Basis basis = new Basis((int) in.getSigned(), in.getVarint(), in.getVarint());
        return new AdjustmentSlice(basis, in.getFixed(), in.getInt(), in.getBoolean(), in.getBytes(), in.getBytes());
    }
}
