package dev.switchyard.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.core.adjustment.SortedStore;
import dev.switchyard.core.ledger.SealedStore;
import dev.switchyard.core.spill.Page;
import dev.switchyard.core.spill.Rows;
import dev.switchyard.core.spill.Source;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.DamageException;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.Cache;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.SstFileReader;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Sealed windows in RocksDB. It always starts from a snapshot or from nothing, and the ledger's log replays the rest,
 * so it needs no write-ahead log of its own. A call after {@link #close} throws {@link IllegalStateException}.
 */
public final class RocksSealedStore implements SealedStore, AutoCloseable {
    /** Format 1 had one page for each bucket, of any size. */
    private static final byte[] FORMAT = {2};

    private static final byte[] FIRST_FORMAT = {1};
    private static final int BATCH_BYTES = 1 << 20;
    static final String SNAPSHOT_PREFIX = "sealed-";
    private static final String TABLE_SUFFIX = ".sst";
    private static final long MIB = 1 << 20;

    private interface Operation<T> {
        T run() throws RocksDBException, IOException;
    }

    private final Path folder;
    private final Cache cache = new LRUCache(32 * MIB, 2);
    private final Options options = options(cache);
    private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
    /** A native handle that is used after its close crashes the JVM. */
    private final ReadWriteLock closing = new ReentrantReadWriteLock();

    private final DBOptions storeOptions = new DBOptions(options).setCreateMissingColumnFamilies(true);
    private final ColumnFamilyOptions familyOptions = new ColumnFamilyOptions(options);

    private final RocksDB db;
    private final ColumnFamilyHandle main;
    private final LargeWindows large;
    private boolean closed;

    private RocksSealedStore(Path folder, boolean compacts) throws RocksDBException {
        this.folder = folder;
        familyOptions.setDisableAutoCompactions(!compacts);
        List<ColumnFamilyHandle> families = new ArrayList<>();
        db = RocksDB.open(
                storeOptions,
                folder.resolve("db").toString(),
                List.of(
                        new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, familyOptions),
                        new ColumnFamilyDescriptor("large".getBytes(UTF_8), familyOptions)),
                families);
        main = families.get(0);
        large = new LargeWindows(db, families.get(1), options, folder.resolve("window.sst"));
    }

    /** Discards what the folder holds. The snapshot must be on the same file system, and is left unchanged. */
    public static RocksSealedStore open(Path folder, @Nullable Path snapshot) throws IOException {
        return open(folder, snapshot, true);
    }

    /** For a snapshot with a damaged table. It never compacts, since a compaction that met the damage would end all writes. */
    public static RocksSealedStore openDamaged(Path folder, Path snapshot) throws IOException {
        return open(folder, snapshot, false);
    }

    private static RocksSealedStore open(Path folder, @Nullable Path snapshot, boolean compacts) throws IOException {
        Folders.delete(folder);
        Path data = Files.createDirectories(folder.resolve("db"));
        loadLibrary(folder);
        if (snapshot != null) {
            restore(snapshot, data);
        }
        try {
            RocksSealedStore store = new RocksSealedStore(folder, compacts);
            try {
                store.settleFormat(snapshot);
            } catch (RocksDBException | IOException e) {
                store.close(); // Or its lock would keep this process from opening the folder again.
                throw e;
            }
            return store;
        } catch (RocksDBException e) {
            throw failure("cannot open the sealed history in " + folder, e);
        }
    }

    private void settleFormat(@Nullable Path snapshot) throws RocksDBException, IOException {
        if (snapshot == null || Arrays.equals(db.get(SealedKeys.FORMAT), FIRST_FORMAT)) {
            db.put(unlogged, SealedKeys.FORMAT, FORMAT);
        } else if (!Arrays.equals(db.get(SealedKeys.FORMAT), FORMAT)) {
            throw new IOException(snapshot + " holds no sealed history in format " + FORMAT[0]);
        }
    }

    /** By default RocksDB unpacks 17 MB into the temporary folder, and leaves them there whenever it is killed. */
    private static void loadLibrary(Path folder) throws IOException {
        NativeLibraryLoader.getInstance().loadLibrary(folder.toAbsolutePath().toString());
        RocksDB.loadLibrary();
    }

    private static Options options(Cache cache) {
        return new Options()
                .setCreateIfMissing(true)
                .setAvoidFlushDuringShutdown(true)
                .setWriteBufferSize(16 * MIB)
                .setMaxWriteBufferNumber(3)
                .setTargetFileSizeBase(32 * MIB)
                .setMaxOpenFiles(256)
                .setAllowFAllocate(false)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setStatsDumpPeriodSec(0)
                .setTableFormatConfig(
                        new BlockBasedTableConfig().setBlockCache(cache).setCacheIndexAndFilterBlocks(true));
    }

    private static void restore(Path snapshot, Path data) throws IOException {
        for (Path file : Folders.list(snapshot, SNAPSHOT_PREFIX)) {
            String name = file.getFileName().toString().substring(SNAPSHOT_PREFIX.length());
            if (name.endsWith(TABLE_SUFFIX)) {
                Files.createLink(data.resolve(name), file);
            } else {
                Files.copy(file, data.resolve(name)); // Only table files are never written again.
                if (name.startsWith(RocksManifest.PREFIX)) {
                    RocksManifest.check(data.resolve(name));
                }
            }
        }
    }

    /** Whether a snapshot's file has checksums of its own, which every read checks. */
    public static boolean checksOnRead(String fileName) {
        return fileName.endsWith(TABLE_SUFFIX);
    }

    /**
     * Reads a snapshot's file from end to end, if it is a table or the list of them, and throws if it is damaged.
     *
     * @param folder the store's, in case none has been opened yet
     */
    public static void check(Path file, Path folder) throws IOException {
        String name = file.getFileName().toString();
        if (name.startsWith(SNAPSHOT_PREFIX + RocksManifest.PREFIX)) {
            RocksManifest.check(file);
        } else if (checksOnRead(name)) {
            if (RocksDB.rocksdbVersion() == null) {
                loadLibrary(Files.createDirectories(folder));
            }
            try (Options plain = new Options();
                    SstFileReader table = new SstFileReader(plain)) {
                table.open(file.toString());
                table.verifyChecksum();
            } catch (RocksDBException e) {
                throw failure(file.toString(), e);
            }
        }
    }

    private static IOException failure(String what, Exception cause) {
        String message = what + ": " + cause.getMessage();
        boolean corrupt = cause instanceof RocksDBException rocks
                && rocks.getStatus() != null
                && rocks.getStatus().getCode() == Status.Code.Corruption;
        return corrupt ? new DamageException(message) : new IOException(message, cause);
    }

    /** Adds files named {@code sealed-*}, which hold every write so far. Only one call may run at a time. */
    public void snapshotTo(Path flatFolder) {
        whileOpen(() -> {
            Path staging = folder.resolve("checkpoint");
            Folders.delete(staging);
            try (Checkpoint checkpoint = Checkpoint.create(db)) {
                checkpoint.createCheckpoint(staging.toString());
            }
            for (Path file : Folders.list(staging, "")) {
                Files.move(file, flatFolder.resolve(SNAPSHOT_PREFIX + file.getFileName()));
            }
            return Files.deleteIfExists(staging);
        });
    }

    @Override
    public void put(Window window, long position, Bytes header, Source<Page> pages) {
        if (header(window) != null) {
            return;
        }
        List<Page> first = Page.take(pages, LargeWindows.LEAST_BYTES);
        Source<Page> all = Source.<Page>of(first).then(() -> pages);
        boolean isLarge = first.stream().mapToLong(page -> page.rows().length()).sum() >= LargeWindows.LEAST_BYTES
                && rows(window).pages(BucketSet.ALL).next() == null;
        whileOpen(() -> {
            try (WriteBatch batch = new WriteBatch()) {
                if (isLarge) {
                    large.put(window, all);
                    batch.put(SealedKeys.large(window), FORMAT);
                } else {
                    putAhead(window, all);
                }
                batch.put(
                        SealedKeys.header(window),
                        new Encoder().putSigned(position).putRaw(header).bytes().copy());
                batch.put(SealedKeys.position(position), header.copy());
                return write(batch);
            }
        });
    }

    @Override
    public @Nullable Bytes header(Window window) {
        Bytes stored = get(SealedKeys.header(window));
        return stored.isEmpty() ? null : withoutPosition(stored);
    }

    private static Bytes withoutPosition(Bytes stored) {
        Decoder decoder = new Decoder(stored);
        decoder.getSigned();
        return decoder.getRest();
    }

    @Override
    public void putAhead(Window window, Source<Page> pages) {
        whileOpen(() -> {
            try (WriteBatch batch = new WriteBatch()) {
                int number = -1;
                for (Page page = pages.next(); page != null; page = pages.next()) {
                    if (page.sorted()) {
                        number = 1 + (number < 0 ? lastNumber(window, page.bucket()) : number);
                    }
                    batch.put(SealedKeys.page(window, page, number), page.wholeArray());
                    if (batch.getDataSize() > BATCH_BYTES) {
                        write(batch);
                        batch.clear();
                    }
                }
                return write(batch);
            }
        });
    }

    /** Of the bucket's sorted pages so far; 0 if it has none. */
    private int lastNumber(Window window, int bucket) throws RocksDBException {
        try (Slice from = new Slice(SealedKeys.after(SealedKeys.block(window, bucket)));
                Slice until = new Slice(SealedKeys.block(window, bucket + 1));
                ReadOptions read = new ReadOptions().setIterateLowerBound(from).setIterateUpperBound(until);
                RocksIterator pages = db.newIterator(read)) {
            pages.seekToLast();
            pages.status();
            return pages.isValid() ? SealedKeys.numberOf(pages.key()) : 0;
        }
    }

    @Override
    public Rows rows(Window window) {
        return new SealedRows(this, get(SealedKeys.large(window)).isEmpty() ? main : large.family(), window);
    }

    @Override
    public @Nullable Bytes firstHeaderFrom(Window window) {
        List<Bytes> first =
                scan(SealedKeys.header(window), SealedKeys.header(new Window(window.sizeS(), Long.MAX_VALUE)), 1);
        return first.isEmpty() ? null : withoutPosition(first.get(0));
    }

    @Override
    public List<Bytes> headersAfter(long position, int limit) {
        return position == Long.MAX_VALUE
                ? List.of()
                : scan(SealedKeys.position(position + 1), SealedKeys.AFTER_POSITIONS, limit);
    }

    @Override
    public void drop(WindowRun windows) {
        Window first = new Window(windows.sizeS(), windows.fromS());
        Window kept = new Window(windows.sizeS(), windows.toS());
        List<Bytes> dropped = scan(SealedKeys.header(first), SealedKeys.header(kept), Integer.MAX_VALUE);
        if (dropped.isEmpty()) {
            return; // Each range tombstone slows reads until it is compacted away.
        }
        whileOpen(() -> {
            try (WriteBatch batch = new WriteBatch()) {
                for (Bytes stored : dropped) {
                    batch.delete(SealedKeys.position(new Decoder(stored).getSigned()));
                }
                batch.deleteRange(SealedKeys.header(first), SealedKeys.header(kept));
                batch.deleteRange(SealedKeys.block(first, 0), SealedKeys.block(kept, 0));
                batch.deleteRange(SealedKeys.large(first), SealedKeys.large(kept));
                large.drop(first, kept);
                return write(batch);
            }
        });
    }

    @Override
    public SortedStore adjustments() {
        return new Adjustments();
    }

    private final class Adjustments implements SortedStore {
        @Override
        public void put(byte[] key, Bytes value) {
            whileOpen(() -> {
                db.put(unlogged, SealedKeys.adjustment(key), value.copy());
                return key;
            });
        }

        @Override
        public Bytes get(byte[] key) {
            return RocksSealedStore.this.get(SealedKeys.adjustment(key));
        }

        @Override
        public void scan(byte[] from, byte[] until, Predicate<Bytes> visitor) {
            visit(SealedKeys.adjustment(from), SealedKeys.adjustment(until), visitor);
        }

        @Override
        public void delete(byte[] from, byte[] until) {
            whileOpen(() -> {
                db.deleteRange(unlogged, SealedKeys.adjustment(from), SealedKeys.adjustment(until));
                return from;
            });
        }
    }

    private int write(WriteBatch batch) throws RocksDBException {
        db.write(unlogged, batch);
        return batch.count();
    }

    private Bytes get(byte[] key) {
        return get(main, key);
    }

    Bytes get(ColumnFamilyHandle family, byte[] key) {
        return whileOpen(() -> {
            byte[] value = db.get(family, key);
            return value == null ? Bytes.EMPTY : Bytes.of(value);
        });
    }

    private List<Bytes> scan(byte[] from, byte[] until, int limit) {
        List<Bytes> values = new ArrayList<>();
        visit(from, until, value -> values.size() < limit && values.add(value) && values.size() < limit);
        return values;
    }

    private void visit(byte[] from, byte[] until, Predicate<Bytes> visitor) {
        visitWithKeys(main, from, until, (key, value) -> visitor.test(value));
    }

    /** All of one kind of {@link SealedKeys}. */
    void forEachOf(char kind, BiConsumer<byte[], Bytes> visitor) {
        visitWithKeys(main, new byte[] {(byte) kind}, new byte[] {(byte) (kind + 1)}, (key, value) -> {
            visitor.accept(key, value);
            return true;
        });
    }

    /** Goes on while the visitor returns true. */
    void visitWithKeys(ColumnFamilyHandle family, byte[] from, byte[] until, BiPredicate<byte[], Bytes> visitor) {
        whileOpen(() -> {
            try (Slice bound = new Slice(until);
                    ReadOptions read =
                            new ReadOptions().setIterateUpperBound(bound).setFillCache(false);
                    RocksIterator rows = db.newIterator(family, read)) {
                rows.seek(from);
                while (rows.isValid() && visitor.test(rows.key(), Bytes.of(rows.value()))) {
                    rows.next();
                }
                rows.status(); // A damaged block ends the loop just as the last row does.
            }
            return visitor;
        });
    }

    private <T> T whileOpen(Operation<T> operation) {
        closing.readLock().lock();
        try {
            if (closed) {
                throw new IllegalStateException("the sealed history is closed");
            }
            return operation.run();
        } catch (RocksDBException | IOException e) {
            throw new UncheckedIOException(failure("sealed history in " + folder, e));
        } finally {
            closing.readLock().unlock();
        }
    }

    @Override
    public void close() {
        closing.writeLock().lock();
        try {
            closed = true;
            db.close();
            unlogged.close();
            familyOptions.close();
            storeOptions.close();
            options.close();
            cache.close();
        } finally {
            closing.writeLock().unlock();
        }
    }
}
