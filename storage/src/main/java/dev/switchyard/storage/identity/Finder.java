package dev.switchyard.storage.identity;

import dev.switchyard.core.block.Fingerprints;
import java.util.ArrayList;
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
    /** They hold the last half minute or more, unless the log is very busy. */
    private static final int RECENT_TABLES = 3;

    private final Volumes volumes;
    private final Screens screens;
    private final Screening screening;
    private final Filters filters;
    private final OpenFiles files;
    private final LongSupplier nanoTime;
    private final ReadPace pace;
    private final Probes probes = new Probes();
    /** Those that have answered for the last run. */
    private final List<FileSearch> reported = new ArrayList<>();
    /** Where each suspect is in the run. */
    private int[] places = new int[0];

    private int suspects;

    Finder(
            Volumes volumes,
            Screens screens,
            Screening screening,
            Filters filters,
            OpenFiles files,
            LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
        pace = new ReadPace(nanoTime);
        this.volumes = volumes;
        this.screens = screens;
        this.screening = screening;
        this.filters = filters;
        this.files = files;
    }

    @Nullable
    FileSearch find(Fingerprints identities, boolean[] found, @Nullable FileSearch finished) {
        Arrays.fill(found, 0, identities.size(), false);
        reported.clear();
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
        boolean first = searchedSerial < 0;
        boolean slow = first && pace.isSlow();
        places = places.length < identities.size() ? new int[2 * identities.size()] : places;
        suspects = screening.screen(identities, found, !slow, places);
        if (!screens.isComplete()) {
            for (int i = 0; i < identities.size(); i++) {
                places[i] = i;
            }
            keepUnfound(identities.size(), found);
        }
        FileSearch search = newSearch(identities);
        if (first) {
            // Most resends are recent, and then need not be looked up in hundreds of older tables.
            int recent = Math.max(0, volumes.tabled().size() - RECENT_TABLES);
            probe(identities, recent, volumes.tabled().size(), search);
            if (!slow && search.size() > 0 && !isLong(search)) {
                readNow(search, found);
                keepUnfound(suspects, found);
                search.dropReads();
            }
            probe(identities, 0, recent, search);
            filters.find(identities, found, search);
        } else {
            probe(
                    identities,
                    volumes.tablesThrough(searchedSerial),
                    volumes.tabled().size(),
                    search);
        }
        if (slow && search.size() == 0) {
            return find(identities, found, search);
        } else if (slow || (first && isLong(search))) {
            return search;
        }
        readNow(search, found);
        return null;
    }

    /** Where the last run's identity was found; null if in no file. */
    @Nullable
    Segment holder(int identity) {
        for (FileSearch search : reported) {
            Segment holder = search.holder(identity);
            if (holder != null) {
                return holder;
            }
        }
        return null;
    }

    private FileSearch newSearch(Fingerprints identities) {
        return new FileSearch(identities.size(), volumes.tabledThroughSerial(), volumes.retirements(), nanoTime);
    }

    private static boolean isLong(FileSearch search) {
        return search.size() > Math.max(PROMPT_READS, search.identities() / EVENTS_PER_PROMPT_READ);
    }

    private void keepUnfound(int listed, boolean[] found) {
        suspects = 0;
        for (int k = 0; k < listed; k++) {
            places[suspects] = places[k];
            suspects += found[places[k]] ? 0 : 1;
        }
    }

    private void probe(Fingerprints identities, int firstTable, int endTable, FileSearch search) {
        if (suspects > 0) {
            Probes.Matches read =
                    (identity, table) -> search.add(volumes.tabled().get(table), identities, identity);
            probes.find(identities, places, suspects, volumes.tables(), firstTable, endTable, read);
        }
    }

    private void readNow(FileSearch search, boolean[] found) {
        if (search.size() > 0) {
            search.read(files, () -> false);
            report(search, found);
        }
    }

    private void report(FileSearch search, boolean[] found) {
        search.report(found);
        reported.add(search);
        if (search.size() > 0) {
            pace.note(search.size(), search.nanos());
        }
    }
}
