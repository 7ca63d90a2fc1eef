package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.time.Instant;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every reader gets the same answers before a cluster is lost and after it is restored from its archive, twice in a row. */
class ArchiveRestoreTest extends ArchivedCluster {
    @ParameterizedTest
    @ValueSource(ints = {ClusterVersion.SECOND, ClusterVersion.THIRD})
    void restatementsAndBackfillsInAnOpenWindowStayAsTheyWere(int version) throws IOException {
        clusterVersion = version;
        found(OPEN_S, 1);
        cluster.done("patch", "v1", "--set", "scale=1000", "--recompute");
        Window small = sendAndAwaitSealed();
        cluster.done("patch", "v1", "--set", "scale=2", "--recompute");
        restate(small, "v1").exits(0);
        assertThat(backfill(small)).containsExactly("14 v1", "14 v1");

        restoreTwice();

        assertThat(backfill(small)).containsExactly("14 v1", "14 v1");
        cluster.done("patch", "v1", "--set", "scale=3", "--recompute");
        restate(small, "v1").exits(0);
        assertThat(invoice(small)).as("one event and two backfills, each once").isEqualTo("63");
    }

    /** A command that is refused is as good a history as any. */
    @ParameterizedTest
    @CsvSource({"1, 20, 1", "2, 86400, 2"})
    void soItIsAfterARandomHistory(int seed, long largeS, int shards) throws IOException {
        found(largeS, shards);
        Random random = new Random(seed);
        int versions = 1;
        for (int price = 2; price < 40; price++) {
            String version = "v" + (1 + random.nextInt(versions));
            long earlierS = beganS + random.nextLong(nowS() - beganS + 1);
            send(nowS());
            send(earlierS);
            switch (random.nextInt(7)) {
                case 0 -> cluster.run("deploy", "v" + ++versions, "--set", "scale=" + price);
                case 1 -> cluster.run("ramp", "set", version, 50 + 50 * random.nextInt(2), "--by", "buckets");
                case 2 -> cluster.run("patch", version, "--set", "scale=" + price, "--recompute");
                case 3 -> cluster.run("retire", version);
                case 4 -> restate(Window.containing(SMALL_S, earlierS), version);
                case 5 -> restate(Window.containing(largeS, earlierS), version);
                default -> user().awaitLogTime(Instant.ofEpochSecond(nowS() + SMALL_S));
            }
        }
        restoreTwice();
    }
}
