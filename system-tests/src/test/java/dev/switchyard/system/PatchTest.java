package dev.switchyard.system;

import static dev.switchyard.system.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.client.api.Usage;
import dev.switchyard.job.Event;
import dev.switchyard.job.Job;
import dev.switchyard.job.Meters;
import dev.switchyard.load.Load;
import dev.switchyard.load.LoadPlan;
import dev.switchyard.load.generate.Shape;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class PatchTest {
    private static final String TENANT = "probe";

    /** Otherwise a run that starts just after a flush has nothing to replay. */
    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.small().withJavaOptions("-Dswitchyard.replayAll=true");

    /** Waits in its first event until it is let go, and renames one tenant's meter. */
    public static final class Held implements Job {
        private Path folder;
        private boolean free;

        @Override
        public void configure(Map<String, String> settings) {
            folder = Path.of(settings.get("folder"));
        }

        @Override
        public void process(Event event, Meters meters) {
            while (!free) {
                try {
                    Files.writeString(folder.resolve("held"), "");
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
                LockSupport.parkNanos(20_000_000);
                free = Files.exists(folder.resolve("free"));
            }
            if (event.tenant().equals(TENANT)) {
                meters.add("patched", event.value());
            } else {
                meters.addAsSent();
            }
        }
    }

    @Test
    void theOldBuildFinalizesWindowsUntilTheNewOneHasReplayedAndNoneOnceThePatchIsDone(@TempDir Path folder)
            throws Exception {
        Path jar = CLUSTER.jar(Held.class);
        try (Load load = Load.start(CLUSTER.endpoints(), new LoadPlan(new Shape().tenants(500)).rate(1000))) {
            assertThat(meterOfANewEvent("before")).isEqualTo("calls");

            CompletableFuture<JsonNode> patch = CompletableFuture.supplyAsync(
                    () -> CLUSTER.done("patch", "v1", "--jar", jar, "--set", "folder=" + folder));
            await("the new build replays", () -> Files.exists(folder.resolve("held")));
            assertThat(meterOfANewEvent("during")).isEqualTo("calls");
            assertThat(patch).isNotDone();

            Files.createFile(folder.resolve("free"));
            patch.join();
            assertThat(meterOfANewEvent("after")).isEqualTo("patched");
            load.finish(Load.Until.FINAL, Duration.ofMinutes(1)).requireExact();
        }
    }

    /** Returns once the event's window is final. */
    private static String meterOfANewEvent(String id) {
        Instant time = Instant.now();
        Map<String, Object> event = Map.of(
                "specversion",
                "1.0",
                "id",
                id,
                "source",
                "test",
                "subject",
                TENANT,
                "type",
                "calls",
                "time",
                time,
                "data",
                Map.of("value", 7));
        CLUSTER.api().post("/v1/events", event, JsonNode.class);
        Instant start = Instant.ofEpochSecond(
                Window.containing(2, time.getEpochSecond()).startS());
        await("the event is in a final window", () -> !totals(start).isEmpty());
        assertThat(totals(start)).extracting(Usage.MeterTotal::sum).containsExactly(BigDecimal.valueOf(7));
        return totals(start).get(0).meter();
    }

    private static List<Usage.MeterTotal> totals(Instant start) {
        Usage usage = CLUSTER.api().usage(TENANT, 2, start, start.plusSeconds(2));
        return usage.totals() == null ? List.of() : usage.totals();
    }
}
