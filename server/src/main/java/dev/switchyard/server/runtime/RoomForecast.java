package dev.switchyard.server.runtime;

import dev.switchyard.core.control.cluster.Heartbeat.Shortage;
import dev.switchyard.storage.identity.Allowance;
import dev.switchyard.storage.identity.Holdings;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Works out how long a node's room for identities lasts. The figures are from {@code journal/remember-is-a-promise.md}. */
final class RoomForecast {
    private static final int DISK_BYTES_EACH = 15;
    /** Two reads from the page cache. */
    private static final double LOOKUP_S = 3e-6;
    /** A store keeps 20 to 32 tables in memory. */
    private static final int VOLUMES_IN_MEMORY = 24;
    /** An upgrade leaves the rest for a busier day. */
    private static final double UPGRADE_SHARE = 0.8;
    /** Less history than this says little of a rate. */
    private static final long LEAST_HISTORY_S = 60;

    /** @param sweepingCores how many may search the volumes on disk */
    record Room(long inMemory, int mostVolumesOnDisk, double sweepingCores, long freeDiskBytes) {}

    private final Room room;
    private final List<Holdings> stores;
    private final List<Holdings.Part> oldestFirst;
    private final long held;
    private final double eventsPerS;

    RoomForecast(Room room, List<Holdings> stores) {
        this.room = room;
        this.stores = stores;
        oldestFirst = stores.stream()
                .flatMap(store -> store.parts().stream())
                .sorted(Comparator.comparingLong(Holdings.Part::ageS).reversed())
                .toList();
        held = oldestFirst.stream().mapToLong(Holdings.Part::identities).sum();
        eventsPerS = stores.stream().mapToDouble(Holdings::eventsPerS).sum();
    }

    /** When the room runs out at the present rate; null if enough identities expire in time. */
    @Nullable
    Shortage shortage(long rememberS) {
        if (room.freeDiskBytes <= 0) {
            return new Shortage(0, true);
        }
        if (eventsPerS == 0) {
            return null;
        }
        boolean ofDisk = fitOnDisk() < fitInMemoryAndSweeps(eventsPerS);
        double free = fit(eventsPerS) - held;
        for (Holdings.Part part : oldestFirst) {
            if (free / eventsPerS < rememberS - part.ageS()) {
                break;
            }
            free += part.identities();
        }
        // From then on, they expire as fast as they come. 0 is kept for a node that refuses events.
        return free / eventsPerS >= rememberS ? null : new Shortage(Math.max(1, (long) (free / eventsPerS)), ofDisk);
    }

    /**
     * The longest span that it could promise. Senders stop for an upgrade, so it goes by all that it holds as well as by the
     * present rate. Release 0.4 may have left more volumes on disk than can be searched, and those must go.
     */
    long keepableS() {
        if (held == 0) {
            return Allowance.FOR_EVER_S;
        }
        double usualPerS = Math.max(
                eventsPerS,
                (double) held / Math.max(LEAST_HISTORY_S, oldestFirst.get(0).ageS()));
        return oldestFirst.stream()
                .filter(part -> part.depth() > sweepableVolumes(usualPerS))
                .mapToLong(part -> part.ageS() - 1)
                .reduce((long) (UPGRADE_SHARE * fit(usualPerS) / usualPerS), Math::min);
    }

    private double fit(double perS) {
        return Math.min(fitOnDisk(), fitInMemoryAndSweeps(perS));
    }

    private double fitOnDisk() {
        return held + (double) Math.max(0, room.freeDiskBytes) / DISK_BYTES_EACH;
    }

    /** Beyond what can be swept at that rate, senders are slowed with 429 before the memory is full. */
    private double fitInMemoryAndSweeps(double perS) {
        long onDisk = oldestFirst.stream()
                .filter(part -> part.depth() > 0)
                .mapToLong(Holdings.Part::identities)
                .sum();
        int spilled = stores.stream().mapToInt(Holdings::volumesOnDisk).reduce(0, Math::max);
        double moreVolumes = Math.max(0, Math.min(room.mostVolumesOnDisk, sweepableVolumes(perS)) - spilled);
        return room.inMemory + onDisk + moreVolumes * room.inMemory / VOLUMES_IN_MEMORY;
    }

    private double sweepableVolumes(double perS) {
        return Math.floor(room.sweepingCores / (perS * LOOKUP_S));
    }
}
