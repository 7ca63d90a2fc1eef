package dev.switchyard.server.ledger;

import dev.switchyard.core.ledger.LedgerState;
import dev.switchyard.protocol.Bytes;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The file that holds the ledger's unsealed state in a snapshot: length-prefixed frames.  */
final class LedgerSnapshot {
    private static final String FILE = "state";

    private LedgerSnapshot() {}

    static void write(Path folder, List<Bytes> frames) throws IOException {
        try (DataOutputStream out =
                new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(folder.resolve(FILE))))) {
            for (Bytes frame : frames) {
                out.writeInt(frame.length());
                out.write(frame.array(), frame.offset(), frame.length());
            }
        }
    }

    /** Returns the file's size. */
    static long read(Path folder, LedgerState state) throws IOException {
        try (DataInputStream in =
                new DataInputStream(new BufferedInputStream(Files.newInputStream(folder.resolve(FILE))))) {
            state.read(() -> {
                try {
                    byte[] frame = new byte[in.readInt()];
                    in.readFully(frame);
                    return Bytes.of(frame);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        }
        return Files.size(folder.resolve(FILE));
    }
}
