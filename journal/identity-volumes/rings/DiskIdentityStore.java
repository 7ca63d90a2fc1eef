package dev.switchyard.storage.identity;

import dev.switchyard.core.partition.Fingerprints;
import dev.switchyard.core.partition.IdentityStore;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Keeps 96-bit fingerprints in files and only short tags in memory: a tag that matches is confirmed with one read.
 * The files are also the cache that spares a restart from replaying the log. Generations are forgotten oldest first.
 *
 * <p>A file that turns out to be damaged makes the call throw. The store must then be closed and opened again.
 */
public final class DiskIdentityStore implements IdentityStore, AutoCloseable {

    private static final int MIN_SEGMENT_ENTRIES = 1 << 15;
    /** The open segment takes about 20 bytes an identity, so it is kept to a small share of them. */
    private static final int MIN_SEGMENTS = 100;

    private final Path folder;
    private final @Nullable Path snapshot;
    private final Executor background;
    private final Executor syncer;
    private final long run = ThreadLocalRandom.current().nextLong();
    private final LiveSegments live = new LiveSegments();
    private final OpenSegment open = new OpenSegment();
    private final Candidates candidates = new Candidates(live);
    private final TagIndex index;
    private final SegmentWriter writer;
    private final AtomicLong checkedUntilSequence = new AtomicLong();
    private volatile long syncedUntilSequence;
    private long forgottenThrough;
    private long closedThrough;
    /** Stays behind {@link #closedThrough} across empty generations, which have no file. */
    private long openAfterIndex;

    private long openOffset;
    private boolean closed;

    private DiskIdentityStore(
            Path folder, @Nullable Path snapshot, Recovered recovered, Executor background, Executor syncer) {
        this.snapshot = snapshot;
        this.folder = folder;
        this.background = background;
        this.syncer = syncer;
        recovered.segments().forEach(live::add);
        index = new TagIndex(live, background);
        writer = new SegmentWriter(folder, background, syncer);
        forgottenThrough = recovered.forgottenThrough();
        closedThrough = recovered.coveredThrough();
        openAfterIndex = closedThrough;
        checkedUntilSequence.set(live.nextSequence());
        syncedUntilSequence = live.nextSequence();
    }

    /**
     * Starts from the snapshot, and from whatever an earlier run left in the folder. It reads little but headers:
     * see {@link #load}.
     *
     * @param snapshot a folder on the same file system that {@link #snapshotTo} filled, or null with index -1
     * @param background writes files and rebuilds the index, which can take seconds: give it several threads
     * @param syncer waits for the disk, one task at a time
     * @throws IOException also if the snapshot's identities are incomplete
     */
    public static DiskIdentityStore open(
            Path folder, @Nullable Path snapshot, long snapshotIndex, Executor background, Executor syncer)
            throws IOException {
        Files.createDirectories(folder);
        try {
            return new DiskIdentityStore(
                    folder, snapshot, Recovered.from(folder, snapshot, snapshotIndex), background, syncer);
        } catch (DamagedFileException e) {
            throw new IOException("the snapshot " + snapshot + " is damaged: " + e.getMessage(), e);
        }
    }

    public boolean isLoaded() {
        return index.isLoaded();
    }

    /**
     * Reads every file into the index, without which nothing can be looked up. All other calls may go on meanwhile, so
     * this one blocks a thread that is not the store's own. Call it once.
     *
     * @param own runs a task on the store's thread
     * @throws FileSystemException naming a damaged file. Unless that is the snapshot's, the store can be opened again, and
     *     leaves the file to the log.
     */
    public void load(Executor own) throws IOException {
        try {
            List<Shard> built =
                    CompletableFuture.supplyAsync(index::planLoad, own).join().get();
            CompletableFuture.runAsync(() -> index.adopt(built), own).join();
        } catch (DamagedFileException e) {
            // Once it is closed, the folder may belong to another store.
            CompletableFuture.supplyAsync(() -> !closed && e.file().toFile().delete(), own)
                    .join();
            Path shared = snapshot == null ? null : snapshot.resolve(e.file().getFileName());
            Path file = shared != null && Files.exists(shared) ? shared : e.file();
            throw new FileSystemException(file.toString(), null, e.getMessage());
        }
    }

    @Override
    public boolean covers(long logIndex) {
        return logIndex <= closedThrough;
    }

    @Override
    public long forgottenThroughS() {
        return forgottenThrough < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    }

    @Override
    public void add(Fingerprints identities, long earliestS, long latestS) {
        add(identities);
    }

