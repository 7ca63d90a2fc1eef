package dev.switchyard.system.connect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.system.TestCluster;
import java.time.Instant;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

@Tag("long")
class TiedLevelsTest {
    private static final String NAMED = "the key 'a' of the level vcpus of the tenant 'acme' has several events";

    @RegisterExtension
    static final Children CHILDREN = new Children();

    @Test
    void everyWayToAnInvoiceNamesAKeyWithTwoAmountsAtOneTime() throws Exception {
        try (Postgres postgres = new Postgres(CHILDREN);
                TestCluster cluster = TestCluster.of(3, Copy.SETTINGS).start()) {
            Copy copy = new Copy(cluster, postgres, "acme").withMeters();
            Instant from = copy.nextLarge();
            Instant to = from.plusSeconds(8);
            copy.send("vcpus", from, 2);
            copy.send("vcpus", from, 8);
            copy.awaitSealedBefore(to);

            assertThat(cluster.run("export", "--from", from, "--to", to)
                            .exits(0)
                            .stderr())
                    .containsOnlyOnce(NAMED);
            assertThat(cluster.run("export", "--from", from, "--to", to, "--window", "2s")
                            .exits(0)
                            .stderr())
                    .containsOnlyOnce(NAMED);
            assertThat(cluster.done(
                                    "export",
                                    "--from",
                                    from,
                                    "--to",
                                    to,
                                    "--out",
                                    cluster.dir().resolve("invoice.csv"))
                            .path("ambiguous_keys")
                            .toString())
                    .contains(NAMED);
            assertThat(copy.sink().exits(0).stderr()).contains(NAMED);
            assertThat(copy.invoice(from, 8)).isEqualTo("vcpus 16");
            TestCluster.await(
                    "the status names it",
                    () -> cluster.status().warnings().toString().contains(NAMED));
        }
    }
}
