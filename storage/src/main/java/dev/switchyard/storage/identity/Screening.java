package dev.switchyard.storage.identity;

import dev.switchyard.core.partition.Fingerprints;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps a {@link Screen} for as long as its replica leads. A new leader has none at first, and suspects every event. */
final class Screening implements AutoCloseable {
    /**
     * A screen that another thread is to build.
     *
     * @param throughSerial that of the newest segment that it will have
     */
    record Plan(Supplier<Screen> build, long throughSerial, long memoryBytes) {}

    private final Volumes volumes;
    private final OpenSegment open;
    private @Nullable Screen screen;
    private boolean leading;
    private int[] places = new int[0];
    private int suspects;
    private boolean mayClaim;

    Screening(Volumes volumes, OpenSegment open) {
        this.volumes = volumes;
        this.open = open;
    }

    long memoryBytes() {
        return screen == null ? 0 : screen.memoryBytes();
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

    /** Null unless one is due. */
    @Nullable
    Plan plan(BooleanSupplier cancelled) {
        long entries = volumes.entriesInMemory() + open.count();
        if (!leading || (screen != null && !screen.isWorn(entries))) {
            return null;
        }
        List<Segment> segments = volumes.inMemory().stream()
                .flatMap(volume -> volume.segments().stream())
                .toList();
        long expected = entries + open.claimed();
        return new Plan(() -> Screen.of(segments, expected, cancelled), volumes.serial(), Screen.bytesFor(expected));
    }

    /** Adds what has come since the plan, and takes the screen into use. */
    void adopt(Plan plan, Screen built) {
        boolean wanted = leading;
        close();
        screen = built;
        leading = wanted;
        try {
            SegmentReader reader = new SegmentReader();
            volumes.segments()
                    .filter(segment -> wanted && segment.serial() > plan.throughSerial)
                    .forEach(segment -> reader.read(segment, built::addAll));
        } catch (DamagedFileException e) {
            close();
            throw e;
        }
        if (wanted) {
            open.forEachBlock(built::addAll);
        } else {
            close();
        }
    }

    /** It no longer leads. */
    @Override
    public void close() {
        if (screen != null) {
            screen.close();
            screen = null;
        }
        leading = false;
        mayClaim = false;
    }
}
