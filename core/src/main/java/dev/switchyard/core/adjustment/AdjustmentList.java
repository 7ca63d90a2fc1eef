package dev.switchyard.core.adjustment;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.util.List;
import java.util.stream.IntStream;

/** Adjustments that the ledger takes whole or not at all, and the leeway that they use. */
public record AdjustmentList(List<AdjustmentBlock> blocks, List<Leeway> leeway) {
    public AdjustmentList(List<AdjustmentBlock> blocks) {
        this(blocks, List.of());
    }

    /** Its bytes, in at least one slice. */
    public List<Bytes> inSlices(int sliceBytes) {
        Encoder all = new Encoder();
        all.putList(blocks, block -> block.write(all));
        Leeway.writeAll(leeway, all);
        return IntStream.iterate(0, from -> from < all.size(), from -> from + sliceBytes)
                .mapToObj(from -> new Bytes(all.array(), from, Math.min(sliceBytes, all.size() - from)))
                .toList();
    }

    static AdjustmentList decode(Bytes bytes) {
        Decoder in = new Decoder(bytes);
        return new AdjustmentList(in.getList(AdjustmentBlock::read), Leeway.readAll(in));
    }
}
