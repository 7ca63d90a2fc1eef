package dev.switchyard.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.cli.local.ClusterSpec;
import dev.switchyard.cli.local.LocalCluster;
import dev.switchyard.cli.local.Poll;
import dev.switchyard.cli.local.Ports;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.client.api.Endpoints;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.FirstJob;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.job.Job;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Release;
import dev.switchyard.protocol.Settings;
import dev.switchyard.storage.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestWatcher;

/**
 * A cluster of real processes on free ports, shared by the tests of one class:
 *
 * <pre>{@code @RegisterExtension static final TestCluster CLUSTER = TestCluster.small();}</pre>
 *
 * Or, for one test, {@code try (TestCluster cluster = TestCluster.small().start())}. The nodes' logs are printed when
 * a test of the first kind fails, and always kept in {@code target/cluster-logs}.
 */
public final class TestCluster implements BeforeAllCallback, AfterAllCallback, TestWatcher, AutoCloseable {
    /** Windows of 2s and 10s, lateness 10s, max-future 5s, grace 1s and 3 partitions. */
    public static final Settings SMALL =
            Settings.of(List.of(2L, 10L), 10, 5, 1, 3).withSpread(3);

    private static final int SPARE_NODES = 3;
    private static final int LOG_LINES = 60;
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    /** Tests are short and cores are few, so the optimizing compiler costs more than it saves. */
    private static final List<String> JAVA_OPTIONS = List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC");

    private final IntFunction<ClusterSpec> specAtPort;
    private final int nodes;
    private final Thread cleanup = new Thread(this::destroy);
    private final List<String> javaOptions = new ArrayList<>(JAVA_OPTIONS);
    private LocalCluster local;

    private TestCluster(int nodes, IntFunction<ClusterSpec> specAtPort) {
        this.nodes = nodes;
        this.specAtPort = specAtPort;
    }

    public static TestCluster small() {
        return of(3, SMALL);
    }

    public static TestCluster of(int nodes, Settings settings) {
        return of(nodes, settings, Retention.defaults(settings), false);
    }

    public static TestCluster of(int nodes, Settings settings, Retention retention, boolean tls) {
        return new TestCluster(nodes, port -> new ClusterSpec(nodes, port, settings, retention, tls));
    }

    public static TestCluster awaitingRestore(Settings settings) {
        return awaitingRestore(3, settings);
    }

    /** As a cluster of an earlier release is before its upgrade is finalized. */
    public static TestCluster atVersion(int clusterVersion, Settings settings, Retention retention) {
        int format = Charter.formatOf(clusterVersion);
        return new TestCluster(
                        3, port -> new ClusterSpec(3, port, settings, retention, false, false, FirstJob.STOCK, format))
                .withJavaOptions("-D" + Release.NEWEST_VERSION_PROPERTY + "=" + clusterVersion);
    }

    public static TestCluster awaitingRestore(int nodes, Settings settings) {
        return awaitingRestore(nodes, settings, Retention.defaults(settings));
    }

    public static TestCluster awaitingRestore(int nodes, Settings settings, Retention retention) {
        return new TestCluster(
                nodes, port -> new ClusterSpec(nodes, port, settings, retention, false, true, FirstJob.STOCK));
    }

    /** Adds JVM options for the nodes. Call it before they start. */
    public TestCluster withJavaOptions(String... options) {
        javaOptions.addAll(List.of(options));
        return this;
    }

    public TestCluster start() throws IOException {
        return startIn(Files.createTempDirectory("switchyard-test-"));
    }

    /** Starts the cluster whose folder is in a tar archive, with its own settings and ports. */
    public TestCluster startFrom(Path archive) throws IOException {
        Path dir = Files.createTempDirectory("switchyard-test-");
        unpack(archive, dir);
        return startIn(dir);
    }

