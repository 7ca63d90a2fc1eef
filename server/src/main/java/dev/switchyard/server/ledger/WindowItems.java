package dev.switchyard.server.ledger;

import dev.switchyard.core.ledger.reply.WindowRows;
import dev.switchyard.core.ledger.reply.WindowScan;
import dev.switchyard.core.spill.Page;
import dev.switchyard.core.spill.Source;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.server.ledger.PagedReplies.Item;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Windows on the wire: for each, its head and then its blocks of rows. An instance reads one answer, page by page. */
final class WindowItems {
    private static final int HEAD = 0;
    private static final int OWNERS = 1;
    private static final int BLOCK = 2;

    private final List<WindowRead> reads = new ArrayList<>();
    private final ObjIntConsumer<Bytes> blocks;
    private @Nullable Epoch owners;

    /** @param blocks takes each with the number of its window */
    WindowItems(ObjIntConsumer<Bytes> blocks) {
        this.blocks = blocks;
    }

    /**
     * Each run of windows with one epoch spells it once. Its number is not enough: a restored window has another cluster's.
     *
     * @param owners one for each window, or none at all
     */
    static Source<Item> of(List<Optional<Epoch>> owners, List<Supplier<WindowScan>> windows) {
        return Source.<Integer>of(IntStream.range(0, windows.size()).boxed().toList())
                .flatMap(i -> {
                    Encoder head = new Encoder();
                    if (i < owners.size() && (i == 0 || !owners.get(i).equals(owners.get(i - 1)))) {
                        owners.get(i).ifPresent(epoch -> head.putByte(OWNERS).putBytes(EpochForms.encode(epoch)));
                    }
                    WindowScan scan = windows.get(i).get();
                    scan.head().write(head.putByte(HEAD));
                    return Source.<Item>of(List.of(page -> page.putRaw(head.bytes())))
                            .then(() -> scan.blocks().flatMap(WindowItems::items));
                });
    }

    /** History from before 0.3.0 has blocks of any size. */
    private static Source<Item> items(Bytes block) {
        return Page.pieces(block, 2 * Page.BYTES)
                .map(piece -> page -> page.putByte(BLOCK).putBytes(piece));
    }

    void read(Decoder in) {
        while (in.hasMore()) {
            switch (in.getByte()) {
                case OWNERS -> owners = EpochForms.decode(in.getBytes());
                case HEAD -> reads.add(new WindowRead(WindowRows.read(in), owners));
                default -> blocks.accept(in.getBytes(), reads.size() - 1);
            }
        }
    }

    /** Without their rows. */
    List<WindowRead> reads() {
        return reads;
    }
}
