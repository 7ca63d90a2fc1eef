package dev.switchyard.cli.load;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.cli.Connection;
import dev.switchyard.cli.Failure;
import dev.switchyard.cli.Output;
import dev.switchyard.cli.Subcommand;
import dev.switchyard.cli.Text;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.load.Figures;
import dev.switchyard.load.Fleet;
import dev.switchyard.load.Load;
import dev.switchyard.load.LoadPlan;
import dev.switchyard.load.LoadReport;
import dev.switchyard.load.Phases;
import dev.switchyard.load.Stopwatch;
import dev.switchyard.load.generate.Pacer;
import dev.switchyard.load.generate.Shape;
import dev.switchyard.load.send.Choosing;
import dev.switchyard.protocol.Settings;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "load",
        description = "Sends made-up usage to a running cluster, and checks every total. It stays in the cluster's"
                + " history. Exits 1 unless all is exact.")
public final class LoadCommand implements Subcommand {
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    /** A status lists every node and replica, so a large cluster is asked for it less often. */
    private static final int NODES_A_SECOND = 100;

    @Mixin
    private Connection cluster = new Connection();

    @Option(names = "--for", paramLabel = "TIME", description = "How long to send. Default: 1m.")
    private Duration duration = Duration.ofMinutes(1);

    @Option(
            names = "--steps",
            paramLabel = "EVENTS_PER_S",
            split = ",",
            description = "Rates to send before --rate, to warm a cluster up or to find the most that it holds.")
    private List<Long> steps = new ArrayList<>();

    @Option(names = "--step-time", paramLabel = "TIME", description = "How long each step lasts. Default: 30s.")
    private Duration stepTime = Duration.ofSeconds(30);

    @Option(names = "--wait-sealed", description = "Then wait until every window is sealed, and check it.")
    private boolean waitSealed;

    @Option(
            names = "--scale",
            paramLabel = "VERSION=N",
            description = "What a version multiplies values by. Default: its setting `scale`.")
    private Map<String, BigDecimal> scales = new HashMap<>();

    @Option(names = "--prefix", paramLabel = "NAME", description = "Of the tenants' names. Default: a random one.")
    private @Nullable String prefix;

    @Option(
            names = "--part",
            paramLabel = "K/N",
            description =
                    "This is copy K of N, which share one distribution over --tenants. Give all the same --prefix and --rate.")
    private String part = "1/1";

    @Option(names = "--every", paramLabel = "TIME", description = "How often to print progress. Default: 10s.")
    private Duration every = Duration.ofSeconds(10);

    @Option(
            names = "--spans",
            paramLabel = "FILE",
            description = "Also write each line of progress there, in full, as JSON.")
    private @Nullable Path spansFile;

    @Option(
            names = "--ack-bound",
            paramLabel = "TIME",
            description = "Count the spans whose ack p99 is over this. Default: 250ms.")
    private Duration ackBound = Duration.ofMillis(250);

    @Option(
            names = "--choose",
            paramLabel = "on|off|alternate",
            description =
                    "Over HTTP, take the quicker of two nodes, and send up to 5%% of requests to a second. With alternate, only in odd minutes. Default: on.")
    private Choosing choosing = Choosing.ON;

    @Option(
            names = "--zone",
            paramLabel = "ZONE",
            description = "Choose nodes of this zone, unless they are clearly slower.")
    private @Nullable String zone;

    @Mixin
    private LoadOptions options = new LoadOptions(NamedLoad.BARE);

    @Mixin
    private Output out = new Output();

    private int nodes;

    private record Result(
            boolean exact,
            String prefix,
            Figures figures,
            TimeSpent timeSpent,
            LoadReport check,
            Map<String, Object> load) {}

