package dev.switchyard.storage.identity;

import dev.switchyard.core.block.Fingerprints;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link Screen} and its {@link Chains} for as long as its replica leads. A new leader's screen has only the tail,
 * so every event is looked up in every table until a complete one is built.
 */
final class Screens implements AutoCloseable {
    private static final int WORN_BITS_EACH = 7;
    /** With fewer, even a complete screen is worse than one of the tail alone, since its chains are long. */
    private static final int USELESS_BITS_EACH = 4;
    /** Early enough for it to last until the tail is short. */
    private static final int DUE_BITS_EACH = 11;
    /** The store's thread adds the tail to a new screen, so a longer one is left until it is sealed. */
    private static final int SHORT_TAIL = 800_000;
    /** A screen of this size outlasts the longest tail, so a store gets there in few steps. */
    private static final int LASTING_ENTRIES = 8_000_000;
    /** A growing store plans far ahead, since bits cost less than builds. */
    private static final int GROWTH = 4;

    /**
     * A screen that another thread is to build, or to bring up to date.
     *
     * @param throughSerial that of the newest segment that it will have
     */
    record Plan(Supplier<Screen> build, long throughSerial, long memoryBytes) {}

    private record Built(Screen screen, Plan plan) {}

    private final Volumes volumes;
    private final Tail tail;
    private final Executor background;
    private @Nullable Chains chains;
    private boolean complete;
    /** Built, but for the newest identities. */
    private @Nullable Built next;

    private boolean leading;
    private boolean askedOfLate;

    Screens(Volumes volumes, Tail tail, Executor background) {
        this.background = background;
        this.volumes = volumes;
        this.tail = tail;
    }

    long memoryBytes() {
        return (chains == null ? 0 : chains.memoryBytes()) + (next == null ? 0 : next.plan.memoryBytes);
    }

    long screenBytes() {
        return chains == null ? 0 : chains.screen().memoryBytes();
    }

    /** Makes a screen of the tail, unless it has one that serves. */
    Chains ready() {
        askedOfLate = true;
        int leastBits = leading && complete ? USELESS_BITS_EACH : WORN_BITS_EACH;
        if (chains == null || chains.screen().hasFewerBitsEach(leastBits)) {
            // It must last while the tables are read for a complete one.
            use(
                    new Screen(2 * tail.size() + volumes.unindexedEntries() / 32),
                    volumes.tabled().isEmpty());
        }
        return Objects.requireNonNull(chains);
    }

    boolean uses(Chains asked) {
        return asked.equals(chains);
    }

    /** Its replica has accepted events. */
    void lead() {
        leading = true;
    }

    private void use(Screen screen, boolean hasAllTables) {
        if (chains != null) {
            background.execute(chains::close);
        }
        chains = new Chains(screen, tail);
        complete = hasAllTables;
    }

    /** Whether the screen has the identities of every table. */
    boolean isComplete() {
        return complete;
    }

    /** Puts another leader's identities in the place of any claims. */
    void follow(Fingerprints identities) {
        tail.dropClaims();
        leading = false;
        claimAll(identities);
    }

    void claimAll(Fingerprints identities) {
        if (chains != null) {
            chains.reserve(identities.size());
        }
        long first = tail.end();
        tail.claimAll(identities);
        if (chains != null) {
            chains.takeIn(tail.unsorted(), tail.place(first), first);
        }
    }

    /** A follower keeps a screen only while it is asked, as in a rehearsal. */
    void generationEnded() {
        if (!leading && !askedOfLate) {
            close();
        } else if (chains != null) {
            chains.shrink();
        }
        askedOfLate = false;
    }

    /**
     * Takes the next screen into use if it is ready. Otherwise returns what another thread should do for one, if anything.
     * Call it only while no earlier plan is under way.
     */
    @Nullable
    Plan advance(long volumeEntries, BooleanSupplier cancelled) {
        Built behind = next;
        long entries = volumes.unindexedEntries() + tail.openCount();
        if (behind == null) {
            long expected = expected(entries, volumeEntries);
            return leading && isDue(entries, expected) ? plan(expected, cancelled) : null;
        }
        if (behind.plan.throughSerial < volumes.tabledThroughSerial()) {
            List<Segment> missed = segments(segment -> segment.serial() > behind.plan.throughSerial);
            next = null;
            return new Plan(
                    () -> behind.screen.with(missed, cancelled),
                    volumes.tabledThroughSerial(),
                    behind.plan.memoryBytes);
        }
        if (tail.size() <= SHORT_TAIL
                || !complete
                || Objects.requireNonNull(chains).screen().hasFewerBitsEach(USELESS_BITS_EACH + 1)) {
            next = null;
            use(behind.screen, true);
        }
        return null;
    }

    private boolean isDue(long entries, long expected) {
        Screen screen = Objects.requireNonNull(chains).screen();
        // Just after an index has taken most of its identities, there is little to read.
        boolean cheap = screen.entries() > GROWTH * entries && screen.hasFewerBitsEach(2 * DUE_BITS_EACH);
        return !complete
                || cheap
                || screen.hasFewerBitsEach(DUE_BITS_EACH)
                || screen.memoryBytes() > GROWTH * Screen.bytesFor(expected);
    }

    /** In a steady store, one screen lasts from one index to the next. */
    private long expected(long entries, long volumeEntries) {
        List<Volume> indexed = volumes.indexed();
        long last = indexed.isEmpty() ? 0 : indexed.get(indexed.size() - 1).entries();
        long grown = Math.max(GROWTH * entries, Math.min(GROWTH * GROWTH * entries, LASTING_ENTRIES));
        return Math.max(entries, Math.min(Math.max(grown, last), volumeEntries * 3 / 4));
    }

    private Plan plan(long expected, BooleanSupplier cancelled) {
        List<Segment> wanted = segments(segment -> true);
        return new Plan(
                () -> new Screen(expected).with(wanted, cancelled),
                volumes.tabledThroughSerial(),
                Screen.bytesFor(expected));
    }

    private List<Segment> segments(Predicate<Segment> wanted) {
        return Volume.segmentsOf(volumes.tabled()).stream().filter(wanted).toList();
    }

    void done(Plan plan, Screen built) {
        if (leading) {
            next = new Built(built, plan);
        } else {
            built.close();
        }
    }

    @Override
    public void close() {
        if (chains != null) {
            chains.close();
            chains = null;
        }
        if (next != null) {
            next.screen.close();
            next = null;
        }
        leading = false;
    }
}
