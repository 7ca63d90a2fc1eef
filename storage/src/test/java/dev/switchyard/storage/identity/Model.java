package dev.switchyard.storage.identity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.partition.Fingerprints;
import dev.switchyard.core.partition.IdentityStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A partition's log, and what a store that replays it must and must not remember. */
final class Model {
    record Id(long high, long low) {}

    record Entry(long index, List<Id> ids, boolean closes, long served, long keepThrough) {}

    final List<Entry> log = new ArrayList<>();
    private final SplittableRandom random;
    private long served;

    Model(long seed) {
        random = new SplittableRandom(seed);
    }

    Entry append(int identities, boolean closes, long horizon) {
        List<Id> ids = Stream.generate(() -> new Id(random.nextLong(), random.nextLong()))
                .limit(identities)
                .toList();
        served += closes ? 1 : 0;
        long index = log.isEmpty() ? 0 : log.get(log.size() - 1).index() + 1 + random.nextInt(2);
        log.add(new Entry(index, ids, closes, served, served + horizon));
        return log.get(log.size() - 1);
    }

    static void apply(Entry entry, IdentityStore store) {
        if (!store.covers(entry.index())) {
            store.add(fingerprints(entry.ids()), 0, 0);
        }
        if (entry.closes()) {
            store.closeGeneration(entry.index(), entry.keepThrough());
            store.forget(entry.served());
        }
    }

    void replay(long afterIndex, IdentityStore store) {
        log.stream().filter(entry -> entry.index() > afterIndex).forEach(entry -> apply(entry, store));
    }

    /** Everything after the oldest generations that have all expired. */
    Set<Id> remembered() {
        int first = 0;
        boolean hasIds = false;
        for (int i = 0; i < log.size(); i++) {
            hasIds |= !log.get(i).ids().isEmpty();
            if (log.get(i).closes()) {
                if (hasIds && log.get(i).keepThrough() >= served) {
                    break;
                }
                first = i + 1;
                hasIds = false;
            }
        }
        return log.stream().skip(first).flatMap(entry -> entry.ids().stream()).collect(Collectors.toSet());
    }

    /** Asks for a sample of every entry's identities, and for near misses that share their tags. */
    void check(DiskIdentityStore store) {
        Set<Id> remembered = remembered();
        List<Id> asked = new ArrayList<>();
        for (Entry entry : log) {
            for (int i = 0;
                    i < entry.ids().size();
                    i += 1 + random.nextInt(1 + entry.ids().size() / 20)) {
                Id id = entry.ids().get(i);
                asked.add(id);
                asked.add(random.nextBoolean() ? new Id(id.high() ^ 1, id.low()) : new Id(id.high(), id.low() ^ 1));
            }
        }
        boolean[] found = new boolean[asked.size()];
        Arrays.fill(found, random.nextBoolean());
        store.findOrClaim(fingerprints(asked), new boolean[found.length], found);
        assertThat(IntStream.range(0, found.length).filter(i -> found[i] != remembered.contains(asked.get(i))))
                .as("wrong answers")
                .isEmpty();
        assertThat(store.size()).isEqualTo(remembered.size());
    }

    static Fingerprints fingerprints(List<Id> ids) {
        Fingerprints fingerprints = new Fingerprints();
        ids.forEach(id -> fingerprints.add(id.high(), id.low()));
        return fingerprints;
    }
}
