package dev.switchyard.system;

import static dev.switchyard.system.Biller.end;
import static dev.switchyard.system.Biller.event;
import static dev.switchyard.system.Biller.start;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.job.Event;
import dev.switchyard.job.Job;
import dev.switchyard.job.Meters;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The build that restated a window computes its later backfills. */
@Tag("long")
class RestatingBuildTest {
    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.of(3, Biller.SHARDED);

    private final Biller biller = new Biller(CLUSTER);

    /** Bills ten times the amount, and cannot bill 13. */
    public static final class Tenfold implements Job {
        @Override
        public void process(Event event, Meters meters) {
            if (event.value().intValueExact() == 13) {
                throw new IllegalStateException("13");
            }
            meters.add("calls", event.value().multiply(BigDecimal.TEN));
        }
    }

    /** Adds a 7 only once the file {@code signal} exists. */
    public static final class Tardy implements Job {
        private Path signal = Path.of("");

        @Override
        public void configure(Map<String, String> settings) {
            signal = Path.of(settings.get("signal"));
        }

        @Override
        public void process(Event event, Meters meters) {
            if (event.value().intValueExact() == 7) {
                Executors.newSingleThreadScheduledExecutor()
                        .scheduleWithFixedDelay(() -> addIfSignalled(meters), 0, 100, TimeUnit.MILLISECONDS);
            } else {
                meters.addAsSent();
            }
        }

        private void addIfSignalled(Meters meters) {
            if (Files.exists(signal)) {
                meters.addAsSent();
            }
        }
    }

    private Window restatedWith(String version, String tenant, long agoS) {
        Window large = Window.containing(10, Instant.now().getEpochSecond() - agoS);
        CLUSTER.done("deploy", version, "--jar", CLUSTER.jar(Tenfold.class));
        biller.backfill(List.of(event(tenant, start(large), 1)));
        CLUSTER.done("restate", "--from", start(large), "--to", end(large), "--with", version);
        assertThat(biller.invoice(tenant, large)).isEqualTo(" / calls 1 10");
        return large;
    }

    @Test
    void itOutlastsItsVersionsPatchAndRetirement() {
        Window large = restatedWith("v2", "acme", 600);

        CLUSTER.done("patch", "v2", "--like", "v1");
        biller.backfill(List.of(event("acme", start(large), 2)));
        assertThat(biller.invoice("acme", large)).isEqualTo(" / calls 2 30");

        CLUSTER.done("retire", "v2");
        biller.backfill(List.of(event("acme", start(large), 3), event("acme", end(large), 5)));
        assertThat(biller.invoice("acme", large)).isEqualTo(" / calls 3 60");
        assertThat(biller.invoice("acme", new Window(10, large.endS()))).isEqualTo(" / calls 1 5");
    }

    @Test
    void aBackfillThatItFailsOnWaitsUntilAnOperatorNamesAnotherBuild() {
        Window large = restatedWith("v3", "unlucky", 1200);
        CLUSTER.done("patch", "v3", "--like", "v1");
        CLUSTER.done("deploy", "fixed", "--set", "scale=10");
        biller.backfill(List.of(event("unlucky", start(large), 13)));
        assertThat(biller.user().statusOf(HttpUser.usagePath("unlucky", 10, large.startS(), large.endS())))
                .isEqualTo(503);

        Instant middle = start(large).plusSeconds(4);
        assertThat(CLUSTER.run(
                                "restate",
                                "--from",
                                start(large),
                                "--to",
                                middle,
                                "--with",
                                "fixed",
                                "--later-backfills")
                        .exits(1)
                        .stderr())
                .contains("--from " + start(large) + " --to " + end(large));
        CLUSTER.done("restate", "--from", start(large), "--to", end(large), "--with", "fixed", "--later-backfills");

        assertThat(biller.invoice("unlucky", large)).isEqualTo(" / calls 2 140");
    }

    @Test
    void itsLateAdditionSpoilsTheInvoiceThoughItsVersionIsRetired() throws IOException {
        Window large = Window.containing(10, Instant.now().getEpochSecond() - 1800);
        Path signal = CLUSTER.dir().resolve("add-now");
        CLUSTER.done("deploy", "tardy", "--jar", CLUSTER.jar(Tardy.class), "--set", "signal=" + signal);
        CLUSTER.done("restate", "--from", start(large), "--to", end(large), "--with", "tardy");
        CLUSTER.done("retire", "tardy");
        biller.backfill(List.of(event("short", start(large), 1), event("short", start(large), 7)));
        assertThat(biller.invoice("short", large)).isEqualTo(" / calls 1 1");

        Files.createFile(signal);

        String usage = HttpUser.usagePath("short", 10, large.startS(), large.endS());
        TestCluster.await("the invoice is refused", () -> biller.user().statusOf(usage) == 410);
        CLUSTER.done("restate", "--from", start(large), "--to", end(large), "--with", "v1");
        assertThat(biller.invoice("short", large)).isEqualTo(" / calls 2 8");
    }
}
