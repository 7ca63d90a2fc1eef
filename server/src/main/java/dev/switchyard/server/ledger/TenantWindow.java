package dev.switchyard.server.ledger;

import dev.switchyard.core.ledger.Quick;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.ledger.reply.WindowRows;
import dev.switchyard.core.ledger.reply.WindowScan;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.runtime.Readers;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * One tenant's few rows in one window, as one small reply. Most reads want no more, and the code that pages any
 * number of rows costs more than they do. See journal/quick-reads.md.
 *
 * @param head with no blocks
 * @param owner of the tenant's bucket; empty until the window opens
 * @param rows each series once, in no order
 */
public record TenantWindow(WindowRows head, String owner, Bytes rows) {
    public static final int MOST_BYTES = 8 * 1024;

    static void writeQuery(Window window, String tenant, Encoder out) {
        out.putVarint(window.sizeS()).putSigned(window.startS()).putString(tenant);
    }

    static Question question(Decoder query) {
        Window window = new Window(query.getVarint(), query.getSigned());
        String tenant = query.getString();
        return Question.inTwoParts(
                        reads -> {
                            Epoch owners = reads.owners(window).orElse(null);
                            String owner = owners == null ? "" : owners.owner(Partitioner.bucket(tenant));
                            Supplier<WindowScan> scan = reads.windowLater(window, Selection.of(tenant), true);
                            return Quick.onlyIf(scan instanceof Quick, () -> encode(scan.get(), owner));
                        },
                        Readers::prompt)
                .after(null)
                .settledIf(reads -> reads.isSealed(window));
    }

    private static Bytes encode(WindowScan scan, String owner) {
        Encoder out = new Encoder(512).putString(owner);
        scan.head().write(out);
        int mostBytes = out.size() + MOST_BYTES;
        for (Bytes block = scan.blocks().next();
                block != null;
                block = scan.blocks().next()) {
            if (out.size() + block.length() > mostBytes) {
                return Bytes.EMPTY;
            }
            out.putRaw(block);
        }
        return out.bytes();
    }

    static Optional<TenantWindow> decode(Bytes reply) {
        if (reply.isEmpty()) {
            return Optional.empty();
        }
        Decoder in = new Decoder(reply);
        String owner = in.getString();
        return Optional.of(new TenantWindow(WindowRows.read(in), owner, in.getRest()));
    }
}
