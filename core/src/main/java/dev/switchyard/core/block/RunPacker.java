package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.MalformedException;

/** Makes {@link PackedRun}s. For one thread. */
public final class RunPacker {
    private final RowReader reader = new RowReader();
    private final OpenBlock block = new OpenBlock();
    private final Encoder columns = new Encoder();

    /**
     * Returns a new array. Or it returns the run itself, if that is packed already or has a fault, which is its leader's to tell.
     *
     * @param run with the definitions of its pieces, if it has any
     */
    public Bytes pack(Bytes run) {
        try {
            reader.readToSend(run, block);
        } catch (MalformedException e) {
            return run;
        }
        if (block.columns.count == 0 || !block.invalid.isEmpty()) {
            return run;
        }
        columns.truncate(0);
        return PackedRun.encode(block.toBlock(columns), run.length());
    }
}
