package dev.switchyard.storage.identity;

import dev.switchyard.storage.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a store starts from: a snapshot's generations, which must all be there, and then the unbroken chain of later
 * ones in its own folder. The log rebuilds whatever comes after a break.
 *
 * @param coveredThrough every identity up to this log index is in the segments, or forgotten
 */
record Recovered(List<Segment> segments, long forgottenThrough, long coveredThrough) {
    private static final Logger LOG = LoggerFactory.getLogger(Recovered.class);

    /** A power cut tears what the kernel had not written back. That is routine, so it is found before the replica votes. */
    private static final long UNSYNCED_MS = 45_000;

    /** Leaves the folder with exactly the files of the result. It checks headers, and the blocks of the newest files. */
    static Recovered from(Path folder, @Nullable Path snapshot, long snapshotIndex) throws IOException {
        Extent promised = snapshot == null ? new Extent(-1, 0) : Extent.read(snapshot);
        List<List<Segment>> shared = snapshot == null ? List.of() : generations(snapshot);
        if (shared.stream().mapToInt(List::size).sum() != promised.segments()) {
            throw new IOException("the snapshot " + snapshot + " has missing or damaged identity files");
        }
        long forgotten = Math.max(promised.forgottenThrough(), forgottenInCache(folder));
        List<Segment> kept = shared.stream()
                .filter(parts -> endIndex(parts, -1) > forgotten)
                .flatMap(List::stream)
                .toList();
        long start = Math.max(forgotten, snapshotIndex);
        List<Segment> cached = chain(folder, start);
        Set<Path> wanted = cached.stream().map(Segment::file).collect(Collectors.toSet());
        for (Path file : Folders.list(folder, Segment.FILE_PREFIX)) {
            if (!wanted.contains(file)) {
                Files.delete(file);
            }
        }
        new Extent(forgotten, 0).write(folder);
        List<Segment> segments = new ArrayList<>();
        for (Segment segment : kept) {
            segments.add(segment.linkInto(folder));
        }
        segments.addAll(cached);
        return new Recovered(segments, forgotten, endIndex(cached, start));
    }

    /** Where the last of these whole generations ends. */
    static long endIndex(List<Segment> segments, long ifNone) {
        return segments.isEmpty()
                ? ifNone
                : Objects.requireNonNull(
                                segments.get(segments.size() - 1).header().end())
                        .index();
    }

    private static long forgottenInCache(Path folder) throws IOException {
        try {
            return Extent.read(folder).forgottenThrough();
        } catch (DamagedFileException e) {
            Files.deleteIfExists(e.file());
            return -1;
        }
    }

    /** The whole generations that follow on from this index with no gap. */
    private static List<Segment> chain(Path folder, long afterIndex) throws IOException {
        List<Segment> chain = new ArrayList<>();
        long covered = afterIndex;
        List<List<Segment>> generations = generations(folder);
        long syncedMs =
                generations.stream().mapToLong(Recovered::writtenMs).max().orElse(0) - UNSYNCED_MS;
        for (List<Segment> generation : generations) {
            if (generation.get(0).header().afterIndex() <= covered
                    && endIndex(generation, covered) > covered
                    && (writtenMs(generation) < syncedMs || isIntact(generation))) {
                chain.addAll(generation);
                covered = endIndex(generation, covered);
            }
        }
        return chain;
    }

    private static long writtenMs(List<Segment> generation) {
        return generation.get(generation.size() - 1).file().toFile().lastModified();
    }

    private static boolean isIntact(List<Segment> generation) {
        try {
            generation.forEach(segment -> segment.verify(new byte[0]));
            return true;
        } catch (DamagedFileException e) {
            LOG.debug("Passing over a generation: {}", e.getMessage());
            return false;
        }
    }

    /** The whole generations in a folder, oldest first. */
    private static List<List<Segment>> generations(Path folder) throws IOException {
        SortedMap<Long, Map<Long, Segment>> generations = new TreeMap<>();
        for (Path file : Folders.list(folder, Segment.FILE_PREFIX)) {
            try {
                Segment segment = SegmentFormat.open(file);
                generations
                        .computeIfAbsent(segment.header().afterIndex(), index -> new HashMap<>())
                        .put(segment.header().offset(), segment);
            } catch (DamagedFileException e) {
                LOG.debug("Passing over a file: {}", e.getMessage());
            }
        }
        return generations.values().stream()
                .map(Recovered::whole)
                .filter(parts -> !parts.isEmpty())
                .toList();
    }

    /** One generation's segments in order, or none if any is missing. */
    private static List<Segment> whole(Map<Long, Segment> byOffset) {
        List<Segment> parts = new ArrayList<>();
        for (Segment part = byOffset.get(0L);
                part != null;
                part = byOffset.get(part.header().offset() + part.count())) {
            parts.add(part);
            if (part.header().run() != parts.get(0).header().run()) {
                break;
            }
            if (part.header().end() != null) {
                return parts;
            }
        }
        return List.of();
    }
}
