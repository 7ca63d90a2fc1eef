package dev.switchyard.core.partition;

import dev.switchyard.core.block.ScannedRun;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Decides whose early events a leader parks. A tenant may hold no more than is still free, so one takes about half of the
 * room, many share it evenly, and a tenant that holds little always finds some.
 *
 * <p>An archive's events cannot wait, since no window opens until they are in. So they have no shares, and may take twice the room.
 */
final class ParkingShares {
    static final String NO_ROOM =
            "too many of this tenant's events are waiting for their windows to open; send it again"
                    + " later, and check the sender's clock";

    private static final String NO_ROOM_FOR_ARCHIVE =
            "the archive has more events from fast clocks than these nodes have room for; restore it into a new"
                    + " cluster with as many nodes and logs, and as large heaps, as the old one";

    /** Until this part of the room is used, nobody is counted: every window's first events are parked for a moment. */
    private static final int UNCOUNTED_PART = 8;
    /** What counting a tenant in a window weighs against the room, which so bounds these tables too. */
    private static final int ENTRY_BYTES = 1024;

    private final Settings settings;
    private final ParkingRoom room;
    private final TreeMap<Long, Map<String, Long>> byWindow = new TreeMap<>();
    private final Map<String, Long> byTenant = new HashMap<>();
    private long tableBytes;

    // Of the run being judged.
    private boolean archived;
    private boolean due;
    private boolean measured;
    private boolean counting;
    private long freeBytes;
    private Map<Integer, String> turnedAway = Map.of();

    ParkingShares(Settings settings, ParkingRoom room) {
        this.settings = settings;
        this.room = room;
    }

    /** @param isDue as for {@link Intake#DUE}: its events use up their tenants' shares, but are parked whatever is left */
    void beginRun(boolean ofArchive, boolean isDue) {
        due = isDue;
        archived = ofArchive;
        measured = false;
        turnedAway = Map.of();
    }

    void release(long logTimeS) {
        while (!byWindow.isEmpty() && byWindow.firstKey() <= logTimeS) {
            Map<String, Long> opened = byWindow.pollFirstEntry().getValue();
            tableBytes -= opened.keySet().stream()
                    .mapToLong(ParkingShares::entryBytes)
                    .sum();
            opened.forEach((tenant, bytes) ->
                    byTenant.compute(tenant, (name, all) -> all == null || all.equals(bytes) ? null : all - bytes));
        }
    }

    boolean tryTake(ScannedRun run, int index) {
        if (!measured) {
            measured = true;
            long usedBytes = room.usedBytes().getAsLong();
            counting = !archived && usedBytes > room.limitBytes() / UNCOUNTED_PART;
            freeBytes = room.limitBytes() - usedBytes;
        }
        if (archived && freeBytes < -room.limitBytes()) {
            turnAway(run.tenant(index), index);
            return false;
        }
        if (!counting) {
            return true;
        }
        String tenant = run.tenant(index);
        if (!due && byTenant.getOrDefault(tenant, 0L) + 2L * run.rowBytes(index) > freeBytes) {
            turnAway(tenant, index);
            return false;
        }
        count(tenant, run.timeS(index), run.rowBytes(index));
        return true;
    }

    /** For an event of this run that took room, and turned out to be a duplicate. */
    void giveBack(ScannedRun run, int index) {
        if (counting) {
            count(run.tenant(index), run.timeS(index), -run.rowBytes(index));
        }
    }

    /** To be counted as used, beside the parked events themselves. */
    long tableBytes() {
        return tableBytes;
    }

    /** Why the events of this run that found no room are unknown, by index. */
    Map<Integer, String> turnedAway() {
        return turnedAway;
    }

    private void count(String tenant, long timeS, long bytes) {
        long opensAtS = Window.containing(settings.smallestS(), timeS).startS();
        Map<String, Long> window = byWindow.computeIfAbsent(opensAtS, startS -> new HashMap<>());
        tableBytes += window.containsKey(tenant) ? 0 : entryBytes(tenant);
        window.merge(tenant, bytes, Long::sum);
        byTenant.merge(tenant, bytes, Long::sum);
        freeBytes -= bytes;
    }

    private static long entryBytes(String tenant) {
        return ENTRY_BYTES + 8L * tenant.length();
    }

    private void turnAway(String tenant, int index) {
        if (turnedAway.isEmpty()) {
            turnedAway = new HashMap<>();
            room.onFull().accept(tenant);
        }
        turnedAway.put(index, archived ? NO_ROOM_FOR_ARCHIVE : NO_ROOM);
    }
}
