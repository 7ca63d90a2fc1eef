package dev.switchyard.system;

import static dev.switchyard.system.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.client.api.Usage;
import dev.switchyard.job.Event;
import dev.switchyard.job.Job;
import dev.switchyard.job.Meters;
import dev.switchyard.protocol.Window;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("long")
class HostileJobsTest {
    /** Each shows the state with a chance of a quarter: only the second of its two events must be sampled. */
    private static final int MACHINES = 101;

    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.small();

    /** Misbehaves on the events of the tenant that its setting names. */
    public static final class Hostile implements Job {
        private static final List<Meters> KEPT = new CopyOnWriteArrayList<>();

        private String mode = "";

        @Override
        public void configure(Map<String, String> settings) {
            mode = settings.get("mode");
            if (mode.equals("kept")) {
                Path signal = Path.of(settings.get("signal"));
                Executors.newSingleThreadScheduledExecutor()
                        .scheduleWithFixedDelay(() -> addKeptIf(signal), 0, 100, TimeUnit.MILLISECONDS);
            }
        }

        /** The executor swallows what it throws. */
        private static void addKeptIf(Path signal) {
            if (Files.exists(signal)) {
                KEPT.forEach(Meters::addAsSent);
            }
        }

        @Override
        public void process(Event event, Meters meters) {
            switch (event.tenant().equals(mode) ? mode : "") {
                case "parallel" ->
                    IntStream.range(0, 10_000).parallel().forEach(i -> meters.add("m" + i % 100, event.value()));
                case "interrupt" -> Thread.currentThread().interrupt();
                case "halt" -> Runtime.getRuntime().halt(3);
                case "thread" -> {
                    new Thread(() -> Integer.parseInt("oops"), "helper").start();
                    LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(5));
                }
                case "late" ->
                    CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS).execute(meters::addAsSent);
                case "much-later" ->
                    CompletableFuture.delayedExecutor(5, TimeUnit.SECONDS).execute(meters::addAsSent);
                case "kept" -> KEPT.add(meters);
                case "surrogate" -> meters.add("a\ud800", 1);
                case "flood", "shadow" -> IntStream.range(0, 10_000).forEach(i -> meters.add(event.id() + i, 1));
                case "stdout" -> new PrintStream(new FileOutputStream(FileDescriptor.out), true).println("debug");
                default -> meters.addAsSent();
            }
        }
    }

    /** Bills a machine when it stops, which fails whenever its log has moved since it started. */
    public static final class RemembersMachines implements Job {
        private static final Map<Object, BigDecimal> RUNNING = new ConcurrentHashMap<>();

        @Override
        public void process(Event event, Meters meters) {
            switch (event.meter()) {
                case "started" -> RUNNING.put(event.data().get("vm"), event.value());
                case "stopped" -> meters.add("vcpus", RUNNING.get(event.data().get("vm")));
                default -> meters.addAsSent();
            }
        }
    }

    @BeforeAll
    static void keepAStockVersion() {
        CLUSTER.done("deploy", "stock");
    }

    @Test
    void additionsFromAParallelStreamAreExact() {
        CLUSTER.done("patch", "v1", "--jar", CLUSTER.jar(Hostile.class), "--set", "mode=parallel");
        assertThat(finalTotals("parallel", send("parallel"))).hasSize(100).allSatisfy(total -> {
            assertThat(total.count()).isEqualTo(100);
            assertThat(total.sum()).isEqualByComparingTo("700");
        });
    }

    @ParameterizedTest
    @CsvSource({
        "interrupt, interrupted its thread",
        "halt, exit status 3",
        "thread, the thread helper threw java.lang.NumberFormatException",
        "late, after process had returned",
        "surrogate, half of a surrogate pair",
        "flood, added to 10000 meters",
        "stdout, something else wrote to the pipe"
    })
    void theVersionIsStuckWithTheCauseUntilAPatchMakesItsTotalsExact(String mode, String cause) {
        CLUSTER.done("patch", "v1", "--jar", CLUSTER.jar(Hostile.class), "--set", "mode=" + mode);
        Instant start = send(mode);
        await(
                "status names the cause",
                () -> CLUSTER.run("status").stdout().matches("(?s).*v1 is STUCK.*" + cause + ".*"));

        CLUSTER.done("patch", "v1", "--like", "stock");
        assertThat(finalTotals(mode, start)).containsExactly(new Usage.MeterTotal("calls", 1, BigDecimal.valueOf(7)));
        await("nothing is stuck", () -> !CLUSTER.run("status").stdout().contains("STUCK"));
    }

    @Test
    void aPlainPatchBringsBackAdditionsThatCameAfterTheirCommit() {
        CLUSTER.done("patch", "v1", "--jar", CLUSTER.jar(Hostile.class), "--set", "mode=much-later");
        Instant start = send("much-later");
        await("status names the cause", () -> CLUSTER.run("status").stdout().contains("after process had returned"));

        CLUSTER.done("patch", "v1", "--like", "stock");

        await("the window seals", () -> usage("much-later", start).sealed());
        assertThat(finalTotals("much-later", start))
                .containsExactly(new Usage.MeterTotal("calls", 1, BigDecimal.valueOf(7)));
    }

    @Test
    void anAdditionAfterItsWindowSealedIsReportedThroughARestartAndRestated() throws IOException {
        Path signal = CLUSTER.dir().resolve("add-now");
        CLUSTER.done(
                "patch", "v1", "--jar", CLUSTER.jar(Hostile.class), "--set", "mode=kept", "--set", "signal=" + signal);
        Instant start = send("kept");
        await("the window seals", () -> usage("kept", start).sealed());

        Files.createFile(signal);
        BooleanSupplier reported = () -> CLUSTER.run("status").stdout().contains("after process had returned");
        await("status names the cause", reported);
        await("and the windows", () -> CLUSTER.run("status").stdout().contains("v1's windows until"));
        CLUSTER.local().killAll();
        for (String node : CLUSTER.local().names()) {
            Files.deleteIfExists(CLUSTER.local().data(node).resolve("late-uses"));
        }
        CLUSTER.local().up();
        await("status still names it", reported);

        assertThat(CLUSTER.run("patch", "v1", "--like", "stock").exits(0).stdout())
                .contains("switchyard restate");
        await("nothing is stuck", () -> !CLUSTER.run("status").stdout().contains("STUCK"));
        Window large = Window.containing(TestCluster.SMALL.largestS(), start.getEpochSecond());
        HttpUser user = new HttpUser(CLUSTER.api());
        // If the event was in its last seconds, the faulty build has sealed it, and it is incomplete.
        await("the large window cannot change", () -> {
            JsonNode window = user.get(large, "");
            return window.path("sealed").asBoolean() || window.path("settled").asBoolean();
        });
        Object[] export = {"export", "--from", start, "--to", start.plusSeconds(TestCluster.SMALL.smallestS())};
        assertThat(CLUSTER.run(export).exits(1).stderr()).contains("may lack additions");
        assertThat(user.statusOf(
                        HttpUser.usagePath("kept", TestCluster.SMALL.smallestS(), large.startS(), large.endS())))
                .isEqualTo(410);

        CLUSTER.done("restate", "--from", Biller.start(large), "--to", Biller.end(large), "--with", "v1");
        assertThat(CLUSTER.run(export).exits(0).stdout()).contains("kept");
        assertThat(usage("kept", start).adjustedTotals())
                .containsExactly(new Usage.MeterTotal("calls", 1, BigDecimal.valueOf(7)));
    }

    @Test
    void aJobThatKeepsStateIsStuckOnAnEventAndAPatchComputesItsWindowsAgain() {
        CLUSTER.done("patch", "v1", "--jar", CLUSTER.jar(RemembersMachines.class));
        Instant start = runMachines();
        await(
                "status names the event",
                () -> CLUSTER.run("status")
                        .stdout()
                        .matches("(?s).*v1 is STUCK.*keeps state.* for event \\S+ of tenant machines.*"));
        new HttpUser(CLUSTER.api()).awaitLogTime(start.plusSeconds(2 + TestCluster.SMALL.latenessS() + 3));
        assertThat(CLUSTER.run("export", "--from", start, "--to", start.plusSeconds(2))
                        .exitCode())
                .isNotZero();

        CLUSTER.done("patch", "v1", "--like", "stock");

        await("the window seals", () -> usage("machines", start).sealed());
        assertThat(finalTotals("machines", start))
                .containsExactly(
                        new Usage.MeterTotal("started", MACHINES, BigDecimal.valueOf(4 * MACHINES)),
                        new Usage.MeterTotal("stopped", MACHINES, BigDecimal.valueOf(4 * MACHINES)));
        await("nothing is stuck", () -> !CLUSTER.run("status").stdout().contains("STUCK"));
    }

    /** Returns the start of their window. */
    private static Instant runMachines() {
        Instant start = Instant.ofEpochSecond(Instant.now().getEpochSecond() / 2 * 2 + 2);
        List<Map<String, Object>> events = new ArrayList<>();
        for (int vm = 0; vm < MACHINES; vm++) {
            String id = UUID.randomUUID().toString(); // With one id, both go to one log.
            for (String type : List.of("started", "stopped")) {
                events.add(HttpUser.event(id, "machines", type, start, Map.of("vm", vm, "value", 4)));
            }
        }
        new HttpUser(CLUSTER.api()).send(events);
        return start;
    }

    @Test
    void theGuardStopsAShadowThatKeepsState() {
        CLUSTER.done("deploy", "v3", "--jar", CLUSTER.jar(RemembersMachines.class));
        CLUSTER.done("ramp", "start", "v3", "--allow-diff", "--over", "10m");
        CLUSTER.done("ramp", "pause");
        await("the guard gives the cause", () -> {
            runMachines();
            return CLUSTER.done("status").path("ramp").path("reason").asText().contains("keeps state");
        });
        CLUSTER.done("patch", "v3", "--like", "stock");
        // These machines must not share a window with another test's, or meet its build.
        finalTotals("machines", runMachines());
        await("nothing is stuck", () -> !CLUSTER.run("status").stdout().contains("STUCK"));
    }

    @Test
    void theGuardStopsAShadowThatFloodsWhileWindowsStayExact() {
        CLUSTER.done("deploy", "v2", "--jar", CLUSTER.jar(Hostile.class), "--set", "mode=shadow");
        CLUSTER.done("ramp", "start", "v2", "--allow-diff", "--over", "10m");
        await("the guard gives the cause", () -> {
            send("shadow");
            return CLUSTER.done("status").path("ramp").toString().contains("added to 10000 meters");
        });
        assertThat(finalTotals("other", send("other")))
                .containsExactly(new Usage.MeterTotal("calls", 1, BigDecimal.valueOf(7)));
    }

    /** Returns the start of the event's window. */
    private static Instant send(String tenant) {
        Instant time = Instant.now();
        CLUSTER.api().post("/v1/events", HttpUser.event(tenant, "calls", time, Map.of("value", 7)), JsonNode.class);
        return Instant.ofEpochSecond(time.getEpochSecond() / 2 * 2);
    }

    private static List<Usage.MeterTotal> finalTotals(String tenant, Instant start) {
        await("the window is final", () -> usage(tenant, start).totals() != null);
        return usage(tenant, start).totals();
    }

    private static Usage usage(String tenant, Instant start) {
        return CLUSTER.api().usage(tenant, 2, start, start.plusSeconds(2));
    }
}
