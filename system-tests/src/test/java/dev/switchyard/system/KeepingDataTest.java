package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.core.backup.BackupParser;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One history on real processes: it is backed up, expires in part, is lost with its cluster, and is restored. */
@Tag("long")
class KeepingDataTest {

    private static final int TENANTS = 50;

    @TempDir
    Path folder;

    /** By path, the replies that a restore must bring back. */
    private final Map<String, JsonNode> replies = new LinkedHashMap<>();

    private Path file;
    private long firstS;
    private long rampedS;
    private long lostS;
    private JsonNode feed;
    private JsonNode backedUpAt;

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 3"})
    void sealedHistoryOutlivesItsCluster(int shardsBefore, int shardsAfter) throws IOException {
        file = folder.resolve("history.backup");
        try (TestCluster old = TestCluster.of(3, settings(shardsBefore), new Retention(0, Map.of()), false)
                .start()) {
            HttpUser user = new HttpUser(old.api());
            makeHistory(old, user);
            retentionDeletesOnlyWhatItIsToldTo(old, user);
            aSecondBackupFetchesOnlyWhatIsNew(old, user);
            assertThat(old.run("restore", file).exits(1).stderr()).contains("without --await-restore");
        }
        try (TestCluster fresh =
                TestCluster.awaitingRestore(settings(shardsAfter)).start()) {
            HttpUser user = new HttpUser(fresh.api());
            aDamagedFileIsRefused(fresh);
            pastWindowsArePending(fresh, user);

            JsonNode restored = fresh.restoreAndConfirm(file);
            assertThat(fresh.restoreAndConfirm(file)).isEqualTo(restored);
            replies.forEach((path, reply) -> {
                if (path.contains("/usage")) {
                    ((ObjectNode) reply).set("lacks_corrections_after", backedUpAt);
                }
            });
            replies.forEach((path, reply) -> assertThat(user.get(path)).as(path).isEqualTo(reply));
            assertThat(fresh.done("retention").path("windows_s"))
                    .as("kept for ever, as they were")
                    .isEmpty();
            assertThat(fresh.done("retention").path("log_s").asLong()).isEqualTo(40 * 86_400);
            assertThat(fresh.done("retention").path("remember_s").asLong()).isEqualTo(7 * 86_400);
            whatWasNotSavedIsNeverFinal(user);
            theOutageIsExportedOnlyOnRequest(fresh);
            newWindowsFollowInTheFeed(
                    user, Instant.parse(restored.get("complete_from").asText()));
            assertThat(fresh.run("backup", file).exits(1).stderr()).contains("another cluster");
        }
    }

    @Test
    void whatWasHeldDuringAPlannedMoveCanBeBackfilledAndNothingCountsTwice() throws IOException {
        file = folder.resolve("history.backup");
        Window counted;
        Instant forgotten;
        try (TestCluster old = TestCluster.of(3, settings(1)).start()) {
            HttpUser user = new HttpUser(old.api());
            forgotten = Instant.ofEpochSecond(user.sendNow("forgotten", TENANTS));
            old.done("retention", "--remember", "1s");
            // Status moves as soon as one replica has forgotten one of them, and the longer span would save the rest.
            TestCluster.await(
                    "a replica has begun to forget them",
                    () -> Stream.ofNullable(old.status().certainSince()).anyMatch(forgotten::isBefore));
            TestCluster.await(
                    "every replica has forgotten them",
                    () -> old.metric("switchyard_identities").sum() == 0);
            old.done("retention", "--remember", "1h");
            counted = Window.containing(2, user.sendNow("first", TENANTS));
            user.awaitSealed(Window.containing(4, counted.endS()));
            old.done("backup", file, "--close");
        }
        Path held = folder.resolve("held.json");
        Json.MAPPER.writeValue(
                held.toFile(),
                List.of(
                        HttpUser.events("held", TENANTS, Instant.ofEpochSecond(counted.endS())),
                        HttpUser.events("held in the last window", TENANTS, Instant.ofEpochSecond(counted.startS())),
                        HttpUser.events("forgotten", TENANTS, forgotten),
                        HttpUser.events("first", TENANTS, Instant.ofEpochSecond(counted.startS()))));

        try (TestCluster fresh = TestCluster.awaitingRestore(settings(1)).start()) {
            fresh.done("restore", file, "--nothing-lost");
            JsonNode sent =
                    fresh.run("send", held, "--backfill", "--json").exits(1).json();

            // A backfill that is sent again, as when its log changes leader, may be a duplicate of itself.
            int ofThemselves = 2 * TENANTS - sent.get("adjusted").asInt();
            assertThat(ofThemselves).isBetween(0, sent.get("retried").asInt());
            assertThat(sent.get("duplicate").asInt()).isEqualTo(TENANTS + ofThemselves);
            assertThat(sent.get("refused").asInt()).as("the forgotten ones").isEqualTo(TENANTS);
            for (int tenant = 0; tenant < TENANTS; tenant++) {
                JsonNode usage = new HttpUser(fresh.api())
                        .get(HttpUser.usagePath("tenant-" + tenant, 2, counted.startS(), counted.endS() + 2));
                assertThat(usage.at("/adjusted_totals/0/count").asInt()).isEqualTo(3);
            }
        }
    }

