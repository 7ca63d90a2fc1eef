package dev.switchyard.system.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.system.TestCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** PostgreSQL keeps windows for longer than the cluster does. */
@Tag("long")
class PostgresExpiryTest {
    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.of(3, Settings.of(List.of(2L, 4L), 8, 1, 1, 3));

    @RegisterExtension
    static final Children CHILDREN = new Children();

    @Test
    void anExpiredWindowIsMissedIfItWasNeverCopiedOrARestatementHasPassedItOver() throws Exception {
        try (Postgres postgres = new Postgres(CHILDREN)) {
            Object[] sink = {"sink", "postgres", "--once", "--database", postgres.url()};
            Window large = Window.containing(4, Instant.now().getEpochSecond());
            Instant time = Instant.ofEpochSecond(large.startS());
            String missed = "SELECT window_s || ' ' || reason FROM switchyard.missed"
                    + " WHERE tstzrange(since, until) @> '%s'::timestamptz".formatted(time);
            Events.send(CLUSTER, Events.json("acme", "calls", 1, time, 1));
            CLUSTER.done("deploy", "v2", "--set", "scale=10");
            TestCluster.await(
                    "the windows are sealed",
                    () -> CLUSTER.api()
                            .window(large, "-", Duration.ZERO)
                            .state()
                            .sealed());
            CLUSTER.done(sink);
            CLUSTER.done("retention", "--window", "2s=1s");
            TestCluster.await(
                    "the small window has expired",
                    () -> catchThrowable(() -> CLUSTER.api().window(Events.window(time), "-", Duration.ZERO)) != null);
            CLUSTER.done(sink);
            assertThat(postgres.sql(missed)).isEmpty();

            CLUSTER.done("sink", "postgres", "--once", "--database", postgres.url(), "--schema", "afresh");
            assertRefusesExpiredPast(postgres, time);
            // As release 0.4 left it.
            postgres.sql("UPDATE afresh.missed SET since = '-infinity'");
            CLUSTER.done("sink", "postgres", "--once", "--database", postgres.url(), "--schema", "afresh");
            assertRefusesExpiredPast(postgres, time);
            assertRefusesEachWindowOfALongSpan(postgres, time);

            CLUSTER.done("restate", "--from", time, "--to", time.plusSeconds(4), "--with", "v2");
            CLUSTER.done(sink);

            assertThatThrownBy(() -> postgres.sql("SELECT sum FROM switchyard.adjusted_totals WHERE window_s = 2"))
                    .hasMessageContaining("cannot be trusted");
            // Later windows may expire between two passes, and are refused for that.
            String restated = "SELECT sum FROM switchyard.adjusted_totals WHERE window_s = 2 AND window_start <= '%s'"
                    .formatted(time);
            assertThatThrownBy(() -> postgres.sql(restated))
                    .hasMessageContainingAll("cannot be trusted", "as unrestated");
            assertThat(postgres.sql("SELECT sum FROM switchyard.adjusted_totals WHERE window_s = 4"))
                    .containsExactly("10");
            assertThat(postgres.sql("SELECT window_s || ' ' || sum FROM switchyard.known_totals ORDER BY 1"))
                    .containsExactly("2 1", "4 10");
            assertThat(postgres.sql(missed)).containsExactly("2 unrestated");
        }
    }

    /** As if the cluster had run for 60 days before the sink began. */
    private static void assertRefusesEachWindowOfALongSpan(Postgres postgres, Instant time) {
        postgres.sql("UPDATE afresh.missed SET since = since - interval '60 days'");
        for (int window = 0; window < 3; window++) {
            String one = "SELECT sum FROM afresh.adjusted_totals WHERE window_s = 2 AND window_start = '%s'"
                    .formatted(time.minus(Duration.ofDays(50)).plusSeconds(2L * window));
            assertThatThrownBy(() -> postgres.sql(one)).hasMessageContainingAll("cannot be trusted", "as expired");
        }
        postgres.sql("UPDATE afresh.missed SET since = since - interval '50 years'");
        assertThatThrownBy(() -> postgres.sql(
                        "SELECT sum FROM afresh.adjusted_totals WHERE window_s = 2 AND window_start = '2001-01-01Z'"))
                .hasMessageContainingAll("too many windows", "--window");
    }

    private static void assertRefusesExpiredPast(Postgres postgres, Instant time) {
        String invoice = "SELECT sum FROM afresh.adjusted_totals WHERE window_s = %d AND window_start %s '%s'";
        Instant beforeFounding = time.minusSeconds(3600);
        assertThatThrownBy(() -> postgres.sql(invoice.formatted(2, ">=", beforeFounding)))
                .hasMessageContainingAll("cannot be trusted", "as expired");
        assertThat(postgres.sql(invoice.formatted(2, "<", beforeFounding))).isEmpty();
        assertThat(postgres.sql(invoice.formatted(4, ">=", beforeFounding))).containsExactly("1");
    }
}
