package dev.switchyard.storage;

import dev.switchyard.core.spill.Page;
import dev.switchyard.core.spill.Source;
import dev.switchyard.protocol.Window;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * The pages of large windows, each window in one table file of a column family that holds nothing else. No two overlap,
 * so RocksDB never writes one again, as it would several times in the main family. See journal/row-store.md.
 */
record LargeWindows(RocksDB db, ColumnFamilyHandle family, Options options, Path draft) {
    /** Smaller ones would make too many files, each of which every snapshot links. */
    static final int LEAST_BYTES = 8 << 20;

    void put(Window window, Source<Page> pages) throws RocksDBException {
        try (EnvOptions environment = new EnvOptions().setAllowFallocate(false);
                SstFileWriter file = new SstFileWriter(environment, options);
                IngestExternalFileOptions moving = new IngestExternalFileOptions().setMoveFiles(true)) {
            file.open(draft.toString());
            int number = 0;
            for (Page page = pages.next(); page != null; page = pages.next()) {
                file.put(SealedKeys.page(window, page, ++number), page.wholeArray());
            }
            file.finish();
            db.ingestExternalFile(family, List.of(draft.toString()), moving);
        }
    }

    void drop(Window first, Window kept) throws RocksDBException {
        db.deleteFilesInRanges(family, List.of(SealedKeys.block(first, 0), SealedKeys.block(kept, 0)), false);
    }
}
