package dev.switchyard.storage.identity;

import dev.switchyard.protocol.DamageException;
import dev.switchyard.storage.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a store starts from: a snapshot's generations, which must all be there, and then the unbroken chain of later
 * ones in its own folder. The log rebuilds whatever comes after a break.
 *
 * <p>A snapshot's last generation may reach past the snapshot. It is not believed there, since the log may have lost those
 * entries, and given their indexes to others. Only the folder's own files follow this replica's log.
 *
 * @param coveredThrough every identity up to this log index is in the volumes, or forgotten
 * @param overreach null unless the volumes have later identities, which the log must now tell apart
 */
record Recovered(
        List<Volume> volumes,
        Extent extent,
        long coveredThrough,
        @Nullable Overreach overreach) {
    private static final Logger LOG = LoggerFactory.getLogger(Recovered.class);

    /** A power cut tears what the kernel had not written back. That is routine, so it is found before the replica votes. */
    private static final long UNSYNCED_MS = 45_000;

    /**
     * All the segments of one generation, or of several that were merged.
     *
     * @param believedThrough a log index
     */
    private record Generation(List<Segment> parts, boolean inSnapshot, long believedThrough) {
        long afterIndex() {
            return parts.get(0).key().afterIndex();
        }

        Segment.End end() {
            Segment.End stored = storedEnd();
            return new Segment.End(Math.min(stored.index(), believedThrough), stored.keepThrough(), stored.closedAtS());
        }

        boolean isCut() {
            return storedEnd().index() > believedThrough;
        }

        private Segment.End storedEnd() {
            return Objects.requireNonNull(parts.get(parts.size() - 1).header().end());
        }

        /** Only a joined file has both sides of a snapshot, and that is a single one, of a release that stored times. */
        boolean isWhollyLater() {
            return isCut() && (parts.size() > 1 || parts.get(0).header().format() == SegmentFormat.UNDATED);
        }

        long run() {
            return parts.get(0).key().run();
        }

        long writtenMs() {
            return parts.get(parts.size() - 1).file().toFile().lastModified();
        }
    }

    /**
     * Leaves the folder with exactly the files of the result. It checks headers, and the blocks of the newest files.
     *
     * @param lastIndex the folder's files are not believed beyond this log index
     */
    static Recovered from(Path folder, @Nullable Path snapshot, long snapshotIndex, long lastIndex, long latenessS)
            throws IOException {
        Extent promised =
                snapshot == null ? Extent.WHOLE : Extent.read(snapshot).through(snapshotIndex);
        List<Generation> shared = snapshot == null ? List.of() : generations(snapshot, true, snapshotIndex);
        if (shared.stream().mapToInt(each -> each.parts.size()).sum() != promised.segments()) {
            throw new DamageException("the snapshot " + snapshot + " has missing or damaged identity files");
        }
        shared = shared.stream().filter(each -> !each.isWhollyLater()).toList();
        Generation cut = shared.stream().filter(Generation::isCut).findAny().orElse(null);
        Extent own = cachedExtent(folder);
        // Once its own exact file is forgotten, the snapshot's must not come back in its place.
        Extent extent = cut != null && own.forgottenThrough() >= snapshotIndex
                ? own.forSnapshot(lastIndex, 0).through(lastIndex)
                : newer(promised, own.through(lastIndex), snapshotIndex, latenessS);
        List<Generation> cached = generations(folder, false, Long.MAX_VALUE).stream()
                .filter(each -> each.end().index() <= lastIndex)
                .toList();
        List<Generation> chain = chain(shared, cached, extent.forgottenThrough(), snapshotIndex);
        Overreach overreach = null;
        if (cut != null
                && extent.forgottenThrough() < snapshotIndex
                && chain.stream().noneMatch(each -> each.end().index() == snapshotIndex && each.run() != cut.run())) {
            chain = chain(shared, List.of(), extent.forgottenThrough(), snapshotIndex);
            overreach = new Overreach(snapshotIndex, cut.storedEnd().index());
            extent = extent.through(snapshotIndex);
        }
        List<IndexFile> indexes = new ArrayList<>(readable(folder, IndexFile.FILE_PREFIX, IndexFile::open));
        if (snapshot != null) {
            indexes.addAll(readable(snapshot, IndexFile.FILE_PREFIX, IndexFile::open));
        }
        extent.write(folder);
        List<Segment> segments = gather(chain, folder);
        List<Volume> volumes = StoredVolumes.match(segments, indexes, folder);
        long chained = chain.isEmpty() ? -1 : chain.get(chain.size() - 1).end().index();
        return new Recovered(
                volumes, extent, Math.max(chained, Math.max(snapshotIndex, extent.forgottenThrough())), overreach);
    }

    private static Extent cachedExtent(Path folder) throws IOException {
        try {
            return Extent.read(folder);
        } catch (DamagedFileException e) {
            Files.deleteIfExists(e.file());
            return Extent.WHOLE;
        }
    }

    /** A leader's snapshot may remember what this replica has forgotten, which is of use unless a gap would follow it. */
    private static Extent newer(Extent promised, Extent cached, long snapshotIndex, long latenessS) {
        if (cached.forgottenThrough() > snapshotIndex) {
            return cached;
        }
        boolean datable = cached.isDated() && !promised.isDated();
        return (datable ? promised.dated(cached.upgradedAtS(), latenessS) : promised).forSnapshot(snapshotIndex, 0);
    }

    /**
     * The fewest generations that follow on from an index with no gap. A snapshot is whole, so it holds no identities
     * where it has no generation. Two replicas merge differently, so generations may overlap, which does no harm.
     */
    private static List<Generation> chain(
            List<Generation> shared, List<Generation> cached, long afterIndex, long snapshotIndex) {
        long syncedMs = cached.stream().mapToLong(Generation::writtenMs).max().orElse(0) - UNSYNCED_MS;
        // Of two that are alike the first is taken, so one that is cut is copied only once.
        List<Generation> all = Stream.concat(shared.stream(), cached.stream())
                .sorted(Comparator.comparingLong(Generation::afterIndex).thenComparing(Generation::isCut))
                .toList();
        List<Generation> chain = new ArrayList<>();
        long covered = afterIndex;
        for (int next = 0, nextShared = 0; next < all.size(); ) {
            while (nextShared < shared.size() && shared.get(nextShared).end().index() <= covered) {
                nextShared++;
            }
            long emptyThrough =
                    nextShared < shared.size() ? shared.get(nextShared).afterIndex() : snapshotIndex;
            covered = Math.max(covered, emptyThrough);
            Generation best = null;
            for (; next < all.size() && all.get(next).afterIndex() <= covered; next++) {
                Generation other = all.get(next);
                if (other.end().index() > (best == null ? covered : best.end().index())
                        && (other.inSnapshot || other.writtenMs() < syncedMs || isIntact(other))) {
                    best = other;
                }
            }
            if (best == null) {
                break;
            }
            chain.add(best);
            covered = best.end().index();
        }
        return chain;
    }

    private static boolean isIntact(Generation generation) {
        try {
            generation.parts.forEach(Segment::verify);
            return true;
        } catch (DamagedFileException e) {
            LOG.debug("Passing over a generation: {}", e.getMessage());
            return false;
        }
    }

    /** Deletes the folder's other segments, and links in those of the snapshot. */
    private static List<Segment> gather(List<Generation> chain, Path folder) throws IOException {
        Set<Path> wanted = new HashSet<>();
        chain.forEach(generation -> generation.parts.forEach(part -> wanted.add(part.file())));
        for (Path file : Folders.list(folder, Segment.FILE_PREFIX)) {
            if (!wanted.contains(file)) {
                Files.delete(file);
            }
        }
        List<Segment> segments = new ArrayList<>();
        for (Generation generation : chain) {
            for (Segment part : generation.parts) {
                Segment own = generation.inSnapshot ? takeIn(part, generation, folder) : part;
                own.closeGeneration(generation.end());
                own.markSynced();
                if (generation.inSnapshot) {
                    own.trust();
                }
                segments.add(own);
            }
        }
        return segments;
    }

    private static Segment takeIn(Segment part, Generation shared, Path folder) throws IOException {
        return shared.isCut() && part.header().end() != null
                ? SegmentFormat.copyEndingAt(part, shared.end().index(), folder)
                : part.linkInto(folder);
    }

    /** The whole generations in a folder, oldest first. */
    private static List<Generation> generations(Path folder, boolean inSnapshot, long believedThrough)
            throws IOException {
        Map<Segment.Key, Segment> segments = new HashMap<>();
        readable(folder, Segment.FILE_PREFIX, SegmentFormat::open).forEach(each -> segments.put(each.key(), each));
        return segments.values().stream()
                .filter(first -> first.key().offset() == 0)
                .map(first -> new Generation(whole(first, segments), inSnapshot, believedThrough))
                .filter(generation -> !generation.parts.isEmpty())
                .sorted(Comparator.comparingLong(Generation::afterIndex))
                .toList();
    }

    /** One generation's segments in order, or none if any is missing. */
    private static List<Segment> whole(Segment first, Map<Segment.Key, Segment> segments) {
        List<Segment> parts = new ArrayList<>();
        for (Segment part = first; part != null; ) {
            parts.add(part);
            if (part.header().end() != null) {
                return parts;
            }
            Segment.Key key = part.key();
            part = segments.get(new Segment.Key(key.run(), key.afterIndex(), key.offset() + part.count()));
        }
        return List.of();
    }

    private static <T> List<T> readable(Path folder, String prefix, Function<Path, T> open) throws IOException {
        List<T> opened = new ArrayList<>();
        for (Path file : Folders.list(folder, prefix)) {
            try {
                opened.add(open.apply(file));
            } catch (DamagedFileException e) {
                LOG.debug("Passing over a file: {}", e.getMessage());
            }
        }
        return opened;
    }
}
