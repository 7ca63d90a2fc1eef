package dev.switchyard.server.ingest.refused;

import dev.switchyard.core.refusal.Refusal;
import dev.switchyard.core.refusal.RefusalList;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.server.runtime.LastingFailures;
import java.io.IOException;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the lists of a node's replicas within their room. It drops no late event that can still be billed. It has the node's leaders
 * take no more from the tenants that have the most.
 */
public final class ListRoom {
    private static final String LIST = "list more late events";
    private static final String DROP = "drop old refused events";

    /** A tenant may always have one such part of the room, whatever the logs that other nodes lead have put here. */
    private static final int PARTS = 8_192;

    private final long roomBytes;
    private final LastingFailures failures;

    /** Null while all late events fit the room. */
    private volatile @Nullable Shares shares;

    private volatile @Nullable String turnedAway;

    private record Shares(TenantBytes held, long mostBytes) {}

    /** @param roomBytes of each kind of list. The late list has half as much again, for the tenants that did not fill it. */
    public ListRoom(long roomBytes, LastingFailures failures) {
        this.roomBytes = roomBytes;
        this.failures = failures;
    }

    /** Any thread may ask, for an event that is too late. */
    public boolean isFullFor(String tenant) {
        Shares now = shares;
        boolean full = now != null && now.held.of(tenant) >= now.mostBytes;
        if (full) {
            turnedAway = tenant;
        }
        return full;
    }

    /**
     * One thread calls it, and it can take seconds.
     *
     * @param replicas each with the event time through which its identities are forgotten, or the largest long if that is not known
     */
    public void fit(Map<ReplicaLists, Long> replicas) {
        Set<KeptList> late = replicas.keySet().stream()
                .map(each -> each.kept(RefusalList.LATE))
                .collect(Collectors.toSet());
        try {
            dropOldest(replicas.keySet().stream()
                    .map(each -> each.kept(RefusalList.INVALID_OR_EARLY))
                    .toList());
            dropLate(replicas, late);
            share(replicas.keySet(), late);
            failures.ended(DROP);
        } catch (IOException | MalformedException e) {
            failures.note(DROP, e);
            // Nobody's share is known, and the disk must not fill for that.
            shares = usedBytes(late) > roomBytes ? new Shares(new TenantBytes(), 0) : null;
        }
        report();
    }

    private void dropOldest(List<KeptList> all) throws IOException {
        boolean dropped = true;
        while (dropped && usedBytes(all) > roomBytes) {
            dropped = Collections.max(all, Comparator.comparingLong(KeptList::usedBytes))
                    .files
                    .dropOldest(Long.MAX_VALUE);
        }
    }

    /** Files that are wholly billed go at once. Events that are too old for a backfill go only to make room. */
    private void dropLate(Map<ReplicaLists, Long> replicas, Set<KeptList> late) throws IOException {
        for (ReplicaLists replica : replicas.keySet()) {
            boolean dropped = true;
            while (dropped) {
                dropped = dropFile(replica, unbilled -> true);
            }
        }
        Map<ReplicaLists, Long> left = new HashMap<>(replicas);
        left.values().removeIf(forgottenS -> forgottenS == Long.MAX_VALUE);
        while (!left.isEmpty() && usedBytes(late) > roomBytes) {
            Map.Entry<ReplicaLists, Long> fullest = Collections.max(
                    left.entrySet(),
                    Comparator.comparingLong(
                            each -> each.getKey().kept(RefusalList.LATE).usedBytes()));
            if (!dropFile(fullest.getKey(), unbilled -> unbilled.hasBillableTime(fullest.getValue()))) {
                left.remove(fullest.getKey());
            }
        }
    }

    private boolean dropFile(ReplicaLists replica, Predicate<Refusal> mustStay) throws IOException {
        Optional<Bytes> dropped = replica.withLateList(list -> list.dropOldestLate(mustStay));
        Shares now = shares;
        if (now != null) {
            dropped.ifPresent(records -> now.held.dropped(replica.kept(RefusalList.LATE), records));
        }
        return dropped.isPresent();
    }

    /** Past the room, a tenant may have as much as is still free. */
    private void share(Set<ReplicaLists> replicas, Set<KeptList> late) throws IOException {
        if (usedBytes(late) <= roomBytes) {
            shares = null;
            return;
        }
        Shares before = shares;
        TenantBytes held = before != null && before.held.countsOnly(late) ? before.held : new TenantBytes();
        for (ReplicaLists replica : replicas) {
            replica.withLateList(held::catchUp);
        }
        shares = new Shares(held, Math.max(roomBytes / PARTS, roomBytes + roomBytes / 2 - usedBytes(late)));
    }

    private void report() {
        String tenant = turnedAway;
        if (tenant != null && isFullFor(tenant)) {
            failures.failed(
                    LIST,
                    "until `switchyard late bill` makes room, they get unknown if their tenant has used its share, as has "
                            + tenant);
        } else {
            failures.ended(LIST);
        }
    }

    private static long usedBytes(Collection<KeptList> lists) {
        return lists.stream().mapToLong(KeptList::usedBytes).sum();
    }
}
