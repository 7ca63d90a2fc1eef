package dev.switchyard.cli.load;

import dev.switchyard.cli.Failure;
import dev.switchyard.cli.Output;
import dev.switchyard.cli.Subcommand;
import dev.switchyard.cli.local.ClusterSpec;
import dev.switchyard.cli.local.Poll;
import dev.switchyard.cli.local.Ports;
import dev.switchyard.client.api.Endpoints;
import dev.switchyard.client.api.Row;
import dev.switchyard.client.api.WindowState;
import dev.switchyard.client.api.WindowTotals;
import dev.switchyard.core.control.Command.By;
import dev.switchyard.core.control.Command.Deploy;
import dev.switchyard.core.control.Command.RampSet;
import dev.switchyard.core.control.Command.Rollback;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.load.Load;
import dev.switchyard.load.LoadPlan;
import dev.switchyard.load.LoadReport;
import dev.switchyard.load.Stopwatch;
import dev.switchyard.load.generate.Shape;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "demo",
        description =
                "Starts a cluster, loads it, repairs a bad version, ramps, kills a node, rolls back, proves the totals and stops.")
public final class DemoCommand implements Subcommand {
    private static final int NODES = 3;
    private static final Settings SETTINGS = Settings.of(List.of(2L, 10L), 30, 10, 1, 3);
    private static final BigDecimal SCALE = BigDecimal.valueOf(1000);
    private static final List<Integer> STEPS = List.of(1, 25, 50);
    private static final int TENANTS = 1000;
    private static final int EVENTS_PER_S = 20_000;
    private static final int LATE_EVENTS = 1000;
    private static final Duration PATIENCE = Duration.ofSeconds(90);

    @Option(names = "--port", paramLabel = "N", description = "The cluster's first port. Default: any that is free.")
    private @Nullable Integer port;

    @Mixin
    private Output out = new Output();

    private long startNs;

    /** What late events did to one window. */
    private record Amendment(
            String window, int accepted, long versionBefore, long versionAfter, Map<String, Long> eventsByOwner) {}

    private record Result(
            boolean exact,
            GuardDemo.Repair repair,
            String killed,
            List<Amendment> late,
            LevelDemo.Bill machine,
            LoadReport check) {}

    @Override
    public Integer call() throws IOException, InterruptedException {
        startNs = System.nanoTime();
        try (ScratchCluster cluster = new ScratchCluster(ScratchCluster.defaultParent(), out::note)) {
            say("Starting 3 nodes. Windows are 2s and 10s, and events may be 30s late.");
            cluster.up(ClusterSpec.of(NODES, port != null ? port : Ports.freeRange(NODES * Member.PORTS), SETTINGS));
            Endpoints endpoints = cluster.nodes.endpoint();
            say("Watch it in the console: " + endpoints.urls().get(0).resolve("/#token=" + endpoints.token()));
            say("Deploying v2, which multiplies each value by 1000. An event in the wrong version will show.");
            cluster.run(new Deploy(
                    "v2", null, Map.of("scale", SCALE.toPlainString(), "meters", "[" + LevelDemo.DEFINITION + "]")));
            LoadPlan plan = new LoadPlan(new Shape().tenants(TENANTS).decimals(2))
                    .rate(EVENTS_PER_S)
                    .scale(GuardDemo.VERSION, BigDecimal.ONE)
                    .scale("v2", SCALE);
            Result result;
            try (Load load = Load.start(endpoints, plan)) {
                result = run(cluster, load);
            }
            out.result(result, "\n" + Summaries.verdict(result.check()));
            if (result.exact()) {
                cluster.succeeded();
            }
            return result.exact() ? 0 : Failure.REFUSED;
        }
    }

    private Result run(ScratchCluster cluster, Load load) throws InterruptedException {
        say("Sending 20,000 events/s for 1,000 tenants; 1% are resent and 2% are late. v1 owns everything.");
        LevelDemo machine = new LevelDemo(cluster, this::say);
        Instant started = machine.start();
        GuardDemo guard = new GuardDemo(cluster, SETTINGS.smallestS(), this::say);
        GuardDemo.Repair repair = guard.run();
        watch(load, 2000);
        List<Instant> steps = new ArrayList<>();
        for (int percent : STEPS) {
            steps.add(cluster.route(RampSet.of("v2", percent, By.TRAFFIC)));
            say("Ramp: v2 owns " + percent + "% of the traffic in windows from " + steps.get(steps.size() - 1) + ".");
            watch(load, 2500);
        }
        String victim = cluster.nodes.names().get(NODES - 1);
        say("Killing " + victim + " and its workers with SIGKILL.");
        cluster.nodes.kill(victim);
        watch(load, 3000);
        say("Rolled back: v1 owns everything in windows from " + cluster.route(new Rollback()) + ".");
        List<Amendment> late = List.of(
                sendLate(cluster, load, "before the ramp", steps.get(0).minusMillis(1)),
                sendLate(cluster, load, "during the ramp", steps.get(steps.size() - 1)));
        Instant stopped = machine.stop();
        say("Starting " + victim + " again.");
        cluster.restart(victim);
        load.stopSending();
        say("The load has ended. Waiting for the last windows to seal, in about 35 s.");
        for (int i = 0; i < 6 && !Poll.until(Duration.ofSeconds(8), () -> isDecided(load.report())); i++) {
            say("  " + load.report().windowsSealed() + " windows sealed and checked");
        }
        LoadReport report = load.finish(Load.Until.SEALED, PATIENCE);
        LevelDemo.Bill bill = machine.bill(started, stopped, SETTINGS.largestS());
        return new Result(
                guard.sealedRight(repair.window()) && bill.exact() && report.exact(),
                repair,
                victim,
                late,
                bill,
                report);
    }

    private Amendment sendLate(ScratchCluster cluster, Load load, String when, Instant time)
            throws InterruptedException {
        Window window = Window.containing(SETTINGS.smallestS(), time.getEpochSecond());
        long before = cluster.api()
                .window(window, null, PATIENCE.dividedBy(3))
                .state()
                .version();
        int accepted = load.sendAt(time, LATE_EVENTS);
        Instant sent = Instant.now();
        Poll.until(
                PATIENCE,
                () -> holds(cluster.api().window(window, null, Duration.ZERO).state(), sent));
        WindowTotals after = cluster.api().window(window, null, Duration.ZERO);
        Map<String, Long> owners =
                after.totals().stream().collect(Collectors.toMap(Row::owner, Row::count, Long::sum, TreeMap::new));
        say("%s late events for a window from %s took it from version %d to %d. Its owners count: %s."
                .formatted(
                        Summaries.number(accepted), when, before, after.state().version(), Summaries.byOwner(owners)));
        return new Amendment(window.toString(), accepted, before, after.state().version(), owners);
    }

    private static boolean isDecided(LoadReport report) {
        return report.violations() > 0 || report.windowsUnsealed() + report.windowsUnchecked() == 0;
    }

    private static boolean holds(WindowState state, Instant sent) {
        return state.sealed() || (state.asOf() != null && state.asOf().isAfter(sent));
    }

    private void watch(Load load, long millis) throws InterruptedException {
        Stopwatch stopwatch = load.startStopwatch();
        Thread.sleep(millis);
        say("  " + Summaries.progress(stopwatch.stop(), load.report()).strip());
    }

    private void say(String text) {
        out.note("%3d s  %s".formatted(TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNs), text));
    }
}
