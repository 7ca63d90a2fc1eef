package dev.switchyard.storage.identity;

import dev.switchyard.core.partition.Fingerprints;
import dev.switchyard.protocol.EventFormat;
import java.util.Arrays;
import java.util.List;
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
        screen(identities, found);
        probe(identities, searchedSerial, search);
        int fromMemory = search.size();
        planOnDisk(identities, timesNanos, found, searchedSerial, search);
        boolean many =
                searchedSerial < 0 && fromMemory > Math.max(PROMPT_READS, identities.size() / EVENTS_PER_PROMPT_READ);
        if (many || search.size() > fromMemory) {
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
    private void screen(Fingerprints identities, boolean[] found) {
        places = places.length < identities.size() ? new int[2 * identities.size()] : places;
        int count = screening.suspects(identities, places);
        suspects.clear();
        for (int k = 0; k < count; k++) {
            if (k % PREFETCHED == 0) {
                open.prefetch(identities, places, k, Math.min(count, k + PREFETCHED));
            }
            int i = places[k];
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

    /** Oldest first, since most events are accepted just after their time. */
    private void planOnDisk(
            Fingerprints identities, long[] timesNanos, boolean[] found, long searchedSerial, FileSearch search) {
        if (volumes.onDisk().isEmpty()) {
            return;
        }
        long earliest = Long.MAX_VALUE;
        long latest = Long.MIN_VALUE;
        for (int i = 0; i < identities.size(); i++) {
            earliest = Math.min(earliest, timesNanos[i]);
            latest = Math.max(latest, timesNanos[i]);
        }
        EventTimes asked = new EventTimes(seconds(earliest), seconds(latest));
        if (!volumes.timesOnDisk().overlaps(asked)) {
            return;
        }
        for (Volume volume : volumes.onDisk()) {
            if (volume.times().overlaps(asked) && volume.last().serial() > searchedSerial) {
                for (int i = 0; i < identities.size(); i++) {
                    if (!found[i] && volume.times().includes(seconds(timesNanos[i]))) {
                        search.add(volume, identities, i);
                    }
                }
            }
        }
    }

    private static long seconds(long nanos) {
        return Math.floorDiv(nanos, EventFormat.NANOS_PER_SECOND);
    }
}
