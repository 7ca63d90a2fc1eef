package dev.switchyard.system;

import static dev.switchyard.system.Biller.end;
import static dev.switchyard.system.Biller.event;
import static dev.switchyard.system.Biller.start;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.job.Event;
import dev.switchyard.job.Job;
import dev.switchyard.job.Meters;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** What {@code restate} takes, refuses and prints. */
@Tag("long")
class RestateCommandTest {
    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.of(3, Biller.SHARDED);

    private final Biller biller = new Biller(CLUSTER);

    @BeforeAll
    static void deploy() {
        CLUSTER.done("deploy", "double", "--set", "scale=2");
        CLUSTER.done("deploy", "triple", "--set", "scale=3");
    }

    private Window backfilled(String tenant, long agoS) {
        Window large = Window.containing(10, Instant.now().getEpochSecond() - agoS);
        biller.backfill(List.of(event(tenant, start(large), 100)));
        biller.awaitAdjustments(tenant, 2);
        return large;
    }

    private static Cli restate(Window span, String version) {
        return CLUSTER.run("restate", "--from", start(span), "--to", end(span), "--with", version);
    }

    @Test
    void aDefinedSumShowsItsDifferenceAndNoNewValue(@TempDir Path folder) throws IOException {
        Window large = backfilled("defined", 600);
        Path meters = Files.writeString(folder.resolve("m"), "[{\"name\": \"m\", \"type\": \"calls\"}]");
        CLUSTER.done("deploy", "defined", "--meters", meters);

        assertThat(restate(large, "defined").exits(0).stdout()).containsPattern("defined +m +1 +100 +-\n");
    }

    @Test
    void aTenantWithNoUsageInTheSpanIsRefusedSinceItMayBeMisspelt() {
        Window large = backfilled("spelt", 900);

        Cli misspelt = CLUSTER.run(
                "restate", "--from", start(large), "--to", end(large), "--with", "double", "--tenant", "splet");

        assertThat(misspelt.exits(1).stderr()).contains("'splet' has no usage");
    }

    /** Bills 10 for each event, and fails on those of every tenant but one. */
    public static final class OnlyAlone implements Job {
        @Override
        public void process(Event event, Meters meters) {
            if (!event.tenant().equals("alone")) {
                throw new IllegalStateException("it was given " + event.tenant());
            }
            meters.add("calls", BigDecimal.TEN);
        }
    }

    @Test
    void oneTenantIsRestatedAndAuditedWithoutTheEventsOfItsBucketsOthers() {
        String neighbour = IntStream.range(0, 1 << 20)
                .mapToObj(i -> "n" + i)
                .filter(name -> Partitioner.bucket(name) == Partitioner.bucket("alone"))
                .findFirst()
                .orElseThrow();
        CLUSTER.done("deploy", "alone", "--jar", CLUSTER.jar(OnlyAlone.class));
        Window large = biller.awaitLarge(Instant.now());
        Instant time = start(large).plusSeconds(9);
        biller.user().awaitLogTime(time);
        biller.backfill(List.of(event("alone", time, 1), event(neighbour, time, 1), event("far", time, 1)));
        biller.user().awaitLogTime(end(large).plusSeconds(4));
        biller.backfill(List.of(event(neighbour, time, 1)));
        biller.awaitAdjustments(neighbour, 2);
        TestCluster.await(
                "it has sealed",
                () -> CLUSTER.api().usage("alone", 10, start(large), end(large)).sealed());

        JsonNode audit = CLUSTER.done("audit", "10s", start(large), "--version", "alone", "--tenant", "alone");
        CLUSTER.done("restate", "--from", start(large), "--to", end(large), "--with", "alone", "--tenant", "alone");

        assertThat(audit.get("rows").asInt()).isEqualTo(1);
        assertThat(biller.invoice("alone", large)).endsWith(" / calls 1 10");
        assertThat(biller.invoice(neighbour, large)).endsWith(" / calls 2 2");
        assertThat(restate(large, "alone").exits(1).stderr()).contains("it was given");
    }

    @Test
    void aLargeWindowIsRestatedThoughItsSmallOnesHaveExpired() {
        Window large = backfilled("old", 7200);
        Window small = new Window(2, large.startS());
        CLUSTER.done("retention", "--window", "2s=1h");
        String path = HttpUser.usagePath("old", 2, small.startS(), small.endS());
        TestCluster.await("the small ones expire", () -> biller.user().statusOf(path) == 410);

        assertThat(restate(small, "double").exits(1).stderr()).contains("has expired");
        assertThat(restate(large, "double").exits(0).stdout()).contains("No window of 2s", "1 window of 10s");

        assertThat(CLUSTER.api().usage("old", 10, start(large), end(large)).adjustedTotals())
                .singleElement()
                .satisfies(total -> assertThat(total.sum()).isEqualByComparingTo(BigDecimal.valueOf(200)));
    }

    @Test
    void aHandOverOfLaterBackfillsThatWasHeldUpDoesNotUndoARestatement() {
        Window large = backfilled("handed", 1800);
        Instant sent = CLUSTER.status().logTime();
        restate(large, "triple").exits(0);
        String path = "/v1/restate/later-backfills?from=" + start(large) + "&to=" + end(large) + "&with=double";
        ClusterApi api = CLUSTER.api().withPatience(Duration.ZERO);

        assertThatThrownBy(() -> api.post(path, Map.of(), JsonNode.class)).hasMessageContaining("add log_time=");
        assertThatThrownBy(() -> api.post(path + "&log_time=" + sent, Map.of(), JsonNode.class))
                .hasMessageContaining("came first");

        biller.backfill(List.of(event("handed", start(large), 1)));
        assertThat(biller.invoice("handed", large)).isEqualTo(" / calls 2 303");
    }

    @Test
    void oneThatWasSentInTheSameSecondAndHeldUpDoesNotUndoTheLater() {
        Window large = backfilled("raced", 1200);
        Instant sent = CLUSTER.status().logTime().plusSeconds(1);
        biller.user().awaitLogTime(sent);
        String path = "/v1/restate?from=" + start(large) + "&to=" + end(large) + "&log_time=" + sent + "&with=";

        CLUSTER.api().post(path + "triple", Map.of(), JsonNode.class);

        assertThatThrownBy(() -> CLUSTER.api().post(path + "double", Map.of(), JsonNode.class))
                .hasMessageContaining("has taken over");
        assertThat(biller.invoice("raced", large)).isEqualTo(" / calls 1 300");
    }
}
