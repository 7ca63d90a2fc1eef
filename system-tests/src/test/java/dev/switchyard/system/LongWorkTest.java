package dev.switchyard.system;

import static dev.switchyard.system.Biller.end;
import static dev.switchyard.system.Biller.event;
import static dev.switchyard.system.Biller.start;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.core.revision.WorkStatus;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Restatements, dry runs and audits run in the cluster. */
@Tag("long")
class LongWorkTest {
    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.of(3, Biller.SHARDED);

    private final Biller biller = new Biller(CLUSTER);

    @TempDir
    Path folder;

    @Test
    void aRestatementOutlivesItsCommandAndItsNodeAndGoesOnWhereItWas() throws IOException {
        Window early = backfilled("quick", 1, 1800);
        Window late = backfilled("slow", 200, 600);
        deploySlow("gated");
        String[] restate = {
            "restate", "--from", "" + start(early), "--to", "" + end(late), "--with", "gated", "--no-wait"
        };
        String id = new ClusterApi(CLUSTER.endpoints().only(0))
                .post(
                        "/v1/restate?from=%s&to=%s&with=gated&no_wait=true&log_time=%s"
                                .formatted(
                                        start(early),
                                        end(late),
                                        CLUSTER.status().logTime()),
                        Map.of(),
                        JsonNode.class)
                .get("id")
                .asText();
        TestCluster.await(
                "it has passed the first tenant", () -> running(id).doneUntil().isAfter(start(early)));
        assertThat(CLUSTER.done((Object[]) restate).get("id").asText())
                .as("run again")
                .isEqualTo(id);
        assertThat(CLUSTER.run("status").exits(0).stdout()).contains("Work " + id + ": Restating");

        CLUSTER.local().kill("node-1");
        TestCluster.await(
                "another node takes over",
                () -> String.valueOf(running(id).trouble()).contains("silent"));
        assertThat(running(id).doneUntil()).isAfter(start(early));
        Files.createFile(folder.resolve("signal"));

        assertThat(CLUSTER.done("work", id).get("adjustments").asInt()).isEqualTo(4);
        assertThat(biller.invoice("quick", early)).isEqualTo(" / calls 1 10");
        assertThat(biller.invoice("slow", late)).isEqualTo(" / calls 200 2000");
        CLUSTER.local().up();
    }

    @Test
    void aDryRunCanBeStopped() {
        Window large = backfilled("slow2", 200, 2400);
        deploySlow("stopped");
        String id = CLUSTER.done(
                        "restate",
                        "--from",
                        start(large),
                        "--to",
                        end(large),
                        "--with",
                        "stopped",
                        "--dry-run",
                        "--no-wait")
                .get("id")
                .asText();

        CLUSTER.done("work", id, "--stop");

        assertThat(CLUSTER.run("work", id).exits(1).stderr()).contains("has stopped it");
        assertThat(CLUSTER.run("work").exits(0).stdout()).contains(id + ": A dry run");
    }

    @Test
    void aDryRunSumsUpEachMeterOnceAndWritesEveryRow() throws IOException {
        Window large = Window.containing(10, Instant.now().getEpochSecond() - 3000);
        List<Map<String, Object>> events = new ArrayList<>(List.of(event("=1+1,\"x\"", start(large), 5000)));
        IntStream.range(0, 600)
                .forEach(i -> events.add(event("t" + i, start(large).plusSeconds(i % 10), i)));
        biller.backfill(events);
        TestCluster.await(
                "all are adjustments",
                () -> CLUSTER.run("export", "--from", start(large), "--to", end(large))
                                .exitCode()
                        == 0);
        CLUSTER.done("deploy", "dearer", "--set", "scale=1.05");
        Path file = folder.resolve("rows.csv");
        Object[] dryRun = {
            "restate", "--from", start(large), "--to", end(large), "--with", "dearer", "--dry-run", "--out", file
        };

        JsonNode report = CLUSTER.done(dryRun);

        assertThat(report.get("summary").toString())
                .isEqualTo(
                        "[{\"meter\":\"calls\",\"rows\":601,\"differing\":600,\"before\":\"184700\",\"after\":\"193935\"}]");
        assertThat(report.get("movers"))
                .hasSize(10)
                .extracting(mover ->
                        mover.get("tenant").asText() + " " + mover.get("change").asText())
                .startsWith("=1+1,\"x\" 250", "t599 29.95");
        assertThat(Files.readAllLines(file))
                .hasSize(1 + report.get("adjustments").asInt())
                .hasSize(1 + 2 * 600)
                .contains("10s," + start(large) + ",\"'=1+1,\"\"x\"\"\",\"calls\",,sum,1,1,5000,5250");
        assertThat(CLUSTER.run(dryRun).exits(0).stdout()).containsPattern("calls +601 +600 +184700 +193935 +\\+5%");
    }

    @Test
    void anAuditThatIsNotWaitedForKeepsItsResult() {
        Instant now = Instant.now();
        Window small = Window.containing(2, now.getEpochSecond());
        biller.user().send(List.of(event("audited", now, 3)));
        CLUSTER.done("deploy", "twice", "--set", "scale=2");
        biller.user().awaitSealed(small);

        String id = CLUSTER.done("audit", "2s", start(small), "--version", "twice", "--no-wait")
                .get("id")
                .asText();

        assertThat(CLUSTER.done("work", id).at("/differences/0/other_sum").asText())
                .isEqualTo("6");
        assertThat(CLUSTER.run("audit", "2s", start(small).plusSeconds(3600), "--no-wait")
                        .exits(1)
                        .stderr())
                .contains("not final");
    }

    private void deploySlow(String version) {
        CLUSTER.done(
                "deploy",
                version,
                "--jar",
                CLUSTER.jar(RestateAccessTest.Slow.class),
                "--set",
                "signal=" + folder.resolve("signal"));
    }

    private static WorkStatus running(String id) {
        return CLUSTER.api().get("/v1/work/" + id, WorkStatus.class);
    }

    private Window backfilled(String tenant, int events, long agoS) {
        Window large = Window.containing(10, Instant.now().getEpochSecond() - agoS);
        biller.backfill(IntStream.range(0, events)
                .mapToObj(each -> event(tenant, start(large), 1))
                .toList());
        TestCluster.await(
                "all are adjustments",
                () -> biller.user().statusOf(HttpUser.usagePath(tenant, 10, large.startS(), large.endS())) == 200);
        return large;
    }
}