    static void unpack(Path archive, Path dir) throws IOException {
        Process tar = new ProcessBuilder("tar", "-xzf", archive.toString(), "-C", dir.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(tar.getInputStream().readAllBytes(), UTF_8);
        assertThat(tar.onExit().join().exitValue()).as(output).isZero();
    }

    /** Takes one from {@link #atVersion} to the newest version. */
    public void upgrade() {
        local.killAll();
        javaOptions.removeIf(option -> option.contains(Release.NEWEST_VERSION_PROPERTY));
        local = opened(local.dir());
        local.up();
        await(
                "the upgrade is finalized",
                () -> run("upgrade", "finalize").exitCode() == 0 && status().clusterVersion() == ClusterVersion.NEWEST);
    }

    private LocalCluster opened(Path dir) {
        List<String> options = List.copyOf(javaOptions);
        return LocalCluster.open(dir)
                .withJavaOptions(node -> Stream.concat(Stream.of(ClusterSpec.mixedTraffic(node)), options.stream())
                        .toList());
    }

    private TestCluster startIn(Path dir) {
        local = opened(dir);
        Runtime.getRuntime().addShutdownHook(cleanup);
        try {
            if (local.founded()) {
                // No machine can vouch for how long the archive has lain.
                local.startAll(0, Map.of());
                await(
                        "the time is confirmed",
                        () -> run("confirm-time", Instant.now()).exitCode() == 0);
            }
            local.up(specAtPort.apply(Ports.freeRange((nodes + SPARE_NODES) * Member.PORTS)));
        } catch (RuntimeException e) {
            printLogs();
            close();
            throw e;
        }
        return this;
    }

    /** For stopping, killing and starting nodes. */
    public LocalCluster local() {
        return local;
    }

    public Path dir() {
        return local.dir();
    }

    public Settings settings() {
        return local.charter().settings();
    }

    public Endpoints endpoints() {
        return local.endpoint();
    }

    public ClusterApi api() {
        return new ClusterApi(endpoints());
    }

    /** Each node's value of a series of {@code /metrics}. */
    public DoubleStream metric(String series) {
        Endpoints endpoints = endpoints();
        HttpClient http = HttpClient.newHttpClient();
        return endpoints.urls().stream()
                .map(url -> HttpRequest.newBuilder(url.resolve("/metrics"))
                        .header("Authorization", "Bearer " + endpoints.token())
                        .build())
                .map(request -> http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                        .join()
                        .body()
                        .lines()
                        .filter(line -> line.startsWith(series + " "))
                        .findFirst()
                        .orElseThrow())
                .mapToDouble(line -> Double.parseDouble(line.substring(series.length())));
    }

    public Status status() {
        return api().get("/v1/status?partial=true", Status.class);
    }

    /** Runs a command against this cluster. */
    public Cli run(Object... args) {
        return Cli.run(
                Stream.concat(Arrays.stream(args), Stream.of("--dir", dir())).toArray());
    }

    /** Runs a command with {@code --json}, and fails unless it is done. */
    public JsonNode done(Object... args) {
        return run(Stream.concat(Arrays.stream(args), Stream.of("--json")).toArray())
                .exits(0)
                .json();
    }

    /** Restores an ordinary backup, and confirms what it cannot tell. */
    public JsonNode restoreAndConfirm(Path backup) {
        JsonNode restored = done("restore", backup);
        done("confirm-restore", "--corrections", "--resends");
        return restored;
    }

    public Path jar(Class<? extends Job> job) {
        return JobJar.build(job, dir());
    }

    /** Waits up to a minute. */
    public static void await(String what, BooleanSupplier condition) {
        assertThat(Poll.until(PATIENCE, condition)).as("waiting until %s", what).isTrue();
    }

    public void printLogs() {
        try {
            for (Path log : logs()) {
                List<String> lines =
                        new String(Files.readAllBytes(log), UTF_8).lines().toList();
                System.err.println("----- " + log);
                lines.stream().skip(Math.max(0, lines.size() - LOG_LINES)).forEach(System.err::println);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void beforeAll(ExtensionContext context) throws IOException {
        start();
    }

    @Override
    public void testFailed(ExtensionContext context, Throwable cause) {
        printLogs();
        System.err.println(run("trail").stdout() + run("status").stdout());
    }

    @Override
    public void afterAll(ExtensionContext context) {
        close();
    }

    @Override
    public void close() {
        if (Runtime.getRuntime().removeShutdownHook(cleanup)) {
            destroy();
        }
    }

    private void destroy() {
        try {
            local.killAll();
            Path kept =
                    Files.createDirectories(Path.of("target", "cluster-logs").resolve(dir().getFileName()));
            for (Path log : logs()) {
                Files.copy(log, kept.resolve(log.getFileName()));
            }
            Folders.delete(dir());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private List<Path> logs() throws IOException {
        try (Stream<Path> files = Files.list(dir())) {
            return files.filter(file -> file.toString().endsWith(".log"))
                    .sorted()
                    .toList();
        }
    }
}
