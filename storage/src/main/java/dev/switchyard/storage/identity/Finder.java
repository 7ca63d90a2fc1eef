package dev.switchyard.storage.identity;

import dev.switchyard.core.partition.Fingerprints;
import dev.switchyard.protocol.EventFormat;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds identities in a store. It does a few reads itself, and hands many, or any of old files, to another thread. */
final class Finder {
    /** Resends are usually few and recent, so that the page cache has them. */
    private static final int PROMPT_READS = 8;

    private static final int EVENTS_PER_PROMPT_READ = 8;
    private static final int PREFETCHED = 16;

    private final Volumes volumes;
    private final OpenSegment open;
    private final Screening screening;
    private final OpenFiles files;
    private final Probes probes = new Probes();
    private final Fingerprints suspects = new Fingerprints();
    /** Where each suspect is in the run. */
    private int[] places = new int[0];

    Finder(Volumes volumes, OpenSegment open, Screening screening, OpenFiles files) {
        this.volumes = volumes;
        this.open = open;
        this.screening = screening;
        this.files = files;
    }

    @Nullable
    FileSearch find(Fingerprints identities, long[] timesNanos, boolean[] found, @Nullable FileSearch finished) {
        Arrays.fill(found, 0, identities.size(), false);
        long searchedSerial = -1;
        if (finished != null && finished.isComplete(volumes.retirements())) {
            finished.report(found);
            searchedSerial = finished.throughSerial();
        }
        FileSearch search = new FileSearch(identities.size(), volumes.serial(), volumes.retirements());
        List<Volume> old = onDiskFor(identities, timesNanos, found, searchedSerial);
        screen(identities, found, old.isEmpty());
        probe(identities, searchedSerial, search);
        int fromMemory = search.size();
        for (Volume volume : old) {
            for (int i = 0; i < identities.size(); i++) {
                if (mayHold(volume, timesNanos[i], found[i])) {
                    search.add(volume, identities, i);
                }
            }
        }
        boolean many =
                searchedSerial < 0 && fromMemory > Math.max(PROMPT_READS, identities.size() / EVENTS_PER_PROMPT_READ);
        if (many || !old.isEmpty()) {
            // A search stands alone, so one that a volume has outrun by leaving memory starts again.
            return searchedSerial < 0 ? search : find(identities, timesNanos, found, null);
        }
        if (search.size() > 0) {
            search.read(files);
            search.report(found);
        }
        return null;
    }

    /** Finds those of the open segment, and leaves as suspects the others that may be in memory. */
    private void screen(Fingerprints identities, boolean[] found, boolean beforeClaims) {
        int count = screening.suspect(identities, beforeClaims);
        int[] screened = screening.places();
        places = places.length < count ? new int[2 * count] : places;
        suspects.clear();
        for (int k = 0; k < count; k++) {
            if (k % PREFETCHED == 0) {
                open.prefetch(identities, screened, k, Math.min(count, k + PREFETCHED));
            }
            int i = screened[k];
            found[i] = found[i] || open.contains(identities.high(i), (int) identities.low(i));
            if (!found[i]) {
                places[suspects.size()] = i;
                suspects.add(identities.high(i), identities.low(i));
            }
        }
    }

    private void probe(Fingerprints identities, long searchedSerial, FileSearch search) {
        List<Volume> held = volumes.inMemory();
        TagTable[] tables = volumes.tables();
        probes.find(suspects, tables, (suspect, table, line, slots) -> {
            Volume volume = held.get(table);
            if (tables[table].hasStamps()) {
                for (int rest = slots; rest != 0; rest &= rest - 1) {
                    Segment segment = volume.stamped(tables[table].stamp(line, Integer.numberOfTrailingZeros(rest)));
                    if (segment != null && segment.serial() > searchedSerial) {
                        search.add(segment, identities, places[suspect]);
                    }
                }
            } else if (volume.last().serial() > searchedSerial) {
                search.add(volume, identities, places[suspect]);
            }
        });
    }

    /** The volumes on disk that must be searched. Oldest first, since most events are accepted just after their time. */
    private List<Volume> onDiskFor(Fingerprints identities, long[] timesNanos, boolean[] found, long searchedSerial) {
        if (volumes.onDisk().isEmpty()) {
            return List.of();
        }
        long earliest = Long.MAX_VALUE;
        long latest = Long.MIN_VALUE;
        for (int i = 0; i < identities.size(); i++) {
            earliest = Math.min(earliest, timesNanos[i]);
            latest = Math.max(latest, timesNanos[i]);
        }
        EventTimes asked = new EventTimes(seconds(earliest), seconds(latest));
        if (!volumes.timesOnDisk().overlaps(asked)) {
            return List.of();
        }
        return volumes.onDisk().stream()
                .filter(volume ->
                        volume.times().overlaps(asked) && volume.last().serial() > searchedSerial)
                .filter(volume ->
                        IntStream.range(0, identities.size()).anyMatch(i -> mayHold(volume, timesNanos[i], found[i])))
                .toList();
    }

    private static boolean mayHold(Volume volume, long timeNanos, boolean found) {
        return !found && volume.times().includes(seconds(timeNanos));
    }

    private static long seconds(long nanos) {
        return Math.floorDiv(nanos, EventFormat.NANOS_PER_SECOND);
    }
}
