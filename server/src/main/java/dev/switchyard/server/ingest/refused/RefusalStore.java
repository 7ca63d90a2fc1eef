package dev.switchyard.server.ingest.refused;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Verdict;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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
 * a marker with the count of the node's own refusals before it, so the first marker left says how many went that way. One
 * thread uses it.
 */
final class RefusalStore implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RefusalStore.class);
    private static final int FORMAT = 2;
    /** Has only a time and an event, which was too late. */
    private static final int FIRST_FORMAT = 1;

    private static final byte MARKER_TAG = 0;
    private static final int FILES = 32;

    private final CompactionOptionsFIFO fifo;
    private final Options options;
    private final WriteOptions unsynced;
    private final RocksDB db;
    private final RefusalKeys keys = new RefusalKeys();
    private long written;
    private long skipped;

    RefusalStore(Path folder, long maxBytes) throws IOException, RocksDBException {
        RocksDB.loadLibrary();
        Files.createDirectories(folder);
        fifo = new CompactionOptionsFIFO().setMaxTableFilesSize(maxBytes);
        options = new Options()
                .setCreateIfMissing(true)
                .setCompactionStyle(CompactionStyle.FIFO)
                .setCompactionOptionsFIFO(fifo)
                .setTtl(0) // The default would also drop events by age.
                .setWriteBufferSize(maxBytes / FILES)
                .setAllowFAllocate(false)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setKeepLogFileNum(2);
        unsynced = new WriteOptions();
        db = RocksDB.open(options, folder.toString());
        try (RocksIterator last = db.newIterator()) {
            last.seekForPrev(marker(Long.MAX_VALUE));
            last.status();
            if (last.isValid()) {
                Decoder in = open(last.value());
                written = in.getVarint();
                skipped = in.getVarint();
            }
        } catch (RocksDBException e) {
            close();
            throw e;
        }
    }

    /** Starts afresh if the folder is damaged. Some of its events may be nowhere else, so it is kept under another name. */
    static RefusalStore open(Path folder, long maxBytes) throws IOException, RocksDBException {
        try {
            return new RefusalStore(folder, maxBytes);
        } catch (RocksDBException e) {
            if (e.getStatus() == null || e.getStatus().getCode() != Status.Code.Corruption) {
                throw e;
            }
            Path aside = folder.resolveSibling(folder.getFileName() + "-damaged-" + System.currentTimeMillis());
            Files.move(folder, aside);
            LOG.warn(
                    "The store of refused events is damaged ({}). It starts afresh, and the old one is in {}",
                    e.getMessage(),
                    aside);
            return new RefusalStore(folder, maxBytes);
        }
    }

    /**
     * The write survives the process at once, and the machine after {@link #sync}.
     *
     * @param own how many of them this node refused itself; copies are counted where they came from
     */
    void add(List<Refusal> refusals, int own, long newlySkipped) throws RocksDBException {
        long count = written + own;
        Set<ByteBuffer> added = new HashSet<>();
        try (WriteBatch batch = new WriteBatch()) {
            for (Refusal refusal : refusals) {
                byte[] key = keys.of(refusal);
                if (!refusal.isSettled()) {
                    batch.put(key, refusal.write(start()).bytes().copy());
                    added.add(ByteBuffer.wrap(key));
                } else if (added.contains(ByteBuffer.wrap(key)) || db.get(key) != null) {
                    // Only where it hides something, or a large backfill would push unbilled events out of the store.
                    batch.put(
                            key,
                            Refusal.settled(refusal.atS(), Bytes.EMPTY)
                                    .write(start())
                                    .bytes()
                                    .copy());
                }
            }
            Encoder totals = start().putVarint(count).putVarint(skipped + newlySkipped);
            batch.put(marker(written), totals.bytes().copy());
            db.write(unsynced, batch);
        }
        written = count;
        skipped += newlySkipped;
    }

    void sync() throws RocksDBException {
        db.syncWal();
    }

    RefusalPage read(RefusalQuery query, long newlySkipped) throws RocksDBException {
        try (RocksIterator cursor = db.newIterator()) {
            cursor.seekToFirst();
            long trimmed = cursor.isValid() ? ByteBuffer.wrap(cursor.key()).getLong(1) : written;
            // Appending a zero gives the very next key.
            byte[] next = Arrays.copyOf(query.after(), query.after().length + 1);
            cursor.seek(Arrays.compareUnsigned(next, query.prefix()) > 0 ? next : query.prefix());
            List<RefusalPage.Entry> entries = new ArrayList<>();
            int listed = 0;
            for (long bytes = 0;
                    matches(cursor, query) && listed < query.maxEntries() && bytes < query.maxBytes();
                    cursor.next()) {
                byte[] value = cursor.value();
                Refusal refusal = refusal(value);
                entries.add(new RefusalPage.Entry(cursor.key(), refusal));
                listed += refusal.isSettled() ? 0 : 1;
                bytes += RefusalKeys.LENGTH + value.length;
            }
            cursor.status();
            return new RefusalPage(entries, matches(cursor, query), trimmed + skipped + newlySkipped);
        }
    }

    @Override
    public void close() {
        db.close();
        unsynced.close();
        options.close();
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

    private static Encoder start() {
        return new Encoder().putByte(FORMAT);
    }

    private static Decoder open(byte[] value) {
        int format = value[0] == FIRST_FORMAT ? FIRST_FORMAT : FORMAT;
        return new Decoder(Bytes.of(value)).expectFormat(format, "the store of refused events");
    }

    /** The releases that wrote the first format could not tell whether a late event had counted. */
    private static Refusal refusal(byte[] value) {
        Decoder in = open(value);
        return value[0] == FIRST_FORMAT
                ? new Refusal(in.getSigned(), Verdict.MAY_HAVE_COUNTED, "", false, in.getRest())
                : Refusal.read(in);
    }
}
