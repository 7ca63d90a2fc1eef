package dev.switchyard.storage.identity;

import dev.switchyard.core.partition.Fingerprints;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds identities in a store. It does a few reads itself. It hands many to another thread, and all while reads are
 * waiting for the disk.
 */
final class Finder {
    /** Resends are usually few and recent, so that the page cache has them. */
    private static final int PROMPT_READS = 8;

    private static final int EVENTS_PER_PROMPT_READ = 8;
    /** Several times what a read from the page cache takes. */
    private static final long SLOW_READ_NANOS = 20_000;
    /** So that one pause of the thread is not taken for a slow disk. */
    private static final long LONGEST_COUNTED_NANOS = 1_000_000;

    private static final int AVERAGED_SEARCHES = 32;

    private final Volumes volumes;
    private final Screens screens;
    private final Screening screening;
    private final Filters filters;
    private final OpenFiles files;
    private final LongSupplier nanoTime;
    private final Probes probes = new Probes();
    /** Where each suspect is in the run. */
    private int[] places = new int[0];

    private long usualReadNanos;

    Finder(
            Volumes volumes,
            Screens screens,
            Screening screening,
            Filters filters,
            OpenFiles files,
            LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
        this.volumes = volumes;
        this.screens = screens;
        this.screening = screening;
        this.filters = filters;
        this.files = files;
    }

    @Nullable
    FileSearch find(Fingerprints identities, boolean[] found, @Nullable FileSearch finished) {
        Arrays.fill(found, 0, identities.size(), false);
        long searchedSerial = -1;
        // A run gains or loses fingerprints if the keys of earlier clusters come or go while it waits. A search also
        // starts again if an index has taken in segments that it did not cover.
        if (finished != null
                && finished.identities() == identities.size()
                && finished.isComplete(volumes.retirements())
                && finished.throughSerial() >= volumes.indexedThroughSerial()) {
            report(finished, found);
            searchedSerial = finished.throughSerial();
        }
        FileSearch search =
                new FileSearch(identities.size(), volumes.tabledThroughSerial(), volumes.retirements(), nanoTime);
        places = places.length < identities.size() ? new int[2 * identities.size()] : places;
        boolean slow = usualReadNanos > SLOW_READ_NANOS && searchedSerial < 0;
        int suspects = screening.screen(identities, found, !slow, places);
        probe(identities, suspects, found, searchedSerial, search);
        if (searchedSerial < 0) {
            filters.find(identities, found, search);
        }
        boolean many = searchedSerial < 0
                && search.size() > Math.max(PROMPT_READS, identities.size() / EVENTS_PER_PROMPT_READ);
        if (slow && search.size() == 0) {
            return find(identities, found, search);
        } else if (slow || many) {
            return search;
        }
        if (search.size() > 0) {
            search.read(files, () -> false);
            report(search, found);
        }
        return null;
    }

    private void report(FileSearch search, boolean[] found) {
        search.report(found);
        if (search.size() > 0) {
            usualReadNanos +=
                    (Math.min(LONGEST_COUNTED_NANOS, search.nanosEach()) - usualReadNanos) / AVERAGED_SEARCHES;
        }
    }

    private void probe(Fingerprints identities, int suspects, boolean[] found, long searchedSerial, FileSearch search) {
        List<Volume> tabled = volumes.tabled();
        int first = 0;
        while (searchedSerial >= 0
                && first < tabled.size()
                && tabled.get(first).last().serial() <= searchedSerial) {
            first++;
        }
        int count = suspects;
        if (!screens.isComplete()) {
            count = 0;
            for (int i = 0; i < identities.size(); i++) {
                places[count] = i;
                count += found[i] ? 0 : 1;
            }
        }
        if (count > 0) {
            Probes.Matches read = (identity, table) -> search.add(tabled.get(table), identities, identity);
            probes.find(identities, places, count, volumes.tables(), first, read);
        }
    }
}
