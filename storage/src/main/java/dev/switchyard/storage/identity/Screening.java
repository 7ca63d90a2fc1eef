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
final class Screening implements AutoCloseable {
    private static final int WORN_BITS_EACH = 7;
    /** Just after a seal, when a change of screens costs least, it does not wait for as much wear. */
    private static final int DUE_BITS_EACH = 9;

    private static final int SHORT_TAIL = 500_000;
    /** The store's thread adds the tail to a new screen, so a longer one is left until it is sealed. */
    private static final int LONG_TAIL = 2_000_000;
    /** Up to here a growing store plans far ahead, since bits cost less than builds. */
    private static final long SMALL_STORE_ENTRIES = 4_000_000;

    private static final long LARGE_STORE_ENTRIES = 50_000_000;
    private static final int FIRST_SHARE = 4;
    private static final long ALL = Long.MIN_VALUE;

    /**
     * A screen that another thread is to build, or to bring up to date.
     *
     * @param afterIndex it will have all the identities after this log index
     * @param throughSerial that of the newest segment that it will have
     */
    record Plan(Supplier<Screen> build, long afterIndex, long throughSerial, long memoryBytes) {}

    private final Volumes volumes;
    private final Tail tail;
    private @Nullable Chains chains;
    /** The screen has all the identities after this log index. */
    private long afterIndex;

    private boolean onlyTail;
    /** Built, but for the newest identities. */
    private @Nullable Screen next;

    private long nextAfterIndex;
    private long nextThroughSerial;
    private boolean nextHasWaited;
    private long entriesAtBuild;
    private boolean leading;
    private boolean askedOfLate;
    /** Of the identities in the last run that the screen let through. */
    private int[] suspects = new int[0];

    private int suspectCount;
    private long firstLink;
    private boolean mayClaim;

    Screening(Volumes volumes, Tail tail) {
        this.volumes = volumes;
        this.tail = tail;
    }

    long memoryBytes() {
        return (chains == null ? 0 : chains.memoryBytes()) + (next == null ? 0 : next.memoryBytes());
    }

    /**
     * Finds the identities that are in the tail. It lists the places of the others that the screen lets through, and
     * returns how many they are.
     *
     * @param beforeClaims whether {@link #claim} may follow. The screen then takes in the whole run, since one that holds
     *     too much is only slower.
     */
    int screen(Fingerprints identities, boolean[] found, boolean beforeClaims, int[] places) {
        Chains index = ready();
        index.reserve(2 * identities.size());
        firstLink = index.end();
        suspects = suspects.length <= identities.size() ? new int[2 * identities.size() + 1] : suspects;
        suspectCount = 0;
        for (int from = 0; from < identities.size(); from += Screen.BATCH) {
            int until = Math.min(identities.size(), from + Screen.BATCH);
            int listed = suspectCount;
            suspectCount = index.screen().suspects(identities, from, until, beforeClaims, suspects, listed);
            if (beforeClaims) {
                suspects[suspectCount] = until;
                index.linkNew(identities, from, until, suspects, listed);
            }
        }
        mayClaim = beforeClaims;
        askedOfLate = true;
        int count = 0;
        for (int k = 0; k < suspectCount; k++) {
            int i = suspects[k];
            found[i] = found[i] || index.contains(identities.high(i), (int) identities.low(i));
            places[count] = i;
            count += found[i] ? 0 : 1;
        }
        return count;
    }

    private Chains ready() {
        if (chains == null || (afterIndex != ALL && chains.screen().hasFewerBitsEach(WORN_BITS_EACH))) {
            long newest = Volume.segmentsOf(volumes.tabled()).stream()
                    .mapToLong(segment -> segment.key().afterIndex() + 1)
                    .reduce(ALL, Math::max);
            use(new Screen(2 * tail.size()), newest);
            onlyTail = true;
        }
        return Objects.requireNonNull(chains);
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

    /** An identity that comes twice in a run is a suspect the second time, so the claims before each are made first. */
    void claim(Fingerprints identities, boolean[] wanted, boolean[] found) {
        if (!mayClaim) {
            throw new IllegalStateException("a claim must follow a look-up that has answered");
        }
        mayClaim = false;
        Chains index = Objects.requireNonNull(chains);
        long before = tail.end();
        int from = 0;
        for (int k = 0; k < suspectCount; k++) {
            int i = suspects[k];
            if (!found[i]) {
                claim(identities, from, i, wanted, found, index);
                from = i;
                found[i] = index.contains(identities.high(i), (int) identities.low(i));
                if (wanted[i] && !found[i]) {
                    index.link(identities.high(i), tail.end());
                }
            }
        }
        claim(identities, from, identities.size(), wanted, found, index);
        leading |= tail.end() > before;
    }

    private void claim(Fingerprints identities, int from, int until, boolean[] wanted, boolean[] found, Chains index) {
        Decoded claims = tail.unsorted();
        long origin = tail.end() - claims.size;
        int end = claims.extend(until - from);
        long[] highs = claims.highs;
        int[] lows = claims.lows;
        for (int i = from; i < until; i++) {
            highs[end] = identities.high(i);
            lows[end] = (int) identities.low(i);
            index.place(firstLink + i, origin + end);
            end += wanted[i] && !found[i] ? 1 : 0;
        }
        claims.size = end;
    }

    /** Puts another leader's identities in the place of any claims. */
    void follow(Fingerprints identities) {
        tail.dropClaims();
        leading = false;
        mayClaim = false;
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
        Screen behind = next;
        long entries = volumes.entriesInMemory() + tail.openCount();
        if (behind == null) {
            return leading && isDue(entries) ? plan(entries, cancelled) : null;
        }
        if (nextThroughSerial < volumes.tabledThroughSerial()) {
            List<Segment> missed = segments(segment -> segment.serial() > nextThroughSerial);
            next = null;
            nextHasWaited = true;
            return new Plan(
                    () -> behind.with(missed, cancelled),
                    nextAfterIndex,
                    volumes.tabledThroughSerial(),
                    behind.memoryBytes());
        }
        if (tail.size() <= LONG_TAIL || nextHasWaited || 2 * tail.size() > entries) {
            next = null;
            use(behind, nextAfterIndex);
        }
        return null;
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
        long expected = after != ALL ? entries / FIRST_SHARE : grows ? growing(entries) : entries;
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
            next = built;
            nextAfterIndex = plan.afterIndex;
            nextThroughSerial = plan.throughSerial;
        } else {
            built.close();
        }
    }

    private void closeScreen() {
        if (chains != null) {
            chains.close();
            chains = null;
        }
        mayClaim = false;
    }

    @Override
    public void close() {
        closeScreen();
        if (next != null) {
            next.close();
            next = null;
        }
        leading = false;
    }
}
