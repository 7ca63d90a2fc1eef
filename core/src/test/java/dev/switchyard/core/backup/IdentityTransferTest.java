package dev.switchyard.core.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Partitioner;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class IdentityTransferTest {
    @Test
    void anEventsNewLogIsAnHeirOfItsOldOneHoweverTheClustersAreCut() {
        SplittableRandom random = new SplittableRandom(1);
        for (int pair = 0; pair < 100; pair++) {
            Partitioner old = any(random);
            Partitioner fresh = any(random);
            List<Set<Integer>> heirs = IdentityTransfer.heirs(old, fresh);
            for (int event = 0; event < 1000; event++) {
                int bucket = random.nextInt(Partitioner.BUCKETS);
                byte[] id = ("id-" + random.nextLong()).getBytes(UTF_8);
                assertThat(heirs.get(old.log(bucket, id, 0, id.length))).contains(fresh.log(bucket, id, 0, id.length));
            }
        }
    }

    @Test
    void aClusterThatIsCutAlikeHoldsEachIdentityOnce() {
        Partitioner same = new Partitioner(24, 6, 3);
        assertThat(IdentityTransfer.heirs(same, same)).allMatch(heirs -> heirs.size() == 1);
    }

    private static Partitioner any(SplittableRandom random) {
        int logs = 1 + random.nextInt(16);
        return new Partitioner(logs * (4 + random.nextInt(8)), logs, 1 + random.nextInt(logs))
                .withLogs(logs << random.nextInt(3));
    }
}