    private static Settings settings(int shards) {
        return new Settings(List.of(2L, 4L), 5, 1, 1, 2 * shards, 2, 1, shards);
    }

    private void makeHistory(TestCluster old, HttpUser user) {
        firstS = user.sendNow("first", TENANTS);
        old.done("deploy", "v2", "--set", "scale=1000");
        user.awaitLogTime(Instant.parse(old.done("ramp", "set", "v2", 50, "--by", "buckets")
                .get("effective_from")
                .asText()));
        user.awaitSealed(Window.containing(4, firstS));
        assertThat(old.done("backup", file).get("windows").asInt()).isEqualTo(2);
        rampedS = user.sendNow("on time", TENANTS);
        user.get(Window.containing(2, rampedS), "?wait=20s");
        user.send(HttpUser.events(
                "late",
                TENANTS,
                Instant.ofEpochSecond(Window.containing(2, rampedS).endS()).minusMillis(1)));
    }

    private void retentionDeletesOnlyWhatItIsToldTo(TestCluster old, HttpUser user) {
        Window small = Window.containing(2, firstS);
        old.done("retention", "--window", "2s=3s");
        TestCluster.await("the small window expires", () -> user.statusOf(ClusterApi.path(small)) == 410);
        old.done("retention", "--window", "2s=forever");
        assertThat(user.statusOf(HttpUser.usagePath("tenant-1", 2, small.startS(), small.endS())))
                .isEqualTo(410);
        assertThat(user.get(Window.containing(4, firstS), "").get("totals")).hasSize(TENANTS);
        TestCluster.await(
                "its events are trimmed",
                () -> user.statusOf(ClusterApi.path(Window.containing(4, firstS)) + "/audit") == 409);
    }

    private void aSecondBackupFetchesOnlyWhatIsNew(TestCluster old, HttpUser user) {
        Window large = Window.containing(4, rampedS);
        Window small = Window.containing(2, rampedS);
        user.awaitSealed(large);
        assertThat(user.get(small, "").findValuesAsText("owner")).contains("v1", "v2");
        assertThat(user.get(small, "").get("version").asInt()).isGreaterThan(1);
        assertThat(user.get(small, "?buckets=1000-2999").findValuesAsText("bucket"))
                .isNotEmpty()
                .isEqualTo(user.get(small, "").findValuesAsText("bucket").stream()
                        .filter(bucket -> bucket.matches("[12]\\d{3}"))
                        .toList());
        feed = user.get("/v1/changes");
        old.done("retention", "--log", "40d", "--remember", "7d");
        lostS = user.sendNow("lost", TENANTS);
        JsonNode backup = old.done("backup", file);
        backedUpAt = backup.get("taken_at");
        assertThat(List.of(backup.get("windows").asInt(), backup.get("fetched").asInt()))
                .containsExactly(3, 2);

        Window empty = new Window(4, large.startS() - 3600);
        for (Window window : List.of(small, large, empty, Window.containing(4, firstS))) {
            for (String suffix : List.of("", "?tenant=tenant-7", "?buckets=1000-2999", "/owners")) {
                replies.put(ClusterApi.path(window) + suffix, user.get(window, suffix));
            }
        }
        String usage = HttpUser.usagePath("tenant-7", 4, empty.startS(), large.endS());
        replies.put(usage, user.get(usage));
        replies.put("/v1/changes", feed);
    }

