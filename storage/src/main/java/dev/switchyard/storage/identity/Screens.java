package dev.switchyard.storage.identity;

import dev.switchyard.core.partition.Fingerprints;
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
    /** Just after a seal, when a change of screens costs least, it does not wait for as much wear. */
    private static final int DUE_BITS_EACH = 9;

    private static final int SHORT_TAIL = 500_000;
    /** The store's thread adds the tail to a new screen, so a longer one is left until it is sealed. */
    private static final int LONG_TAIL = 2_000_000;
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

    private boolean nextHasWaited;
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
            use(new Screen(2 * tail.size()), volumes.tabled().isEmpty());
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
        if (chains != null) {
            chains.reserve(identities.size());
        }
        tail.claimAll(identities);
        if (chains != null) {
            chains.takeIn(tail.unsorted(), tail.place(tail.claimsAt()), tail.claimsAt());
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
            nextHasWaited = true;
            return new Plan(
                    () -> behind.screen.with(missed, cancelled),
                    volumes.tabledThroughSerial(),
                    behind.plan.memoryBytes);
        }
        if (tail.size() <= LONG_TAIL || nextHasWaited || 2 * tail.size() > entries) {
            next = null;
            use(behind.screen, true);
        }
        return null;
    }

    /** Whether a new leader's next screen waits for a shorter tail, which it cannot afford to. */
    boolean awaitsSeal() {
        return next != null && !complete && tail.openCount() > LONG_TAIL / 2;
    }

    private boolean isDue(long entries, long expected) {
        Screen screen = Objects.requireNonNull(chains).screen();
        // Just after an index has taken most of its identities, there is little to read.
        boolean cheap = screen.entries() > GROWTH * entries && screen.hasFewerBitsEach(2 * DUE_BITS_EACH);
        return !complete
                || cheap
                || screen.hasFewerBitsEach(tail.size() <= SHORT_TAIL ? DUE_BITS_EACH : WORN_BITS_EACH)
                || screen.memoryBytes() > GROWTH * Screen.bytesFor(expected);
    }

    /** In a steady store, one screen lasts from one index to the next. */
    private long expected(long entries, long volumeEntries) {
        List<Volume> indexed = volumes.indexed();
        long last = indexed.isEmpty() ? 0 : indexed.get(indexed.size() - 1).entries();
        return Math.max(entries, Math.min(Math.max(GROWTH * entries, last), volumeEntries * 3 / 4));
    }

    private Plan plan(long expected, BooleanSupplier cancelled) {
        List<Segment> wanted = segments(segment -> true);
        nextHasWaited = false;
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
