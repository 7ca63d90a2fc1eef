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

    Screening(Volumes volumes, OpenSegment open) {
        this.volumes = volumes;
        this.open = open;
    }

    long memoryBytes() {
        return screen == null ? 0 : screen.memoryBytes();
    }

    /** Lists the places of the identities that may be in memory, and returns how many they are. */
    int suspects(Fingerprints identities, int[] places) {
        if (screen != null) {
            return screen.suspects(identities, places);
        }
        for (int i = 0; i < identities.size(); i++) {
            places[i] = i;
        }
        return identities.size();
    }

    /** A claim enters the screen while the look-up's line is still in the cache. */
    void claim(Fingerprints identities, boolean[] wanted, boolean[] found) {
        Screen current = screen;
        int before = open.claimed();
        for (int i = 0; i < identities.size(); i++) {
            long high = identities.high(i);
            int low = (int) identities.low(i);
            // The look-up has seen all but this run's own claims.
            found[i] = found[i] || ((current == null || current.mayHold(high, low)) && open.contains(high, low));
            if (wanted[i] && !found[i]) {
                open.claim(high, low);
                if (current != null) {
                    current.add(high, low);
                }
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
    }
}
