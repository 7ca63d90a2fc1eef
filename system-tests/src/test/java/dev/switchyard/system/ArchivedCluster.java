package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.client.api.Adjustments;
import dev.switchyard.core.archive.LogArchiver;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** For tests that lose a cluster, and go on with one that is restored from its archive. */
@Tag("long")
@Timeout(value = 10, unit = TimeUnit.MINUTES)
abstract class ArchivedCluster {
    static final long SMALL_S = 2;

    /** The size of a window that stays open throughout the tests. */
    static final long OPEN_S = LongStream.iterate(86_400, sizeS -> sizeS - 60)
            .filter(sizeS -> Instant.now().getEpochSecond() % sizeS < sizeS - 3600)
            .findFirst()
            .orElseThrow();

    static final List<String> TENANTS = List.of("acme", "globex", "initech");

    @TempDir
    Path folder;

    TestCluster cluster;
    int latenessS = 3;
    String remember = "1h";
    /** Of the first cluster. Before the third, its archive has no state. */
    int clusterVersion = ClusterVersion.NEWEST;

    private int restores;
    long beganS;

    @AfterEach
    void stop() {
        if (cluster != null) {
            cluster.close();
        }
    }

    void found(long largeS, int shards) throws IOException {
        foundWithoutArchive(largeS, shards);
        beginArchive();
    }

    void beginArchive() throws IOException {
        cluster.done("retention", "--archive", archive());
    }

    void foundWithoutArchive(long largeS, int shards) throws IOException {
        Settings settings = new Settings(List.of(SMALL_S, largeS), latenessS, 1, 1, 4, 2, 1, shards);
        cluster = TestCluster.atVersion(clusterVersion, settings, Retention.defaults(settings))
                .start();
        assertThat(cluster.status().clusterVersion()).isEqualTo(clusterVersion);
        beganS = Window.containing(SMALL_S, nowS()).startS();
    }

    private Path archive() throws IOException {
        return Files.createDirectories(folder.resolve("archive-" + restores));
    }

    void restoreTwice() throws IOException {
        for (int round = 0; round < 2; round++) {
            Window last = Window.containing(SMALL_S, nowS());
            Map<String, Object> before = answers(last);
            List<Adjustments.Adjustment> adjustments = new Biller(cluster).adjustments(null);
            restore();
            assertThat(answers(last)).containsExactlyInAnyOrderEntriesOf(before);
            List<Adjustments.Adjustment> restored = new Biller(cluster).adjustments(null);
            assertThat(restored.stream().limit(adjustments.size())).isEqualTo(adjustments);
            assertThat(restored.stream().skip(adjustments.size()))
                    .as("only a recomputed window that has sealed since gets more")
                    .allMatch(more -> more.reason().equals("restated")
                            && more.start()
                                    .plusSeconds(Durations.parseSeconds(more.window()))
                                    .isAfter(Biller.start(last)));
        }
    }

    /** Returns the log time of the loss. */
    long restore() throws IOException {
        awaitArchived();
        Settings settings = cluster.settings();
        long lostS = nowS();
        cluster.close();
        goOnIn(settings);
        return lostS;
    }

    void awaitArchived() {
        Instant needed = Instant.ofEpochSecond(nowS() + 2 * LogArchiver.SEGMENT_S);
        TestCluster.await(
                "the archive has it all",
                () -> needed.isBefore(
                        Objects.requireNonNullElse(cluster.status().archivedThrough(), needed)));
    }

    void goOnIn(Settings settings) throws IOException {
        cluster = TestCluster.awaitingRestore(settings).start();
        Object[] restore = {"restore", archive(), "--remember", remember};
        // The archive of a cluster that still runs can reach into the present second.
        TestCluster.await("the archive's end is past", () -> {
            Cli run = cluster.run(restore);
            return !run.stderr().contains("is not past yet") && run.exits(0).exitCode() == 0;
        });
        restores++;
        beginArchive();
    }

    /** By question, for all small windows through this one. */
    private Map<String, Object> answers(Window last) {
        Map<String, Object> answers = new TreeMap<>();
        for (long startS = beganS; startS < last.endS(); startS += SMALL_S) {
            answers.put("window " + startS, user().awaitSealed(new Window(SMALL_S, startS)));
        }
        for (String tenant : TENANTS) {
            answers.put(
                    "usage of " + tenant,
                    usage(tenant, SMALL_S, beganS, last.endS()).get("adjusted_totals"));
            if (cluster.settings().largestS() == OPEN_S) { // Those of sealed large windows stay behind.
                answers.put("events of " + tenant, events(tenant, last));
            }
        }
        answers.put("remember", cluster.status().retention().rememberS());
        // A build may get another id.
        cluster.status()
                .versions()
                .forEach(version -> answers.put(
                        version.name(),
                        List.of(
                                version.state() == Status.VersionState.RETIRED,
                                version.buckets(),
                                version.build().settings())));
        return answers;
    }

    private List<String> events(String tenant, Window last) {
        List<String> events = new ArrayList<>();
        cluster.done("events", "--tenant", tenant, "--from", Instant.ofEpochSecond(beganS), "--to", Biller.end(last))
                .forEach(event -> events.add(event.toString()));
        return events.stream().sorted().toList();
    }

    private JsonNode usage(String tenant, long sizeS, long fromS, long toS) {
        String path = HttpUser.usagePath(tenant, sizeS, fromS, toS);
        TestCluster.await("no correction is under way", () -> user().statusOf(path) != 503);
        return user().get(path);
    }

    String invoice(Window window) {
        return usage("acme", window.sizeS(), window.startS(), window.endS())
                .at("/adjusted_totals/0/sum")
                .asText();
    }

    Cli restate(Window window, String version) {
        return cluster.run("restate", "--from", Biller.start(window), "--to", Biller.end(window), "--with", version);
    }

    void send(long timeS) {
        new Biller(cluster)
                .backfill(TENANTS.stream()
                        .map(tenant -> Biller.event(tenant, Instant.ofEpochSecond(timeS), 7))
                        .toList());
    }

    Window sendAndAwaitSealed() {
        Window small = Window.containing(SMALL_S, nowS());
        send(small.startS() + 1);
        user().awaitSealed(small);
        return small;
    }

    /** Returns the event's adjustments, each as "sum version", the small window first. */
    List<String> backfill(Window sealed) {
        Biller biller = new Biller(cluster);
        int before = biller.adjustments("acme").size();
        user().backfillNew(List.of(Biller.event("acme", Biller.start(sealed), 7)));
        biller.awaitAdjustments("acme", before + 2);
        return biller.adjustments("acme").stream()
                .skip(before)
                .map(each -> each.sum() + " " + each.version())
                .toList();
    }

    HttpUser user() {
        return new HttpUser(cluster.api());
    }

    long nowS() {
        return cluster.status().logTime().getEpochSecond();
    }
}