    private void aDamagedFileIsRefused(TestCluster fresh) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        Path damaged = Files.write(folder.resolve("damaged"), Arrays.copyOf(bytes, bytes.length - 1));
        assertThat(fresh.run("restore", damaged).exits(1).stderr()).contains("cut short");
        bytes[bytes.length - 200] ^= 1;
        assertThat(fresh.run("restore", Files.write(damaged, bytes)).exits(1).stderr())
                .contains("checksum");
    }

    private void pastWindowsArePending(TestCluster fresh, HttpUser user) {
        assertThat(user.get(Window.containing(4, firstS), "?wait=1s")
                        .get("status")
                        .asText())
                .isEqualTo("pending");
        assertThat(user.get(Window.containing(4, firstS), "/owners")
                        .get("status")
                        .asText())
                .isEqualTo("unopened");
        assertThat(fresh.run("backup", folder.resolve("early")).exits(1).stderr())
                .contains("awaits a restore");
    }

    private void whatWasNotSavedIsNeverFinal(HttpUser user) {
        assertThat(user.statusOf(ClusterApi.path(Window.containing(2, firstS))))
                .as("expired")
                .isEqualTo(410);
        Window lost = Window.containing(4, lostS);
        assertThat(user.statusOf(ClusterApi.path(lost))).isEqualTo(410);
        user.get(lost, "?incomplete=true&wait=20s");
        String usage = HttpUser.usagePath(
                "tenant-7", 4, Window.containing(4, firstS - 4).startS(), lost.endS());
        assertThat(user.statusOf(usage)).isEqualTo(410);
        assertThat(user.get(usage + "&incomplete=true").get("status").asText()).isEqualTo("incomplete");
        assertThat(user.statusOf(ClusterApi.path(Window.containing(4, rampedS)) + "/audit"))
                .isEqualTo(409);
    }

    private void theOutageIsExportedOnlyOnRequest(TestCluster fresh) throws IOException {
        Instant from = Instant.ofEpochSecond(Window.containing(4, firstS).startS());
        Instant to = Instant.ofEpochSecond(Window.containing(4, lostS).endS());
        assertThat(fresh.run("export", "--from", from, "--to", to).exits(1).stderr())
                .contains("--allow-incomplete");
        for (String shape : List.of("--zone=UTC", "--window=4s")) {
            var done = fresh.run("export", "--from", from, "--to", to, shape, "--allow-incomplete", "--wait=30s")
                    .exits(0);
            assertThat(done.stdout()).contains("tenant-7");
            Window lost = Window.containing(4, lostS);
            boolean divided = shape.equals("--zone=UTC") && backupHasSealed(new Window(2, lost.startS()));
            assertThat(done.stderr())
                    .contains("incomplete window", "the last " + (divided ? new Window(2, lost.endS() - 2) : lost));
        }
    }

    /** It depends on how soon the backup began, so the file is asked. */
    private boolean backupHasSealed(Window window) throws IOException {
        BackupParser parser = new BackupParser();
        parser.feed(Bytes.of(Files.readAllBytes(file)), record -> {});
        return Objects.requireNonNull(parser.start()).history().newest().hadSealed(window, settings(1));
    }

    private void newWindowsFollowInTheFeed(HttpUser user, Instant completeFrom) {
        user.awaitLogTime(completeFrom.plusSeconds(2));
        Window window = Window.containing(2, user.sendNow("new", TENANTS));
        assertThat(user.get(window, "?wait=20s").get("totals")).hasSize(TENANTS);
        // A reader may have followed the old feed far past the backup.
        JsonNode changes = user.get("/v1/changes?after=" + (feed.get("next").asLong() + 1_000_000));
        assertThat(changes.findValuesAsText("start"))
                .contains(Instant.ofEpochSecond(window.startS()).toString());
    }
}
