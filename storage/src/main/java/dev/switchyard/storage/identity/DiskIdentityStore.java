package dev.switchyard.storage.identity;

import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.core.partition.IdentityStore;
import dev.switchyard.protocol.Settings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps 96-bit fingerprints in files. Memory has only short tags of the newest and filters of the rest, and whatever matches
 * there is confirmed on disk. The files are also the cache that spares a restart from replaying the log.
 */
public final class DiskIdentityStore implements IdentityStore, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DiskIdentityStore.class);

    /** A new leader must index the tail before it can judge, so a large generation is cut into segments of this size. */
    private static final int SEGMENT_ENTRIES = 6_000_000;

    private static final int LINKS_PER_S = 10;

    /**
     * What a store needs of its node.
     *
     * @param inheritedThroughS the latest time of any event that an earlier cluster may have counted
     * @param background writes files and builds tables, which can take seconds: give it several threads
     * @param syncer waits for the disk, one task at a time
     * @param damaged is told of a damaged file that work in the background has met. The store must then be closed and
     *     opened again, as after a look-up that throws one.
     */
    public record Host(
            Settings settings,
            Supplier<Allowance> allowance,
            LongSupplier inheritedThroughS,
            Executor background,
            Executor syncer,
            Consumer<DamagedFileException> damaged,
            LongSupplier nanoTime) {
        public Host(
                Settings settings,
                Supplier<Allowance> allowance,
                LongSupplier inheritedThroughS,
                Executor background,
                Executor syncer,
                Consumer<DamagedFileException> damaged) {
            this(settings, allowance, inheritedThroughS, background, syncer, damaged, System::nanoTime);
        }
    }

    private final Path folder;
    private final Host host;
    private final long run = ThreadLocalRandom.current().nextLong();
    private final Tail tail = new Tail();
    private final OpenFiles files = new OpenFiles();
    private final SnapshotPoints points = new SnapshotPoints();
    private final Volumes volumes;
    private final SegmentWriter writer;
    private final Screens screens;
    private final Screening screening;
    private final Filters filters;
    private final Finder finder;
    private final Forgetting forgetting;
    private final Upkeep upkeep;
    /** The sealed segments of the open generation. */
    private final List<Segment> unclosed = new ArrayList<>();

    private List<Volume> unloaded;
    private long closedThrough;
    /** Stays behind {@link #closedThrough} across empty generations, which have no file. */
    private long openAfterIndex;

    private boolean leads;
    private boolean generationEnded;
    private long appliedRememberS;
    private boolean closed;
    private volatile Holdings holdings;

    private DiskIdentityStore(Path folder, Recovered recovered, long snapshotIndex, Host host) {
        this.folder = folder;
        this.host = host;
        unloaded = recovered.volumes();
        volumes = new Volumes(unloaded, tail, host.background);
        writer = new SegmentWriter(folder, host.background, host.syncer);
        screens = new Screens(volumes, tail, host.background);
        screening = new Screening(screens, tail);
        filters = new Filters(volumes, host.background);
        finder = new Finder(volumes, screens, screening, filters, files, host.nanoTime);
        forgetting = new Forgetting(host.settings, volumes, recovered.extent(), writer, files);
        upkeep = new Upkeep(volumes, screens, writer, host.background, forgetting::retire);
        upkeep.mend(recovered.overreach());
        // Its file must stay apart for as long as that snapshot may be gone back to.
        points.add(snapshotIndex, snapshotIndex);
        closedThrough = recovered.coveredThrough();
        openAfterIndex = closedThrough;
        holdings = forgetting.holdings();
    }

    /**
     * Starts from the snapshot, and from whatever an earlier run left in the folder. It reads little but headers:
     * see {@link #load}.
     *
     * @param snapshot a folder on the same file system that an {@link IdentitySnapshot} filled, or null with index -1
     * @throws IOException also if the snapshot's identities are incomplete
     */
    public static DiskIdentityStore open(Path folder, @Nullable Path snapshot, long snapshotIndex, Host host)
            throws IOException {
        return open(folder, snapshot, snapshotIndex, Long.MAX_VALUE, host);
    }

    /** For a log that has lost its entries after {@code lastIndex}. Other events may get their indexes. */
    public static DiskIdentityStore open(
            Path folder, @Nullable Path snapshot, long snapshotIndex, long lastIndex, Host host) throws IOException {
        Files.createDirectories(folder);
        try {
            return new DiskIdentityStore(
                    folder,
                    Recovered.from(folder, snapshot, snapshotIndex, lastIndex, host.settings.latenessS()),
                    snapshotIndex,
                    host);
        } catch (DamagedFileException e) {
            throw new IOException("the snapshot " + snapshot + " is damaged: " + e.getMessage(), e);
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    public boolean isLoaded() {
        return unloaded.isEmpty();
    }

    /**
     * Builds the tables of the segments that are in no index, without which nothing can be looked up. All other
     * calls may go on meanwhile, so this one blocks a thread that is not the store's own. Call it until it returns.
     *
     * @param own runs a task on the store's thread
     * @throws UncheckedIOException if it cannot read a file, which may be a {@link DamagedFileException}
     */
    public void load(Executor own) {
        List<Runnable> slowPart = new ArrayList<>();
        await(own, () -> {
            if (!closed && !isLoaded()) {
                upkeep.startLoad(
                        unloaded,
                        Rebuild.volumeEntries(volumes, host.allowance.get().memory()),
                        slowPart::add);
            }
        });
        slowPart.forEach(Runnable::run);
        await(own, () -> {
            if (!closed) {
                upkeep.finish();
                unloaded = List.of();
                fitMemory(leads);
            }
        });
    }

    private static void await(Executor own, Runnable task) {
        try {
            CompletableFuture.runAsync(task, own).join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof UncheckedIOException unread ? unread : e;
        }
    }

    @Override
    public boolean covers(long logIndex) {
        return logIndex <= closedThrough;
    }

    @Override
    public void add(Fingerprints identities, long earliestS, long latestS) {
        requireOpen();
        if (!tail.isClaimed(identities)) {
            screens.follow(identities);
        }
        if (tail.openCount() >= SEGMENT_ENTRIES && identities.size() > 0) {
            seal(null);
        }
        tail.add(identities.size(), new EventTimes(earliestS, latestS));
        tend();
    }

    private void seal(Segment.@Nullable End end) {
        long offset = Segment.entries(unclosed);
        Segment.Key key = new Segment.Key(run, openAfterIndex, offset);
        Segment segment = Segment.of(folder, key, tail.openCount(), tail.times(), end);
        unclosed.add(segment);
        volumes.add(segment, tail.seal(), writer);
    }

    @Override
    public @Nullable Search find(Fingerprints identities, boolean[] found, @Nullable Search finished) {
        requireOpen();
        if (!isLoaded()) {
            throw new IllegalStateException("the identities are not loaded yet");
        }
        return finder.find(identities, found, (FileSearch) finished);
    }

    @Override
    public void claim(Fingerprints identities, boolean[] wanted, boolean[] found) {
        screening.claim(identities, wanted, found);
    }

    @Override
    public long heldThroughS(Fingerprints identities, int index) {
        if (screens.ready().contains(identities.high(index), (int) identities.low(index))) {
            return volumes.firstTimesInTail().latestS();
        }
        Segment holder = finder.holder(index);
        return holder == null || mayBeJoined(holder)
                ? Long.MIN_VALUE
                : holder.times().latestS();
    }

    /** Another replica may hold the parts of such a file apart, and forget each with its own times. */
    private boolean mayBeJoined(Segment segment) {
        return segment.key().run() != run && segment.count() <= Rebuild.JOINED_ENTRIES;
    }

    @Override
    public void claimAgain(Fingerprints identities) {
        screens.claimAll(identities);
    }

    @Override
    public void dropClaims() {
        tail.dropClaims();
    }

    @Override
    public long forgottenThroughS() {
        return Math.max(forgetting.extent().forgottenThroughS(), inheritedThroughS());
    }

    @Override
    public long inheritedThroughS() {
        return host.inheritedThroughS.getAsLong();
    }

    @Override
    public long rememberedSinceS() {
        return forgetting.extent().rememberedSinceS();
    }

    @Override
    public long forgottenBeforeS() {
        long sinceS = forgetting.extent().rememberedSinceS();
        return sinceS == Extent.UNKNOWN_S ? Long.MIN_VALUE : sinceS;
    }

    @Override
    public boolean hasForgotten(long logIndex) {
        return logIndex <= forgetting.extent().forgottenThrough();
    }

    @Override
    public void olderReleaseStoppedBy(long logTimeS) {
        forgetting.date(logTimeS);
        holdings = forgetting.holdings();
    }

    @Override
    public void closeGeneration(long logIndex, long keepThrough, long logTimeS) {
        requireOpen();
        if (covers(logIndex)) {
            return;
        }
        closedThrough = logIndex;
        screens.generationEnded();
        tail.shrink();
        if (tail.openCount() > 0) {
            Segment.End end = new Segment.End(logIndex, keepThrough, logTimeS);
            seal(end);
            unclosed.forEach(segment -> segment.closeGeneration(end));
            unclosed.clear();
            openAfterIndex = logIndex;
        }
    }

    @Override
    public void forget(long served, long logTimeS) {
        requireOpen();
        forgetting.advance(served, logTimeS);
        generationEnded = true;
        holdings = forgetting.holdings();
        upkeep.look();
        tend();
    }

    /** For a store that is given no entries: a shorter span must free its room all the same. */
    public void forgetWhatIsDue() {
        requireOpen();
        tend();
    }

    /** Takes in what the background has done, forgets what is due, and starts the next job. */
    private void tend() {
        if (volumes.takeTables()) {
            upkeep.look();
        }
        if (!isLoaded()) {
            return;
        }
        try {
            writer.requireAllStored();
            upkeep.finish();
        } catch (DamagedFileException e) {
            host.damaged.accept(e);
        } catch (UncheckedIOException e) {
            LOG.warn("Cannot index the identities in {} yet: {}", folder, e.getMessage());
            upkeep.pause();
        }
        Allowance allowance = host.allowance.get();
        // An operator who shortens the span may have senders waiting for the room.
        if ((generationEnded || allowance.rememberS() != appliedRememberS) && !upkeep.isBusy()) {
            forgetting.forgetExpired(allowance);
            generationEnded = false;
            appliedRememberS = allowance.rememberS();
            holdings = forgetting.holdings();
        }
        fitMemory(leads);
        long volumeEntries = Rebuild.volumeEntries(volumes, allowance.memory());
        upkeep.startNext(points, closedThrough, forgetting.served(), host.settings.logs(), volumeEntries, filterBits());
    }

    /** Starts to bring its filters to what its node allows a leader, or a follower. Each {@link #add} does so too. */
    public void fitMemory(boolean leading) {
        requireOpen();
        leads = leading;
        filters.fit(filterBits());
    }

    private double filterBits() {
        MemoryShare share = host.allowance.get().memory();
        return leads ? share.leaderBits() : share.followerBits();
    }

    /**
     * Keeps the identities up to this index in other files than those after it.
     *
     * @param lastEventsIndex no entry after this one, up to the index, has an event
     * @param stillExpected all the indexes at which a snapshot may yet be taken
     */
    public void expectSnapshotAt(long logIndex, long lastEventsIndex, Set<Long> stillExpected) {
        points.add(logIndex, lastEventsIndex);
        points.retain(stillExpected);
    }

    /** Whether a snapshot there would hold no later identity. It may not be, if files were joined before it was expected. */
    public boolean isExactAt(long logIndex) {
        return !upkeep.hasOverreach() && volumes.segments().noneMatch(segment -> points.straddles(logIndex, segment));
    }

    /**
     * The generations up to this index that are still remembered, and no more if it {@link #isExactAt} that index.
     *
     * @param logIndex one that {@link #closeGeneration} was given
     */
    public IdentitySnapshot snapshot(long logIndex) {
        requireOpen();
        if (!covers(logIndex)) {
            throw new IllegalArgumentException("no generation has closed at index " + logIndex);
        }
        List<Segment> segments = through(logIndex);
        List<Path> indexes = volumes.indexed().stream()
                .filter(volume -> points.needs(logIndex, volume.segments().get(0)))
                .map(volume -> volume.index().path())
                .toList();
        return new IdentitySnapshot(
                segments, indexes, forgetting.extent().forSnapshot(logIndex, segments.size()), writer);
    }

    private List<Segment> through(long logIndex) {
        return volumes.oldest(segment -> points.needs(logIndex, segment));
    }

    /**
     * Forces to the disk the files of this run, up to this index, that no earlier call has. It spares a replay after a
     * power cut; the log can rebuild them if it fails.
     */
    public CompletableFuture<Void> sync(long logIndex) {
        List<Segment> segments = through(logIndex);
        return CompletableFuture.runAsync(() -> writer.sync(segments), host.syncer);
    }

    /** Deletes its own link to a damaged file, so that the next {@link #open} takes the snapshot's, or leaves it to the log. */
    public void discard(DamagedFileException damage) {
        requireOpen();
        boolean unused = folder.resolve(damage.file().getFileName()).toFile().delete();
    }

    /**
     * Reads a snapshot's file from end to end, if it is one of a store's, on any thread. If it is damaged, the store's folder
     * loses its own link to it, as in {@link #discard}.
     *
     * @throws DamagedFileException if it is damaged
     */
    public static void check(Path file, Path folder) throws IOException {
        String name = file.getFileName().toString();
        try {
            if (name.startsWith(Segment.FILE_PREFIX)) {
                SegmentFormat.open(file).verify();
            } else if (name.startsWith(IndexFile.FILE_PREFIX)) {
                IndexFile.open(file).verify();
            }
        } catch (DamagedFileException e) {
            Path own = folder.resolve(name);
            if (Files.exists(own) && Files.isSameFile(own, file)) {
                Files.delete(own);
            }
            throw e;
        }
    }

    /** Whether a snapshot's file has checksums of its own, which every read checks. */
    public static boolean checksOnRead(String fileName) {
        return fileName.startsWith(Segment.FILE_PREFIX) || isIndex(fileName);
    }

    /** A start makes any that it lacks from the other files. */
    public static boolean isIndex(String fileName) {
        return fileName.startsWith(IndexFile.FILE_PREFIX) || fileName.startsWith(IndexFile.OLD_PREFIX);
    }

    /** How many identities it remembers, in memory or on disk. */
    public long size() {
        return volumes.entries() + tail.openCount();
    }

    /** A snapshot links every file, so with a day of them one every half minute would cost more than all look-ups. */
    public long leastBetweenSnapshotsS() {
        return volumes.segmentCount() / LINKS_PER_S;
    }

    public MemoryUse memoryUse() {
        return new MemoryUse(leads, volumes.indexedEntries(), volumes.tableBytes() + screens.screenBytes());
    }

    /** On and off the heap, with a screen that is being built, and without the operating system's cache of the files. */
    public long memoryBytes() {
        return volumes.tableBytes()
                + filters.memoryBytes()
                + upkeep.memoryBytes()
                + screens.memoryBytes()
                + tail.memoryBytes();
    }

    /** Any thread may ask. */
    public Holdings holdings() {
        return holdings;
    }

    /** Freed memory would crash the JVM instead. */
    private void requireOpen() {
        if (closed) {
            throw new IllegalStateException("the identity store is closed");
        }
    }

    /** Frees its memory. The files stay for the next {@link #open}, and nothing changes them afterwards. */
    @Override
    public void close() {
        if (!closed) {
            closed = true;
            screens.close();
            writer.close();
            tail.close();
            upkeep.close();
            files.close();
        }
    }
}
