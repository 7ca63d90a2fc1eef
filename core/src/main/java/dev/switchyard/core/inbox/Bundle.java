package dev.switchyard.core.inbox;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Partitioner;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Neighbouring entries with one {@code logged_by}, which are sorted by home, and read back, together. */
final class Bundle {
    private static final int FULL_BYTES = 4 * 1024 * 1024;

    /** A bundle's events for one home. */
    static final class Parcel {
        final Bundle bundle;
        final int home;

        /** Null while they are only on the disk. It may then turn out to have none. */
        @Nullable
        List<Bytes> runs;

        boolean isOnItsWay;
        boolean wasTurnedAway;
        long triedInRound = -1;

        Parcel(Bundle bundle, int home) {
            this.bundle = bundle;
            this.home = home;
        }

        long heldBytes() {
            return runs == null ? 0 : runs.stream().mapToLong(Bytes::length).sum();
        }
    }

    final long loggedByS;
    final List<Long> indexes = new ArrayList<>();

    /** By home, those that are undelivered. */
    final Map<Integer, Parcel> parcels = new TreeMap<>();

    /** Null once it is sorted, or if an earlier leader stored it. */
    @Nullable
    List<Contents> unsorted;

    @Nullable
    Partitioner sortedBy;

    /** Whether the timeline has reached its {@code logged_by}, so that no split or widening can give its events other homes. */
    boolean isSettled;

    private long bytes;

    Bundle(InboxState.Stored first, @Nullable Contents runs) {
        loggedByS = first.loggedByS();
        unsorted = runs == null ? null : new ArrayList<>();
        tryAdd(first, runs);
    }

    long firstIndex() {
        return indexes.get(0);
    }

    boolean tryAdd(InboxState.Stored next, @Nullable Contents runs) {
        if (sortedBy != null
                || next.loggedByS() != loggedByS
                || bytes >= FULL_BYTES
                || (runs == null) != (unsorted == null)) {
            return false;
        }
        indexes.add(next.index());
        bytes += next.bytes();
        if (unsorted != null && runs != null) {
            unsorted.add(runs);
        }
        return true;
    }
}