    @Override
    public Integer call() throws InterruptedException, IOException, ExecutionException {
        String name = Objects.requireNonNullElse(
                prefix, "t" + Long.toString(ThreadLocalRandom.current().nextLong(2_176_782_336L), 36));
        LoadPlan plan = options.plan(shape -> plan(shape.prefix(name))
                .zone(zone)
                .choose(choosing, zone == null ? node -> true : new Fleet(cluster.endpoint()).inZone(zone)));
        Fleet fleet = new Fleet(cluster.endpoint());
        ScheduledExecutorService timer = Executors.newScheduledThreadPool(3);
        try (PrintWriter lines = new PrintWriter(
                        spansFile == null ? Writer.nullWriter() : Files.newBufferedWriter(spansFile), true);
                Load load = Load.start(cluster.endpoint(), plan)) {
            Stopwatch whole = load.startStopwatch();
            Duration warming = stepTime.multipliedBy(steps.size());
            long warmAtNs = System.nanoTime() + (warming.compareTo(duration) < 0 ? warming.toNanos() : 0);
            long endAtNs = System.nanoTime() + duration.toNanos();
            Spans spans = new Spans();
            showProgress(timer, load, span -> {
                lines.println(Text.json(span));
                long middleNs = System.nanoTime() - every.toNanos() / 2;
                if (middleNs - warmAtNs > 0 && middleNs - endAtNs < 0) {
                    spans.add(span.figures());
                }
            });
            followDeploys(timer, plan);
            TimeUnit.NANOSECONDS.sleep(warmAtNs - System.nanoTime());
            Stopwatch warm = load.startStopwatch();
            Future<Fleet.Reading> first = timer.submit(fleet::read);
            TimeUnit.NANOSECONDS.sleep(endAtNs - System.nanoTime());
            Figures figures = whole.stop();
            Phases phases = warm.phases();
            load.stopSending();
            Map<String, Map<String, Double>> machines = fleet.read().sharesSince(first.get());
            LoadReport report = finish(load);
            TimeSpent spent = new TimeSpent(spans.summary(ackBound.toMillis()), phases, machines);
            out.result(
                    new Result(report.exact(), name, figures, spent, report, options.describe(plan)),
                    Summaries.number(figures.eventsPerS()) + " events/s for " + figures.seconds()
                            + " s; the longest gap in acks was " + figures.ackGapMs() + " ms.\n"
                            + Summaries.latencies(figures) + "\n" + spent.text() + Summaries.verdict(report));
            return report.exact() ? 0 : Failure.REFUSED;
        } finally {
            timer.shutdownNow();
        }
    }

    private LoadPlan plan(Shape shape) {
        Shape.require(part.matches("\\d{1,4}/\\d{1,4}"), "--part is K/N, such as 2/8");
        Shape.require(!every.isZero() && !duration.isZero(), "--for and --every cannot be 0");
        String[] numbers = part.split("/", -1);
        Shape.require(
                prefix != null || numbers[1].equals("1"),
                "--part needs a --prefix, the same for every copy and new to the cluster");
        LoadPlan plan = new LoadPlan(shape.part(Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1])));
        plan.beginWith(new Pacer.Steps(steps, stepTime));
        scales.forEach(plan::scale);
        learnScales(cluster.api(), plan);
        return plan;
    }

    /** The first scale that a version is seen with holds, so that a patch which changes its sums shows. */
    private void learnScales(ClusterApi api, LoadPlan plan) {
        JsonNode status = api.get("/v1/status", JsonNode.class);
        nodes = status.path("nodes").size();
        for (JsonNode version : status.path("versions")) {
            String name = version.path("name").asText();
            BigDecimal scale = new BigDecimal(version.path("build")
                    .path("settings")
                    .path("scale")
                    .asText("1")
                    .strip());
            if (scales.putIfAbsent(name, scale) == null) {
                plan.scale(name, scale);
            }
        }
    }

    private void followDeploys(ScheduledExecutorService timer, LoadPlan plan) {
        ClusterApi api = cluster.api();
        Runnable look = () -> {
            try {
                learnScales(api, plan);
            } catch (ApiException e) {
                // A cluster that cannot answer deploys nothing meanwhile.
            }
        };
        long gapS = Math.max(1, nodes / NODES_A_SECOND);
        ScheduledFuture<?> unused = timer.scheduleWithFixedDelay(look, gapS, gapS, TimeUnit.SECONDS);
    }

    private void showProgress(ScheduledExecutorService timer, Load load, Consumer<Spans.Span> spans) {
        Deque<Stopwatch> laps = new ArrayDeque<>(List.of(load.startStopwatch()));
        Set<String> shown = new HashSet<>(Set.of(LoadReport.NOTHING_ACCEPTED));
        Runnable show = () -> {
            laps.add(load.startStopwatch());
            LoadReport report = load.report();
            Stopwatch lap = laps.remove();
            Figures figures = lap.stop();
            Instant now = Instant.now();
            out.note(now.truncatedTo(ChronoUnit.SECONDS) + Summaries.progress(figures, report));
            spans.accept(new Spans.Span(
                    now, choosing.isOn(now.toEpochMilli() - every.toMillis() / 2), figures, lap.phases()));
            report.problems().stream().filter(shown::add).forEach(out::note);
        };
        timer.scheduleAtFixedRate(show, every.toMillis(), every.toMillis(), TimeUnit.MILLISECONDS);
    }

    private LoadReport finish(Load load) throws InterruptedException {
        Settings settings = load.settings();
        out.note("Sending is over. Waiting for the last windows to " + (waitSealed ? "seal." : "turn final."));
        Duration patience = PATIENCE.plusSeconds(settings.maxFutureS() + settings.graceS());
        return waitSealed
                ? load.finish(Load.Until.SEALED, patience.plusSeconds(settings.largestS() + settings.latenessS()))
                : load.finish(Load.Until.SMALLEST_FINAL, patience.plusSeconds(settings.smallestS()));
    }
}
