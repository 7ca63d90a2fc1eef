package dev.switchyard.storage.identity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.core.partition.IdentityLookup;
import dev.switchyard.core.partition.IdentityStore;
import dev.switchyard.protocol.Settings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A partition's log, and what a store that replays it must and must not answer. Log time is the count of generations. */
final class Model {
    static final Settings SETTINGS = Settings.of(List.of(60L), 5, 7000, 2, 1);
    static final MemoryShare AMPLE = new MemoryShare(Long.MAX_VALUE, 18, 18);
    static final Allowance UNLIMITED = forEver(AMPLE);
    static final Allowance LATENESS_ONLY = new Allowance(0, Allowance.FOR_EVER_S, AMPLE);
    static final Allowance ALL_ON_DISK = forEver(new MemoryShare(1, 0, 0));

    record Id(long high, long low) {}

    /** Its events all have the same time. */
    record Entry(long index, List<Id> ids, long timeS, long loggedAtS, boolean closes, long keepThrough) {
        long served() {
            return loggedAtS + (closes ? 1 : 0);
        }
    }

    final List<Entry> log = new ArrayList<>();
    private final SplittableRandom random;
    private long served;

    Model(long seed) {
        random = new SplittableRandom(seed);
    }

    static DiskIdentityStore.Host host(Supplier<Allowance> allowance, Executor background) {
        return host(allowance, background, () -> 0);
    }

    static DiskIdentityStore.Host host(Supplier<Allowance> allowance, Executor background, LongSupplier nanoTime) {
        return new DiskIdentityStore.Host(
                SETTINGS,
                allowance,
                () -> Long.MIN_VALUE,
                background,
                background,
                damage -> {
                    throw damage;
                },
                nanoTime);
    }

    static Allowance forEver(MemoryShare memory) {
        return new Allowance(Allowance.FOR_EVER_S, Allowance.FOR_EVER_S, memory);
    }

    Entry append(int identities, boolean closes, long horizon) {
        List<Id> ids = Stream.generate(() -> new Id(random.nextLong(), random.nextLong()))
                .limit(identities)
                .toList();
        long index = log.isEmpty() ? 0 : log.get(log.size() - 1).index() + 1 + random.nextInt(2);
        long timeS = served - random.nextInt(random.nextInt(10) == 0 ? 100 : 3);
        log.add(new Entry(index, ids, timeS, served, closes, served + 1 + horizon));
        served += closes ? 1 : 0;
        return log.get(log.size() - 1);
    }

    static void apply(Entry entry, IdentityStore store) {
        if (!store.covers(entry.index())) {
            store.add(fingerprints(entry.ids()), entry.timeS(), entry.timeS());
        }
        store.olderReleaseStoppedBy(0);
        if (entry.closes()) {
            store.closeGeneration(entry.index(), entry.keepThrough(), entry.served());
            store.forget(entry.served(), entry.served());
        }
    }

    long lastClosed() {
        return log.stream().filter(Entry::closes).mapToLong(Entry::index).max().orElse(-1);
    }

    void replay(long afterIndex, IdentityStore store) {
        log.stream().filter(entry -> entry.index() > afterIndex).forEach(entry -> apply(entry, store));
    }

    /** Asks for a sample of every entry's identities, and for near misses. */
    void check(DiskIdentityStore store) {
        long keepThrough = Long.MAX_VALUE;
        for (int i = log.size() - 1; i >= 0; i--) {
            Entry entry = log.get(i);
            keepThrough = entry.closes() ? entry.keepThrough() : keepThrough;
            List<Id> asked = sample(entry.ids());
            if (keepThrough >= served
                    || entry.loggedAtS() >= store.holdings().rememberedSinceS()
                    || entry.timeS() > store.forgottenThroughS()) {
                assertThat(count(store, asked)).isEqualTo(asked.size());
            }
            List<Id> near = asked.stream()
                    .map(id -> random.nextBoolean() ? new Id(id.high ^ 1L << 31, id.low) : new Id(id.high, id.low ^ 1))
                    .toList();
            assertThat(count(store, near)).as("never sent").isZero();
        }
    }

    private List<Id> sample(List<Id> ids) {
        List<Id> sample = new ArrayList<>();
        for (int i = 0; i < ids.size(); i += 1 + random.nextInt(1 + ids.size() / 6)) {
            sample.add(ids.get(i));
        }
        return sample;
    }

    /** How many are found, as a leader asks. */
    static int count(IdentityLookup store, List<Id> ids) {
        return count(find(store, fingerprints(ids)));
    }

    static boolean[] find(IdentityLookup store, Fingerprints asked) {
        boolean[] found = new boolean[asked.size()];
        Arrays.fill(found, true);
        for (var search = store.find(asked, found, null); search != null; search = store.find(asked, found, search)) {
            search.run();
        }
        return found;
    }

    static int count(boolean[] found) {
        int count = 0;
        for (boolean each : found) {
            count += each ? 1 : 0;
        }
        return count;
    }

    static Fingerprints fingerprints(List<Id> ids) {
        Fingerprints fingerprints = new Fingerprints();
        ids.forEach(id -> fingerprints.add(id.high(), id.low()));
        return fingerprints;
    }
}