    void add(Fingerprints identities) {
        requireOpen();
        index.tend();
        int from = 0;
        while (from < identities.size()) {
            long share = Math.max(MIN_SEGMENT_ENTRIES, live.entries() / MIN_SEGMENTS);
            int room = (int) Math.min(OpenSegment.MAX_ENTRIES, share) - open.count();
            if (room > 0) {
                int length = Math.min(room, identities.size() - from);
                open.add(identities, from, length);
                from += length;
            } else {
                seal(null);
            }
        }
    }

    @Override
    public void findOrClaim(Fingerprints identities, boolean[] wanted, boolean[] found) {
        requireOpen();
        Arrays.fill(found, 0, identities.size(), false);
        index.find(identities, candidates);
        candidates.confirm(identities, found);
        open.findOrClaim(identities, wanted, found);
    }

    @Override
    public void dropClaims() {
        open.dropClaims();
    }

    @Override
    public void closeGeneration(long logIndex, long keepThrough) {
        requireOpen();
        if (covers(logIndex)) {
            return;
        }
        closedThrough = logIndex;
        if (open.count() == 0) {
            open.clear();
        } else {
            seal(new Segment.End(logIndex, keepThrough));
            openAfterIndex = logIndex;
            openOffset = 0;
        }
        index.generationClosed();
    }

    private void seal(Segment.@Nullable End end) {
        Segment segment = open.seal(folder, new Segment.Header(run, openAfterIndex, openOffset, open.count(), end));
        openOffset += segment.count();
        live.add(segment);
        index.update();
        writer.write(segment);
    }

    @Override
    public void forget(long served) {
        requireOpen();
        List<Segment> expired = live.removeExpired(served);
        if (!expired.isEmpty()) {
            forgottenThrough = Recovered.endIndex(expired, forgottenThrough);
            expired.forEach(candidates::release);
            writer.delete(expired, forgottenThrough);
            index.update();
        }
    }

    /**
     * Hard-links the generations up to this index that are still remembered, without syncing them.
     *
     * @param logIndex one that {@link #closeGeneration} was given
     */
    public void snapshotTo(Path flatFolder, long logIndex) throws IOException {
        requireOpen();
        if (!covers(logIndex)) {
            throw new IllegalArgumentException("no generation has closed at index " + logIndex);
        }
        List<Segment> segments = live.through(logIndex);
        if (!segments.stream().allMatch(Segment::isWritten)) {
            writer.flush();
        }
        for (Segment segment : segments) {
            segment.linkInto(flatFolder);
        }
        new Extent(Math.min(forgottenThrough, logIndex), segments.size()).write(flatFolder);
    }

    /**
     * Forces to the disk the files of this run, up to this index, that no earlier call has. It spares a replay after a
     * power cut; the log can rebuild them if it fails.
     */
    public CompletableFuture<Void> sync(long logIndex) {
        List<Segment> oldest = live.through(logIndex);
        int from = (int) Math.min(oldest.size(), Math.max(0, syncedUntilSequence - live.firstSequence()));
        long until = live.firstSequence() + oldest.size();
        return CompletableFuture.runAsync(
                () -> {
                    writer.sync(oldest.subList(from, oldest.size()));
                    syncedUntilSequence = until;
                },
                syncer);
    }

    /**
     * Reads back, in the background, the files up to this index that no earlier call has. Wait for it before trimming
     * the log to that index: until then, the log can still rebuild a damaged one.
     */
    public CompletableFuture<Void> verify(long logIndex) {
        List<Segment> oldest = live.through(logIndex);
        long first = live.firstSequence();
        return CompletableFuture.runAsync(
                () -> {
                    byte[] buffer = new byte[0];
                    for (long i = Math.max(0, checkedUntilSequence.get() - first); i < oldest.size(); i++) {
                        buffer = oldest.get((int) i).verify(buffer);
                    }
                    checkedUntilSequence.accumulateAndGet(first + oldest.size(), Math::max);
                },
                background);
    }

    /** Whether a snapshot's file has checksums of its own, which every read checks. */
    public static boolean checksOnRead(String fileName) {
        return fileName.startsWith(Segment.FILE_PREFIX);
    }

    /** How many identities it remembers. */
    public long size() {
        return live.entries() + open.count();
    }

    /** On and off the heap, without the operating system's cache of the files. */
    public long memoryBytes() {
        return index.memoryBytes() + open.memoryBytes() + live.directoryBytes() + writer.unwrittenBytes();
    }

    /** Freed memory would crash the JVM instead. */
    private void requireOpen() {
        if (closed) {
            throw new IllegalStateException("the identity store is closed");
        }
    }

    /** Frees its memory. The files stay for the next {@link #open}, and nothing touches them afterwards. */
    @Override
    public void close() {
        if (!closed) {
            closed = true;
            index.close();
            writer.close();
            candidates.close();
        }
    }
}
