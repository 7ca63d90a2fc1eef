package dev.switchyard.server.ledger;

import dev.switchyard.core.ledger.reply.WindowScan;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.spill.Source;
import dev.switchyard.protocol.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Adds up windows where their rows lie, so that a month's export moves a few windows' worth of them. */
final class WindowSums {
    /** Keeps the work for one page of an answer well within its caller's patience. */
    static final int MOST_WINDOWS = 64;

    private static final long TABLE_BYTES =
            Math.min(8 << 20, Runtime.getRuntime().maxMemory() / 128);

    private WindowSums() {}

    /** The same windows, of which the last has the rows of all. A series comes more than once only if they are many. */
    static List<Supplier<WindowScan>> inLast(List<Supplier<WindowScan>> windows) {
        List<WindowScan> scans = windows.stream().map(Supplier::get).toList();
        Source<Bytes> blocks = Source.<WindowScan>of(scans).flatMap(WindowScan::blocks);
        List<Supplier<WindowScan>> summed = new ArrayList<>();
        for (WindowScan scan : scans) {
            Source<Bytes> own = summed.size() < scans.size() - 1 ? Source.empty() : sumsOf(blocks);
            summed.add(() -> new WindowScan(scan.head(), own));
        }
        return summed;
    }

    private static Source<Bytes> sumsOf(Source<Bytes> blocks) {
        return () -> {
            RowTable table = new RowTable();
            for (Bytes block = blocks.next();
                    block != null;
                    block = table.memoryBytes() < TABLE_BYTES ? blocks.next() : null) {
                table.addAll(block);
            }
            return table.size() == 0 ? null : table.encode();
        };
    }
}
