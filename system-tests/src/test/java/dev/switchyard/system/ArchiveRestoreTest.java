package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.client.api.Adjustments;
import dev.switchyard.core.archive.LogArchiver;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.Jobs;
import dev.switchyard.core.control.Past;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Json;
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
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every reader gets the same answers before a cluster is lost and after it is restored from its archive, twice in a row. */
@Tag("long")
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class ArchiveRestoreTest {
    private static final long SMALL_S = 2;
    private static final long DAY_S = 86_400;
    private static final List<String> TENANTS = List.of("acme", "globex", "initech");

    @TempDir
    Path folder;

    private TestCluster cluster;
    private int latenessS = 3;
    private int restores;
    private long beganS;

    @AfterEach
    void stop() {
        if (cluster != null) {
            cluster.close();
        }
    }

    @Test
    void restatementsAndBackfillsInAnOpenWindowStayAsTheyWere() throws IOException {
        found(DAY_S, 1);
        cluster.done("patch", "v1", "--set", "scale=1000", "--recompute");
        Window small = sendAndAwaitSealed();
        cluster.done("patch", "v1", "--set", "scale=2", "--recompute");
        restate(small, "v1").exits(0);
        assertThat(backfill(small)).containsExactly("2s 14 v1", "1d 14 v1");

        restoreTwice();

        assertThat(backfill(small)).containsExactly("2s 14 v1", "1d 14 v1");
        cluster.done("patch", "v1", "--set", "scale=3", "--recompute");
        restate(small, "v1").exits(0);
        assertThat(invoice(small)).as("one event and two backfills, each once").isEqualTo("63");
    }

    /** With the longer lateness, the last guarded windows are unsealed at the loss. */
    @ParameterizedTest
    @ValueSource(ints = {3, 30})
    void aFinishedRampAndALaterPatchStay(int lateS) throws IOException {
        latenessS = lateS;
        found(DAY_S, 2);
        cluster.done("deploy", "v2");
        cluster.done("ramp", "start", "v2", "--steps", "50,100", "--over", "4s", "--by", "buckets");
        TestCluster.await("the ramp completes", () -> {
            send(nowS());
            return cluster.status().ramp().phase() == Status.Phase.COMPLETE;
        });
        user().awaitLogTime(Instant.ofEpochSecond(nowS() + 4 * SMALL_S));
        cluster.done("patch", "v2", "--set", "scale=10");

        restore();

        assertThat(invoice(sendAndAwaitSealed())).isEqualTo("70");
        assertThat(cluster.status().ramp().phase()).isEqualTo(Status.Phase.COMPLETE);
    }

    @Test
    void aRetiredVersionStaysRetired() throws IOException {
        found(DAY_S, 1);
        cluster.done("retention", "--remember", "3d");
        cluster.done("deploy", "v2", "--set", "scale=2");
        user().awaitLogTime(Instant.parse(
                cluster.done("ramp", "set", "v2", 100).get("effective_from").asText()));
        Window small = sendAndAwaitSealed();
        cluster.done("rollback");
        TestCluster.await("v2 retires", () -> cluster.run("retire", "v2").exitCode() == 0);

        restoreTwice();

        assertThat(backfill(small)).containsExactly("2s 7 v1", "1d 7 v1");
    }

    @Test
    void theBackfillsOfARecomputedWindowAreStillPutRight() throws IOException {
        Window large = foundAndAwaitLarge();
        backfill(sendAndAwaitSealed());
        cluster.done("patch", "v1", "--set", "scale=3", "--recompute");

        restore();

        user().awaitSealed(large);
        assertThat(invoice(large)).isEqualTo("42");
    }

    @Test
    void theInvoiceOfAWindowThatAPlainPatchFellIntoWaitsForAnOperator() throws IOException {
        Window large = restoreAfterAPlainPatch();
        Object[] export = {"export", "--from", Biller.start(large), "--to", Biller.end(large)};
        assertThat(cluster.run(export).exits(1).stderr()).contains("before a patch", "--abandon");
        cluster.done("restate", "--from", Biller.start(large), "--to", Biller.end(large), "--abandon");
        cluster.run(export).exits(0);
    }

    @Test
    @ExpectedToFail(
            value = "an archive has neither a replaced build nor its unsealed rows",
            withExceptions = AssertionError.class)
    void suchAWindowKeepsThePriceOfItsEarlierEvents() throws IOException {
        String billed;
        try {
            Window large = restoreAfterAPlainPatch();
            billed = user().get(large, "?tenant=acme").at("/totals/0/sum").asText();
        } catch (AssertionError e) {
            throw new IllegalStateException("the set-up failed", e);
        }
        assertThat(billed).isEqualTo("7");
    }

    private Window restoreAfterAPlainPatch() throws IOException {
        Window large = foundAndAwaitLarge();
        sendAndAwaitSealed();
        cluster.done("patch", "v1", "--set", "scale=10");
        assumeTrue(restore() < large.endS(), "the window must be open at the loss");
        user().awaitSealed(large);
        return large;
    }

    private Window foundAndAwaitLarge() throws IOException {
        found(40, 1);
        Window large = Window.containing(40, nowS() + 39);
        user().awaitLogTime(Biller.start(large));
        return large;
    }

    @Test
    void untilItHasEndedNeitherEventsNorABackupAreGiven() throws IOException {
        cluster = TestCluster.awaitingRestore(TestCluster.SMALL).start();
        long pastS = nowS() - 100;
        Epoch opening =
                new Epoch(cluster.status().epoch() + 1, 0, Epoch.first("v1").owners(), Map.of(), null, null, null);
        Command relive = new Command.Relive(
                new Past("backup", List.of(new Timeline.Run(pastS, pastS)), pastS),
                new Jobs(0, List.of(), null, Map.of(), Map.of()),
                List.of(opening));
        cluster.api().postRepeatable("/v1/restore/past", Json.encode(relive).copy(), JsonNode.class);

        Object[] events = {
            "events",
            "--tenant",
            "acme",
            "--from",
            Instant.ofEpochSecond(pastS),
            "--to",
            Instant.ofEpochSecond(pastS + 1)
        };
        for (Object[] read : List.of(events, new Object[] {"backup", folder.resolve("file")})) {
            TestCluster.await(
                    read[0] + " is refused", () -> cluster.run(read).stderr().contains("has not ended"));
        }
    }

    /** A command that is refused is as good a history as any. */
    @ParameterizedTest
    @CsvSource({"1, 20, 1", "2, 86400, 2"})
    void soItIsAfterARandomHistory(int seed, long largeS, int shards) throws IOException {
        found(largeS, shards);
        Random random = new Random(seed);
        int versions = 1;
        for (int price = 2; price < 40; price++) {
            String version = "v" + (1 + random.nextInt(versions));
            long earlierS = beganS + random.nextLong(nowS() - beganS + 1);
            send(nowS());
            send(earlierS);
            switch (random.nextInt(7)) {
                case 0 -> cluster.run("deploy", "v" + ++versions, "--set", "scale=" + price);
                case 1 -> cluster.run("ramp", "set", version, 50 + 50 * random.nextInt(2), "--by", "buckets");
                case 2 -> cluster.run("patch", version, "--set", "scale=" + price, "--recompute");
                case 3 -> cluster.run("retire", version);
                case 4 -> restate(Window.containing(SMALL_S, earlierS), version);
                case 5 -> restate(Window.containing(largeS, earlierS), version);
                default -> user().awaitLogTime(Instant.ofEpochSecond(nowS() + SMALL_S));
            }
        }
        restoreTwice();
    }

    private void found(long largeS, int shards) throws IOException {
        assumeTrue(largeS < DAY_S || Instant.now().getEpochSecond() % DAY_S < DAY_S - 600, "the day must stay open");
        cluster = TestCluster.of(3, new Settings(List.of(SMALL_S, largeS), latenessS, 1, 1, 4, 2, 1, shards))
                .start();
        cluster.done("retention", "--archive", archive());
        beganS = Window.containing(SMALL_S, nowS()).startS();
    }

    private Path archive() throws IOException {
        return Files.createDirectories(folder.resolve("archive-" + restores));
    }

    private void restoreTwice() throws IOException {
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
    private long restore() throws IOException {
        Instant needed = Instant.ofEpochSecond(nowS() + 2 * LogArchiver.SEGMENT_S);
        TestCluster.await(
                "the archive has it all",
                () -> needed.isBefore(
                        Objects.requireNonNullElse(cluster.status().archivedThrough(), needed)));
        Settings settings = cluster.settings();
        long lostS = nowS();
        cluster.close();
        cluster = TestCluster.awaitingRestore(settings).start();
        cluster.done("restore", archive(), "--remember", "1h");
        restores++;
        cluster.done("retention", "--archive", archive());
        return lostS;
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
            if (cluster.settings().largestS() == DAY_S) { // Those of sealed large windows stay behind.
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

    private String invoice(Window window) {
        return usage("acme", window.sizeS(), window.startS(), window.endS())
                .at("/adjusted_totals/0/sum")
                .asText();
    }

    private Cli restate(Window window, String version) {
        return cluster.run("restate", "--from", Biller.start(window), "--to", Biller.end(window), "--with", version);
    }

    private void send(long timeS) {
        new Biller(cluster)
                .backfill(TENANTS.stream()
                        .map(tenant -> Biller.event(tenant, Instant.ofEpochSecond(timeS), 7))
                        .toList());
    }

    private Window sendAndAwaitSealed() {
        Window small = Window.containing(SMALL_S, nowS());
        send(small.startS() + 1);
        user().awaitSealed(small);
        return small;
    }

    /** Returns the event's adjustments, each as "window sum version". */
    private List<String> backfill(Window sealed) {
        Biller biller = new Biller(cluster);
        int before = biller.adjustments("acme").size();
        user().backfillNew(List.of(Biller.event("acme", Biller.start(sealed), 7)));
        biller.awaitAdjustments("acme", before + 2);
        return biller.adjustments("acme").stream()
                .skip(before)
                .map(each -> each.window() + " " + each.sum() + " " + each.version())
                .toList();
    }

    private HttpUser user() {
        return new HttpUser(cluster.api());
    }

    private long nowS() {
        return cluster.status().logTime().getEpochSecond();
    }
}
