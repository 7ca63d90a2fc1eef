package dev.switchyard.routing;

import dev.switchyard.protocol.*;
import java.util.Map;

/** What a gateway's router does for each event, for Stages. */
public final class Sorter {
    private static final Partitioner THREE = new Partitioner(200, 3, 1);
    private final byte[] array = new byte[1 << 20];
    private Chunk chunk = new Chunk(0, 0, array);

    /** Returns how many events have gathered. */
    public int add(Bytes run, int count, PieceTable pieces) {
        Split split = new Split(run, new Delivery(count, Map.of()), THREE, pieces);
        for (int share = 0; share < split.shares(); share++) {
            chunk.add(split, split.firstSlot(share), split.endSlot(share));
        }
        return chunk.count();
    }

    public Bytes take() {
        Bytes run = chunk.run();
        chunk = new Chunk(0, 0, array);
        return run;
    }
}
