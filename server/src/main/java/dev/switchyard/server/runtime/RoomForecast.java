package dev.switchyard.server.runtime;

import dev.switchyard.core.control.cluster.Heartbeat.Shortage;
import dev.switchyard.storage.identity.Allowance;
import dev.switchyard.storage.identity.Holdings;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Works out how long a node's room for identities lasts. The figures are from {@code journal/remember-is-a-promise.md}. */
final class RoomForecast {
    private static final int DISK_BYTES_EACH = 17;
    /** An upgrade leaves the rest for a busier day. */
    private static final double UPGRADE_SHARE = 0.8;
    /** Less history than this says little of a rate. */
    private static final long LEAST_HISTORY_S = 60;

    record Room(long inMemory, long freeDiskBytes) {}

    private final Room room;
    private final List<Holdings.Part> oldestFirst;
    private final long held;
    private final double eventsPerS;

    RoomForecast(Room room, List<Holdings> stores) {
        this.room = room;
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
        boolean ofDisk = fitOnDisk() < room.inMemory;
        double free = fit() - held;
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
     * present rate. Release 0.4 may have left more on disk than memory has filters for, and those must go.
     */
    long keepableS() {
        if (held == 0) {
            return Allowance.FOR_EVER_S;
        }
        double usualPerS = Math.max(
                eventsPerS,
                (double) held / Math.max(LEAST_HISTORY_S, oldestFirst.get(0).ageS()));
        long spanS = (long) (UPGRADE_SHARE * fit() / usualPerS);
        long kept = held;
        for (int i = 0; kept > UPGRADE_SHARE * room.inMemory; i++) {
            spanS = Math.min(spanS, oldestFirst.get(i).ageS() - 1);
            kept -= oldestFirst.get(i).identities();
        }
        return Math.max(0, spanS);
    }

    private double fit() {
        return Math.min(fitOnDisk(), (double) room.inMemory);
    }

    private double fitOnDisk() {
        return held + (double) Math.max(0, room.freeDiskBytes) / DISK_BYTES_EACH;
    }
}
