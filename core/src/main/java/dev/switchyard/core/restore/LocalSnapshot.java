package dev.switchyard.core.restore;

import dev.switchyard.protocol.Bytes;
import java.util.List;

/** One replica's snapshot, whose files stay as they are while it is uploaded. */
public record LocalSnapshot(long index, List<File> files) {
    public interface File {
        String name();

        long length();

        /** See {@link StoredFile#getMark}. It spares reading a file that an earlier snapshot had. */
        String mark();

        Bytes read(long offset, int length);
    }
}
