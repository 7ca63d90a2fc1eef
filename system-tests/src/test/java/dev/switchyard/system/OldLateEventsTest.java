package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.protocol.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Late events are billed exactly once, after both the identities and the log of their time have gone. */
@Tag("long")
class OldLateEventsTest {
    private static final Settings SETTINGS = new Settings(List.of(2L), 2, 1, 1, 1, 1, 1);
    private static final String BACKFILL = "/v1/events?backfill=true";
    private static final int TENANTS = 20;

    @Test
    void aListedEventStaysBillableUnlessACopyHasCounted() throws IOException {
        // The log is whole until the end of this test, so the list's checks cannot fall behind on a crowded machine.
        try (TestCluster cluster = TestCluster.of(3, SETTINGS, new Retention(600, Map.of(), 4), false)
                .start()) {
            HttpUser user = new HttpUser(cluster.api());
            Instant late = cluster.status().logTime().minusSeconds(60);
            TestCluster.await("refusals", () -> isRefused(user, "/v1/events", HttpUser.events("kept", TENANTS, late)));
            TestCluster.await(
                    "refusals", () -> isRefused(user, "/v1/events", HttpUser.events("resent", TENANTS, late)));
            Instant resent = Instant.ofEpochSecond(user.sendNow("resent", TENANTS));
            awaitForgotten(cluster, resent);
            TestCluster.await(
                    "the resent ones leave the list",
                    () -> !cluster.done("late").findValuesAsText("id").contains("resent"));
            cluster.local().killAll();
            cluster.local().up();

            assertThat(cluster.done("late").findValuesAsText("may_have_counted"))
                    .hasSize(TENANTS)
                    .containsOnly("false");
            TestCluster.await(
                    "late bill leaves none", () -> cluster.run("late", "bill").exitCode() == 0);
            assertThat(user.send(BACKFILL, HttpUser.events("kept", TENANTS, late)))
                    .containsOnly("duplicate");
            assertThat(user.send(BACKFILL, HttpUser.events("resent", TENANTS, late)))
                    .containsOnly("duplicate");
            assertEachTenantHasOneAdjustment(user);
        }
    }

    @Test
    void anOlderBackfillIsJudgedByTheArchive(@TempDir Path archive) throws IOException {
        Retention retention = new Retention(1, Map.of(), 4).withArchive(archive.toString(), null);
        try (TestCluster cluster = TestCluster.of(3, SETTINGS, retention, false).start()) {
            HttpUser user = new HttpUser(cluster.api());
            Instant then = Instant.ofEpochSecond(user.sendNow("counted", TENANTS));
            awaitForgotten(cluster, then);
            TestCluster.await(
                    "the archive has them",
                    () -> Objects.requireNonNullElse(cluster.status().archivedThrough(), then)
                            .isAfter(then.plusSeconds(15)));

            assertThat(user.send(BACKFILL, HttpUser.events("counted", TENANTS, then)))
                    .containsOnly("duplicate");
            user.backfillNew(HttpUser.events("missed", TENANTS, then));
            assertThat(user.send(BACKFILL, HttpUser.events("missed", TENANTS, then)))
                    .containsOnly("duplicate");
            assertEachTenantHasOneAdjustment(user);

            Files.delete(archive.resolve("logs/0/000/000/000"));
            TestCluster.await(
                    "a backfill is refused for the gap in the archive",
                    () -> isRefused(
                            user, BACKFILL, HttpUser.events(UUID.randomUUID().toString(), 1, then)));
        }
    }

    private static boolean isRefused(HttpUser user, String path, List<?> events) {
        try {
            user.api().post(path, events, JsonNode.class);
            return false;
        } catch (ApiException e) {
            return e.status() == 422;
        }
    }

    private static void awaitForgotten(TestCluster cluster, Instant time) {
        TestCluster.await(
                "identities of that time are forgotten",
                () -> Objects.requireNonNullElse(cluster.status().certainSince(), Instant.EPOCH)
                        .isAfter(time));
    }

    private static void assertEachTenantHasOneAdjustment(HttpUser user) {
        TestCluster.await(
                "the adjustments show",
                () -> user.get("/v1/adjustments").get("adjustments").size() >= TENANTS);
        assertThat(user.get("/v1/adjustments").findValuesAsText("count"))
                .hasSize(TENANTS)
                .containsOnly("1");
    }
}
