package dev.switchyard.storage.identity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.block.Fingerprints;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeadingModelTest {
    @TempDir
    Path root;

    private final Queue<Runnable> background = new ArrayDeque<>();
    private final List<Model.Id> sent = new ArrayList<>();
    private final Set<Model.Id> counting = new HashSet<>();
    private final Queue<List<Model.Id>> claimed = new ArrayDeque<>();

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void verdictsMatchASetThroughLostClaimsOtherLeadersAndLaggingFiles(long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        Allowance allowance = Model.forEver(new MemoryShare(seed == 1 ? Long.MAX_VALUE : 1L << (4 * seed), 14, 1));
        var host = Model.host(() -> allowance, background::add);
        try (DiskIdentityStore store = DiskIdentityStore.open(root, null, -1, host)) {
            for (int step = 0; step < 1000; step++) {
                switch (random.nextInt(20)) {
                    case 0 -> {
                        loseClaims();
                        store.dropClaims();
                        store.fitMemory(step % 2 == 0);
                    }
                    case 1 -> follow(store, random);
                    case 2, 3 -> store.closeGeneration(step, Allowance.FOR_EVER_S, step);
                    case 4, 5 -> {
                        while (!background.isEmpty()) {
                            background.remove().run();
                        }
                    }
                    case 6, 7, 8, 9, 10, 11, 12 ->
                        store.add(Model.fingerprints(claimed.isEmpty() ? List.of() : claimed.remove()), 0, 0);
                    default -> judge(store, random);
                }
            }
        }
    }

    private void loseClaims() {
        claimed.forEach(lost -> lost.forEach(counting::remove));
        claimed.clear();
    }

    private void follow(DiskIdentityStore store, SplittableRandom random) {
        loseClaims();
        List<Model.Id> theirs = new ArrayList<>();
        for (int i = size(random); i > 0; i--) {
            theirs.add(newId(random));
        }
        counting.addAll(theirs);
        store.add(Model.fingerprints(theirs), 0, 0);
    }

    /** Resends are of any age, down to the same run. */
    private void judge(DiskIdentityStore store, SplittableRandom random) {
        List<Model.Id> run = new ArrayList<>();
        for (int i = size(random); i > 0; i--) {
            boolean resend = !sent.isEmpty() && random.nextInt(20) == 0;
            int within = Math.min(sent.size(), 1 << random.nextInt(20));
            run.add(resend ? sent.get(sent.size() - 1 - random.nextInt(within)) : newId(random));
        }
        boolean[] wanted = new boolean[run.size()];
        boolean[] expected = new boolean[run.size()];
        List<Model.Id> accepted = new ArrayList<>();
        for (int i = 0; i < run.size(); i++) {
            wanted[i] = random.nextInt(10) > 0;
            expected[i] = counting.contains(run.get(i));
            if (wanted[i] && counting.add(run.get(i))) {
                accepted.add(run.get(i));
            }
        }
        Fingerprints asked = Model.fingerprints(run);
        boolean[] found = Model.find(store, asked);
        store.claim(asked, wanted, found);
        assertThat(found).isEqualTo(expected);
        claimed.add(accepted);
    }

    /** A few are larger than a chunk. */
    private static int size(SplittableRandom random) {
        return 1 + random.nextInt(random.nextInt(50) == 0 ? 3 * Chunk.ENTRIES : 300);
    }

    private Model.Id newId(SplittableRandom random) {
        sent.add(new Model.Id(random.nextLong(), random.nextLong()));
        return sent.get(sent.size() - 1);
    }
}
