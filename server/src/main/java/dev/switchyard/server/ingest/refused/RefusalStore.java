package dev.switchyard.server.ingest.refused;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.DamageException;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactionOptionsFIFO;
import org.rocksdb.CompactionStyle;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One list of refused events on one node, by identity. Past its size, RocksDB deletes its oldest files. Each write carries
 * a marker with the count of the refusals before it, so the first marker left says how many went that way. One
 * thread uses it.
 */
final class RefusalStore implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RefusalStore.class);
    private static final byte MARKER_TAG = 0;
    private static final int FILES = 32;

    private final String self;
    private final CompactionOptionsFIFO fifo;
    private final BloomFilter filter;
    private final Options options;
    private final WriteOptions synced;
    private final RocksDB db;
    private final RefusalKeys keys = new RefusalKeys();
    private long written;
    private long skipped;

    RefusalStore(Path folder, String self, long maxBytes) throws IOException, RocksDBException {
        this.self = self;
        RocksDB.loadLibrary();
        Files.createDirectories(folder);
        fifo = new CompactionOptionsFIFO().setMaxTableFilesSize(maxBytes);
        filter = new BloomFilter(); // Each late event is looked up, in every file.
        options = new Options()
                .setTableFormatConfig(new BlockBasedTableConfig().setFilterPolicy(filter))
                .setCreateIfMissing(true)
                .setCompactionStyle(CompactionStyle.FIFO)
                .setCompactionOptionsFIFO(fifo)
                .setTtl(0) // The default would also drop events by age.
                .setWriteBufferSize(maxBytes / FILES)
                .setAllowFAllocate(false)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setKeepLogFileNum(2);
        synced = new WriteOptions().setSync(true);
        db = RocksDB.open(options, folder.toString());
        try (RocksIterator last = db.newIterator()) {
            last.seekForPrev(marker(Long.MAX_VALUE));
            last.status();
            if (last.isValid()) {
                Decoder in = StoredRefusal.open(last.value());
                written = in.getVarint();
                skipped = in.getVarint();
            }
        } catch (RocksDBException e) {
            close();
            throw e;
        }
    }

    /** Starts afresh if the folder is damaged. */
    static RefusalStore open(Path folder, String self, long maxBytes, Runnable onLoss)
            throws IOException, RocksDBException {
        try {
            return new RefusalStore(folder, self, maxBytes);
        } catch (RocksDBException e) {
            if (!isDamage(e)) {
                throw e;
            }
            setAside(folder, e);
            onLoss.run();
            return new RefusalStore(folder, self, maxBytes);
        }
    }

    static boolean isDamage(Exception failure) {
        return DamageException.isDamage(failure)
                || (failure instanceof RocksDBException rocks
                        && rocks.getStatus() != null
                        && rocks.getStatus().getCode() == Status.Code.Corruption);
    }

    /** Some of a damaged store's events may be nowhere else, so it is kept under another name. */
    static void setAside(Path folder, Exception damage) throws IOException {
        Path aside = folder.resolveSibling(folder.getFileName() + "-damaged-" + System.currentTimeMillis());
        Files.move(folder, aside);
        LOG.warn(
                "The store of refused events is damaged ({}). It is copied again from other nodes, and the old one is in {}",
                damage.getMessage(),
                aside);
    }

    /**
     * Returns once they are on disk.
     *
     * @param own how many invalid or early ones this node refused itself; their copies are counted where they came from.
     *     Every copy of a late one is counted, so that its loss is still known once the node that refused it is gone.
     */
    void add(List<Refusal> refusals, int own, long newlySkipped) throws RocksDBException {
        Map<ByteBuffer, Refusal> added = new HashMap<>();
        for (Refusal refusal : refusals) {
            ByteBuffer key = ByteBuffer.wrap(keys.of(refusal));
            if (!refusal.isSettled() && !refusal.isLate()) {
                added.put(key, refusal);
                continue;
            }
            Refusal before = added.containsKey(key) ? added.get(key) : get(key.array());
            if (refusal.isLate()) {
                // Written again even if the earlier one stays, so that it is the last to be dropped.
                added.put(key, before != null && before.isLate() ? Refusal.newer(before, refusal) : refusal);
            } else if (before != null) {
                // Only where it hides something, or a large backfill would push unbilled events out of the store.
                added.put(key, Refusal.settled(before.origin(), refusal.atS(), Bytes.EMPTY));
            }
        }
        write(added, own + (int) refusals.stream().filter(Refusal::isLate).count(), newlySkipped);
    }

    /** Adds those entries of another node's page that this store lacks, or has an older word on. */
    void merge(List<RefusalPage.Entry> entries) throws RocksDBException {
        Map<ByteBuffer, Refusal> added = new HashMap<>();
        int counted = 0;
        try (RocksIterator cursor = db.newIterator()) {
            cursor.seek(entries.get(0).key());
            for (RefusalPage.Entry entry : entries) {
                while (cursor.isValid() && Arrays.compareUnsigned(cursor.key(), entry.key()) < 0) {
                    cursor.next();
                }
                Refusal refusal = entry.refusal();
                boolean held = cursor.isValid() && Arrays.equals(cursor.key(), entry.key());
                if (!held || refusal.supersedes(StoredRefusal.decode(cursor.value(), self))) {
                    added.put(ByteBuffer.wrap(entry.key()), refusal);
                    boolean isOwn = !refusal.isSettled() && refusal.origin().equals(self);
                    counted += !held && (isOwn || refusal.isLate()) ? 1 : 0;
                }
            }
            cursor.status();
        }
        write(added, counted, 0);
    }

    private @Nullable Refusal get(byte[] key) throws RocksDBException {
        byte[] value = db.get(key);
        return value == null ? null : StoredRefusal.decode(value, self);
    }

    private void write(Map<ByteBuffer, Refusal> added, int counted, long newlySkipped) throws RocksDBException {
        if (added.isEmpty() && newlySkipped == 0) {
            return;
        }
        try (WriteBatch batch = new WriteBatch()) {
            for (Map.Entry<ByteBuffer, Refusal> entry : added.entrySet()) {
                batch.put(entry.getKey().array(), StoredRefusal.encode(entry.getValue()));
            }
            Encoder totals = StoredRefusal.start().putVarint(written + counted).putVarint(skipped + newlySkipped);
            batch.put(marker(written), totals.bytes().copy());
            db.write(synced, batch);
        }
        written += counted;
        skipped += newlySkipped;
    }

    /** Grows with each write, so that an older copy of the store has fewer. */
    long writes() {
        return db.getLatestSequenceNumber();
    }

    RefusalPage read(RefusalQuery query, long newlySkipped) throws RocksDBException {
        try (RocksIterator cursor = db.newIterator()) {
            cursor.seekToFirst();
            long trimmed = cursor.isValid() ? ByteBuffer.wrap(cursor.key()).getLong(1) : written;
            // Appending a zero gives the very next key.
            byte[] next = Arrays.copyOf(query.after(), query.after().length + 1);
            cursor.seek(Arrays.compareUnsigned(next, query.prefix()) > 0 ? next : query.prefix());
            List<RefusalPage.Entry> entries = new ArrayList<>();
            byte[] readTo = query.after();
            int listed = 0;
            for (long bytes = 0;
                    matches(cursor, query) && listed < query.maxEntries() && bytes < query.maxBytes();
                    cursor.next()) {
                byte[] value = cursor.value();
                Refusal refusal = StoredRefusal.decode(value, self);
                readTo = cursor.key();
                if (query.origins().contains(refusal.origin())) {
                    entries.add(new RefusalPage.Entry(readTo, refusal));
                    listed += refusal.isSettled() ? 0 : 1;
                }
                bytes += RefusalKeys.LENGTH + value.length;
            }
            cursor.status();
            return new RefusalPage(entries, matches(cursor, query) ? readTo : null, trimmed + skipped + newlySkipped);
        }
    }

    @Override
    public void close() {
        db.close();
        synced.close();
        options.close();
        filter.close();
        fifo.close();
    }

    private static boolean matches(RocksIterator cursor, RefusalQuery query) {
        return cursor.isValid() && Arrays.equals(Arrays.copyOf(cursor.key(), query.prefix().length), query.prefix());
    }

    private static byte[] marker(long writtenBefore) {
        return ByteBuffer.allocate(1 + Long.BYTES)
                .put(MARKER_TAG)
                .putLong(writtenBefore)
                .array();
    }
}
