package dev.switchyard.server.ledger;

import dev.switchyard.core.ledger.reply.WindowRows;
import dev.switchyard.protocol.Bytes;
import java.util.ArrayList;
import java.util.List;

/** Keeps one window's rows in memory. */
record HeldRows(long limitBytes, List<Bytes> blocks) implements RowSink {
    HeldRows(long limitBytes) {
        this(limitBytes, new ArrayList<>());
    }

    @Override
    public void add(int window, Bytes block) {
        blocks.add(block);
    }

    WindowRows with(WindowRows head) {
        return new WindowRows(
                head.window(), head.header(), head.expired(), head.origin(), head.expired() ? List.of() : blocks);
    }
}
