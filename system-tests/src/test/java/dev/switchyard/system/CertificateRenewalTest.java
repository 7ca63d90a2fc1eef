package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.cli.local.LocalCluster;
import dev.switchyard.cli.setup.Certificates;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.control.leader.Status;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
class CertificateRenewalTest {
    @Test
    void certificatesThatEndTogetherAreWarnedOfAndRenewedWithNoRestart() throws IOException {
        try (TestCluster cluster = TestCluster.of(3, TestCluster.SMALL, Retention.defaults(TestCluster.SMALL), true)
                .start()) {
            LocalCluster local = cluster.local();
            assertThat(cluster.status().warnings()).isEmpty();
            Instant end = Instant.now().plusSeconds(20);
            issueAll(local, Duration.ofSeconds(20));
            awaitAll(cluster, expires -> expires.isBefore(end.plusSeconds(60)));
            assertThat(cluster.run("status").stdout())
                    .contains("certificate of node-1, node-2, node-3", "certs --renew");

            issueAll(local, Certificates.NODE_LIFETIME);
            awaitAll(cluster, expires -> expires.isAfter(end.plus(Duration.ofDays(800))));
            assertThat(cluster.status().warnings()).isEmpty();

            HttpUser user = new HttpUser(cluster.api());
            user.awaitLogTime(end.plusSeconds(3));
            local.kill("node-2");
            local.up();
            user.sendNew(HttpUser.events("e", 5, Instant.now()));
        }
    }

    private static void issueAll(LocalCluster local, Duration lifetime) throws IOException {
        for (String node : local.names()) {
            new Certificates(local.dir().resolve("certs")).issue(node, List.of("127.0.0.1"), lifetime);
        }
    }

    private static void awaitAll(TestCluster cluster, Predicate<Instant> wanted) {
        TestCluster.await(
                "every node uses its new certificate",
                () -> cluster.status().nodes().stream()
                        .map(Status.Node::certificateExpires)
                        .allMatch(expires -> expires != null && wanted.test(expires)));
    }
}
