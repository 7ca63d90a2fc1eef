package dev.switchyard.server.runtime;

import static dev.switchyard.core.control.cluster.Growth.DISK_BYTES_OF_AN_IDENTITY;
import static dev.switchyard.core.control.cluster.Growth.DISK_BYTES_WITHOUT_INDEX;

import dev.switchyard.core.control.cluster.Heartbeat.Shortage;
import dev.switchyard.core.control.cluster.Stock;
import dev.switchyard.storage.identity.Allowance;
import dev.switchyard.storage.identity.Holdings;
import dev.switchyard.storage.identity.MemoryShare;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Works out how long a node's room for logs and identities lasts. See {@code journal/remember-is-a-promise.md}. */
final class RoomForecast {
    /** An upgrade leaves the rest for a busier day. */
    private static final double UPGRADE_SHARE = 0.8;
    /** Less history than this says little of a rate. */
    private static final long LEAST_HISTORY_S = 60;

    /** About when a store has enough files for an index, however few identities they hold. */
    private static final long INDEXED_BY_S = 1800;

    record Room(long inMemory, long freeDiskBytes) {}

    /** At that time from now, some room is freed, or the rate at which it is taken changes. */
    private record Turn(double atS, double freed, double morePerS) {}

    private final Room room;
    private final List<Holdings.Part> oldestFirst;
    private final List<Stock> entries;
    private final long held;
    private final double eventsPerS;

    /** @param entries of each log, in bytes */
    RoomForecast(Room room, List<Holdings> stores, List<Stock> entries) {
        this.room = room;
        this.entries = entries;
        oldestFirst = stores.stream()
                .flatMap(store -> store.parts().stream())
                .sorted(Comparator.comparingLong(Holdings.Part::ageS).reversed())
                .toList();
        held = oldestFirst.stream().mapToLong(Holdings.Part::identities).sum();
        eventsPerS = stores.stream().mapToDouble(Holdings::eventsPerS).sum();
    }

    /** When the room runs out at the present rate; null if enough expires in time. */
    @Nullable
    Shortage shortage(long rememberS) {
        if (room.freeDiskBytes <= 0) {
            return new Shortage(0, true);
        }
        if (eventsPerS == 0) {
            return null;
        }
        double diskS = Math.max(
                diskLastsS(rememberS, DISK_BYTES_OF_AN_IDENTITY),
                Math.min(diskLastsS(rememberS, DISK_BYTES_WITHOUT_INDEX), firstIndexInS()));
        double memoryS = lastsS(room.inMemory - held, identityTurns(rememberS, 1));
        double firstS = Math.min(diskS, memoryS);
        // 0 is kept for a node that refuses events.
        return Double.isInfinite(firstS) ? null : new Shortage(Math.max(1, (long) firstS), diskS < memoryS);
    }

    /** A young store has none. */
    private double firstIndexInS() {
        long ageS = oldestFirst.isEmpty() ? 0 : oldestFirst.get(0).ageS();
        return Math.min(
                (double) (INDEXED_BY_S - ageS), ((double) room.inMemory / MemoryShare.VOLUMES - held) / eventsPerS);
    }

    private double diskLastsS(long rememberS, int bytesEach) {
        List<Turn> onDisk = identityTurns(rememberS, bytesEach);
        for (Stock log : entries) {
            double expiringPerS = (double) log.amount() / Math.max(1, log.spanS());
            onDisk.add(new Turn(0, 0, log.perS()));
            onDisk.add(new Turn(log.settlesS() - Math.max(1, log.spanS()), 0, -expiringPerS));
            onDisk.add(new Turn(log.settlesS(), 0, expiringPerS - log.perS()));
        }
        return lastsS(room.freeDiskBytes, onDisk);
    }

    /** After the span, they expire as fast as they come. */
    private List<Turn> identityTurns(long rememberS, double each) {
        List<Turn> turns = new ArrayList<>();
        turns.add(new Turn(0, 0, each * eventsPerS));
        oldestFirst.forEach(part ->
                turns.add(new Turn(Math.max(0, rememberS - part.ageS()), each * part.identities(), 0)));
        turns.add(new Turn(rememberS, 0, -each * eventsPerS));
        return turns;
    }

    /** Infinite if some is still free at the last turn, after which nothing grows. */
    private static double lastsS(long freeNow, List<Turn> turns) {
        turns.sort(Comparator.comparingDouble(Turn::atS));
        double free = (double) freeNow;
        double perS = 0;
        double atS = 0;
        for (Turn turn : turns) {
            double taken = perS * (turn.atS - atS);
            if (taken > 0 && taken > free) {
                return atS + free / perS;
            }
            free += turn.freed - taken;
            perS += turn.morePerS;
            atS = turn.atS;
        }
        return Double.POSITIVE_INFINITY;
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
        return held + (double) Math.max(0, room.freeDiskBytes) / DISK_BYTES_OF_AN_IDENTITY;
    }
}
