package dev.switchyard.system;

import static dev.switchyard.system.StoringUser.json;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Window;
import java.io.File;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Senders that ask for stored acks, in a cluster so "large" that deliveries go through relays. */
@Tag("long")
class StoredAcksTest {
    private static final int TENANTS = 30;

    @RegisterExtension
    static final TestCluster CLUSTER =
            TestCluster.small().withJavaOptions("-Dswitchyard.inboxIdleMs=8000", "-Dswitchyard.mostDirectNodes=1");

    private final HttpUser user = new HttpUser(CLUSTER.api());

    private record Stored(List<Map<String, Object>> events, Instant time, HttpResponse<String> reply) {}

    @Test
    void aStoredEventCountsOnceThoughItsNodeDiesAndThenItsCopiesGo() {
        Stored stored = store("first");
        assertThat(stored.reply.headers().firstValue("Preference-Applied")).contains("respond-async");
        Instant loggedBy =
                Instant.parse(json(stored.reply).findValue("logged_by").asText());
        assertThat(loggedBy).isBeforeOrEqualTo(CLUSTER.status().logTime().plusSeconds(2));
        post(stored.events);
        String node = CLUSTER.local().names().get(0);

        CLUSTER.local().kill(node);

        Window window = Window.containing(2, stored.time.getEpochSecond());
        assertThat(user.awaitSealed(window).findValuesAsText("count"))
                .hasSize(TENANTS)
                .containsOnly("1");
        CLUSTER.local().start(node);
        TestCluster.await(
                "no node has an inbox", () -> CLUSTER.local().names().stream().noneMatch(StoredAcksTest::hasInbox));
    }

    @Test
    void whatAnInboxCannotPromiseGetsItsUsualVerdictBesideTheStoredOnes() {
        AtomicReference<HttpResponse<String>> last = new AtomicReference<>();
        TestCluster.await("an event is stored", () -> {
            Instant now = CLUSTER.status().logTime();
            last.set(post(List.of(
                    HttpUser.event("other", "calls", now.minusSeconds(3600), Map.of()),
                    Map.of("id", "no more"),
                    HttpUser.event("other", "calls", now, Map.of()))));
            return last.get().body().contains("stored\"");
        });

        assertThat(last.get().statusCode()).isEqualTo(422);
        assertThat(json(last.get()).findValuesAsText("status")).containsExactly("refused", "refused", "stored");
        assertThat(json(last.get()).findValuesAsText("reason")).containsExactly("too_late", "invalid");
    }

    /** Each try has a window of its own, so that the last one's holds nothing else. */
    private Stored store(String id) {
        AtomicReference<Stored> last = new AtomicReference<>();
        TestCluster.await("a request is stored", () -> {
            long nextS =
                    CLUSTER.settings().nextBoundaryS(CLUSTER.status().logTime().getEpochSecond());
            Instant time = Instant.ofEpochSecond(nextS + 2);
            user.awaitLogTime(time);
            List<Map<String, Object>> events = HttpUser.events(id + nextS, TENANTS, time);
            last.set(new Stored(events, time, post(events)));
            return last.get().reply.statusCode() == 202;
        });
        return last.get();
    }

    private static boolean hasInbox(String node) {
        File logs = CLUSTER.local().data(node).resolve("logs").toFile();
        return Stream.ofNullable(logs.list()).flatMap(Stream::of).anyMatch(name -> name.startsWith("inbox-"));
    }

    private static HttpResponse<String> post(List<?> events) {
        return new StoringUser(CLUSTER).post(CLUSTER.local().names().get(0), events);
    }
}
