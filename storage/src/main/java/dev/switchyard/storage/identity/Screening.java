package dev.switchyard.storage.identity;

import dev.switchyard.core.partition.Fingerprints;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps a {@link Screen} for as long as its replica leads. A new leader has none at first, and suspects every event. */
final class Screening implements AutoCloseable {
    /** With more in the open segment, a new screen waits until that is sealed, so as not to hold up the store's thread. */
    private static final int MOST_ADDED_AT_ONCE = 200_000;

    /**
     * A screen that another thread is to build, or to bring up to date.
     *
     * @param throughSerial that of the newest segment that it will have
     */
    record Plan(Supplier<Screen> build, long throughSerial, long memoryBytes) {}

    private final Volumes volumes;
    private final OpenSegment open;
    private @Nullable Screen screen;
    /** Built, but for the newest identities. */
    private @Nullable Screen next;

    private long nextThroughSerial;
    private boolean leading;
    private int[] places = new int[0];
    private int suspects;
    private boolean mayClaim;

    Screening(Volumes volumes, OpenSegment open) {
        this.volumes = volumes;
        this.open = open;
    }

    long memoryBytes() {
        return (screen == null ? 0 : screen.memoryBytes()) + (next == null ? 0 : next.memoryBytes());
    }

    /**
     * Works out which identities of a run may be in memory, and returns how many they are.
     *
     * @param beforeClaims whether {@link #claim} may follow. The screen then takes in the whole run, since one that holds
     *     too much is only slower.
     */
    int suspect(Fingerprints identities, boolean beforeClaims) {
        places = places.length < identities.size() ? new int[2 * identities.size()] : places;
        if (screen != null) {
            suspects = screen.suspects(identities, places, beforeClaims);
        } else {
            suspects = identities.size();
            for (int i = 0; i < suspects; i++) {
                places[i] = i;
            }
        }
        mayClaim = beforeClaims;
        return suspects;
    }

    /** Where each suspect is in the run, in order. */
    int[] places() {
        return places;
    }

    /** An identity that comes twice in a run is a suspect the second time. */
    void claim(Fingerprints identities, boolean[] wanted, boolean[] found) {
        if (!mayClaim) {
            throw new IllegalStateException("a claim must follow a look-up that has answered");
        }
        mayClaim = false;
        int before = open.claimed();
        for (int i = 0, next = 0; i < identities.size(); i++) {
            long high = identities.high(i);
            int low = (int) identities.low(i);
            if (next < suspects && places[next] == i) {
                next++;
                found[i] = found[i] || open.contains(high, low);
            }
            if (wanted[i] && !found[i]) {
                open.claim(high, low);
            }
        }
        leading |= open.claimed() > before;
    }

    /**
     * Takes the next screen into use if it is ready. Otherwise returns what another thread should do for one, if anything.
     * Call it only while no earlier plan is under way.
     */
    @Nullable
    Plan advance(BooleanSupplier cancelled) {
        long entries = volumes.entriesInMemory() + open.count() + open.claimed();
        Screen behind = next;
        if (behind == null) {
            if (!leading || (screen != null && !screen.isWorn(entries))) {
                return null;
            }
            List<Segment> all = segmentsAfter(-1);
            return new Plan(() -> new Screen(entries).with(all, cancelled), volumes.serial(), Screen.bytesFor(entries));
        }
        if (nextThroughSerial < volumes.serial()) {
            List<Segment> missed = segmentsAfter(nextThroughSerial);
            next = null;
            return new Plan(() -> behind.with(missed, cancelled), volumes.serial(), behind.memoryBytes());
        }
        if (open.count() <= MOST_ADDED_AT_ONCE) {
            open.forEachBlock(behind::addAll);
            free(screen);
            screen = behind;
            next = null;
        }
        return null;
    }

    private List<Segment> segmentsAfter(long serial) {
        return volumes.inMemory().stream()
                .flatMap(volume -> volume.segments().stream())
                .filter(segment -> segment.serial() > serial)
                .toList();
    }

    void done(Plan plan, Screen built) {
        if (leading) {
            next = built;
            nextThroughSerial = plan.throughSerial;
        } else {
            built.close();
        }
    }

    private static void free(@Nullable Screen old) {
        if (old != null) {
            old.close();
        }
    }

    /** It no longer leads. */
    @Override
    public void close() {
        free(screen);
        free(next);
        screen = null;
        next = null;
        leading = false;
        mayClaim = false;
    }
}
