package dev.switchyard.raft;

import java.io.IOException;
import java.nio.file.Path;

/** A machine that can make one sound snapshot out of two that are damaged in different places. */
public interface Salvageable extends ReplicatedMachine {
    /** Whether its snapshot at this index is one that it can make again. */
    boolean canSalvage(long index);

    /**
     * Fills a folder with just what its own snapshot should hold. It may block for long, and runs beside all other calls.
     *
     * @param own its latest snapshot
     * @param peers another replica's, which may be older or newer. Both are sound but for files whose damage it bears.
     * @throws IOException if the two together lack anything
     */
    void salvage(Path own, Path peers, Path into) throws IOException;
}
