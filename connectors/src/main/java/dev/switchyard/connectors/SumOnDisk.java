package dev.switchyard.connectors;

import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.core.rows.Row;
import dev.switchyard.core.rows.RowFolder;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.spill.Page;
import dev.switchyard.core.spill.RowSorter;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.storage.DiskRowFiles;
import dev.switchyard.storage.Folders;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Consumer;

/** Adds up replies of stored rows in temporary files, for a tenant or a bucket whose rows do not fit the heap. */
public final class SumOnDisk implements AutoCloseable {
    /** Far more than any row takes. */
    private static final int SLICE_BYTES = 1 << 20;

    private final Path folder = Files.createTempDirectory("switchyard-rows");
    private final DiskRowFiles files = new DiskRowFiles(folder.resolve("rows"), null, () -> 0);
    private final RowSorter sorter = new RowSorter(files);

    public SumOnDisk() throws IOException {}

    /** The reply is saved first, since one that breaks off is asked for again. */
    public void add(ClusterApi api, String path) throws IOException {
        Path reply = folder.resolve("reply");
        api.download(path, reply);
        try (InputStream in = Files.newInputStream(reply)) {
            byte[] buffer = new byte[2 * SLICE_BYTES];
            int held = in.readNBytes(buffer, 0, buffer.length);
            while (held > 0) {
                int taken = Objects.requireNonNull(Page.cut(new Bytes(buffer, 0, held), SLICE_BYTES)
                                .next())
                        .length();
                sorter.add(0, new Bytes(buffer, 0, taken));
                held -= taken;
                System.arraycopy(buffer, taken, buffer, 0, held);
                held += in.readNBytes(buffer, held, buffer.length - held);
            }
        }
    }

    /** In order, after the last reply. */
    public void fold(Consumer<Row> out) {
        RowFolder rows = new RowFolder(out);
        forEachStored(rows::add);
        rows.flush();
    }

    /** Likewise, with a row for each member of a distinct meter. */
    public void forEachStored(Consumer<RowReader> out) {
        sorter.pages().forEach(page -> {
            for (RowReader row = new RowReader(page.rows()); row.next(); ) {
                out.accept(row);
            }
        });
    }

    @Override
    public void close() throws IOException {
        files.close();
        Folders.delete(folder);
    }
}
