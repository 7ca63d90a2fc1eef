package dev.switchyard.storage.identity;

import dev.switchyard.core.partition.Fingerprints;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link Screen} and its {@link Chains} for as long as its replica leads. A new leader's screen has only the tail,
 * so every event is looked up in every table. Most tables are small and new, so a large store first builds a screen of
 * those, which takes seconds, and then a complete one.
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
    /** Up to here a growing store plans far ahead, since bits cost less than builds. */
    private static final long SMALL_STORE_ENTRIES = 4_000_000;

    /** A smaller store builds a complete screen in a moment. */
    private static final long LARGE_STORE_ENTRIES = 10_000_000;

    private static final int FIRST_SHARE = 4;
    private static final long ALL = Long.MIN_VALUE;

    /**
     * A screen that another thread is to build, or to bring up to date.
     *
     * @param afterIndex it will have all the identities after this log index
     * @param throughSerial that of the newest segment that it will have
     */
    record Plan(Supplier<Screen> build, long afterIndex, long throughSerial, long memoryBytes) {}

    private record Built(Screen screen, Plan plan) {}

    private final Volumes volumes;
    private final Tail tail;
    private @Nullable Chains chains;
    /** The screen has all the identities after this log index. */
    private long afterIndex;

    private boolean onlyTail;
    /** Built, but for the newest identities. */
    private @Nullable Built next;

    private boolean nextHasWaited;
    private long entriesAtBuild;
    private boolean leading;
    private boolean askedOfLate;

    Screens(Volumes volumes, Tail tail) {
        this.volumes = volumes;
        this.tail = tail;
    }

    long memoryBytes() {
        return (chains == null ? 0 : chains.memoryBytes()) + (next == null ? 0 : next.plan.memoryBytes);
    }

    /** Makes a screen of the tail, unless it has one that serves. */
    Chains ready() {
        askedOfLate = true;
        int leastBits = leading && afterIndex == ALL ? USELESS_BITS_EACH : WORN_BITS_EACH;
        if (chains == null || chains.screen().hasFewerBitsEach(leastBits)) {
            long newest = Volume.segmentsOf(volumes.tabled()).stream()
                    .mapToLong(segment -> segment.key().afterIndex() + 1)
                    .reduce(ALL, Math::max);
            use(new Screen(2 * tail.size()), newest);
            onlyTail = true;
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

    private void use(Screen screen, long completeAfterIndex) {
        closeScreen();
        chains = new Chains(screen, tail);
        afterIndex = completeAfterIndex;
        onlyTail = false;
    }

    /** How many of the oldest tables may have identities that the screen lacks. */
    int unscreenedTables() {
        int count = afterIndex == ALL ? 0 : volumes.tabled().size();
        while (count > 0 && volumes.tabled().get(count - 1).afterIndex() >= afterIndex) {
            count--;
        }
        return count;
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
    Plan advance(BooleanSupplier cancelled) {
        Built behind = next;
        long entries = volumes.entriesInMemory() + tail.openCount();
        if (behind == null) {
            return leading && isDue(entries) ? plan(entries, cancelled) : null;
        }
        if (behind.plan.throughSerial < volumes.tabledThroughSerial()) {
            List<Segment> missed = segments(segment -> segment.serial() > behind.plan.throughSerial);
            next = null;
            nextHasWaited = true;
            return new Plan(
                    () -> behind.screen.with(missed, cancelled),
                    behind.plan.afterIndex,
                    volumes.tabledThroughSerial(),
                    behind.plan.memoryBytes);
        }
        if (tail.size() <= LONG_TAIL || nextHasWaited || 2 * tail.size() > entries) {
            next = null;
            use(behind.screen, behind.plan.afterIndex);
        }
        return null;
    }

    /** Whether a new leader's next screen waits for a shorter tail, which it cannot afford to. */
    boolean awaitsSeal() {
        return next != null && afterIndex != ALL && tail.openCount() > LONG_TAIL / 2;
    }

    private boolean isDue(long entries) {
        Screen screen = Objects.requireNonNull(chains).screen();
        return afterIndex != ALL
                || screen.hasFewerBitsEach(tail.size() <= SHORT_TAIL ? DUE_BITS_EACH : WORN_BITS_EACH)
                || (entries < entriesAtBuild / 2 && screen.memoryBytes() > Screen.bytesFor(0));
    }

    private static long growing(long entries) {
        return Math.max(entries * 3 / 2, Math.min(4 * entries, SMALL_STORE_ENTRIES));
    }

    private Plan plan(long entries, BooleanSupplier cancelled) {
        long after = onlyTail && entries > LARGE_STORE_ENTRIES ? beforeNewest(entries / FIRST_SHARE) : ALL;
        List<Segment> wanted = segments(segment -> segment.key().afterIndex() >= after);
        // A store that is growing would soon wear out a screen that just fits it.
        boolean grows = afterIndex == ALL && entries > entriesAtBuild + entriesAtBuild / 2;
        long expected = after != ALL ? entries / FIRST_SHARE + tail.size() : grows ? growing(entries) : entries;
        entriesAtBuild = entries;
        nextHasWaited = false;
        return new Plan(
                () -> new Screen(expected).with(wanted, cancelled),
                after,
                volumes.tabledThroughSerial(),
                Screen.bytesFor(expected));
    }

    /** The log index after which the newest tables have at most so many identities. */
    private long beforeNewest(long entries) {
        List<Volume> tabled = volumes.tabled();
        long after = afterIndex;
        long left = entries;
        for (int i = tabled.size() - 1; i >= 0 && (left -= tabled.get(i).entries()) >= 0; i--) {
            after = Math.min(after, tabled.get(i).afterIndex());
        }
        return after;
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

    private void closeScreen() {
        if (chains != null) {
            chains.close();
            chains = null;
        }
    }

    @Override
    public void close() {
        closeScreen();
        if (next != null) {
            next.screen.close();
            next = null;
        }
        leading = false;
    }
}
