package dev.switchyard.storage.identity;

import dev.switchyard.storage.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Pairs the segments that a start has found with the indexes that cover them. */
final class StoredVolumes {
    /** An index that has a segment under that stamp. */
    private record Place(IndexFile file, int stamp) {}

    private StoredVolumes() {}

    /** Leaves the folder with exactly the indexes of the result. A segment that none covers is a volume by itself. */
    static List<Volume> match(List<Segment> segments, List<IndexFile> files, Path folder) throws IOException {
        Map<Segment.Key, List<Place>> places = new HashMap<>();
        for (IndexFile file : files) {
            for (int stamp = 0; stamp < file.segments().size(); stamp++) {
                places.computeIfAbsent(file.segments().get(stamp), key -> new ArrayList<>())
                        .add(new Place(file, stamp));
            }
        }
        Set<Path> used = new HashSet<>();
        List<Volume> volumes = new ArrayList<>();
        for (int from = 0; from < segments.size(); ) {
            List<Segment> rest = segments.subList(from, segments.size());
            Place best = null;
            for (Place place : places.getOrDefault(rest.get(0).key(), List.of())) {
                if (!used.contains(place.file.path().getFileName())
                        && (best == null || covered(place, rest) > covered(best, rest))) {
                    best = place;
                }
            }
            Volume volume =
                    best == null ? Volume.found(new ArrayList<>(rest.subList(0, 1)), null) : stored(best, rest, folder);
            if (best != null) {
                used.add(best.file.path().getFileName());
            }
            volumes.add(volume);
            from += volume.segments().size();
        }
        for (Path file : Folders.list(folder, IndexFile.FILE_PREFIX)) {
            if (!used.contains(file.getFileName())) {
                Files.delete(file);
            }
        }
        for (Path file : Folders.list(folder, IndexFile.OLD_PREFIX)) {
            Files.delete(file);
        }
        return volumes;
    }

    /** How many of the segments, from the first on, the index has. */
    private static int covered(Place place, List<Segment> segments) {
        List<Segment.Key> keys = place.file.segments();
        int count = 0;
        while (count < Math.min(segments.size(), keys.size() - place.stamp)
                && keys.get(place.stamp + count).equals(segments.get(count).key())) {
            count++;
        }
        return count;
    }

    private static Volume stored(Place place, List<Segment> segments, Path folder) throws IOException {
        IndexFile file = place.file;
        Path own = folder.resolve(file.path().getFileName());
        if (!own.equals(file.path())) {
            Files.deleteIfExists(own);
            Files.createLink(own, file.path());
        }
        List<@Nullable Segment> byStamp =
                new ArrayList<>(Collections.nCopies(file.segments().size(), null));
        for (int i = covered(place, segments) - 1; i >= 0; i--) {
            byStamp.set(place.stamp + i, segments.get(i));
        }
        return Volume.found(byStamp, file.at(own));
    }
}
