package dev.switchyard.system.connect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.system.TestCluster;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The connectors of releases 0.1 to 0.3 know no levels, so a cluster that has some should refuse one of their calls. */
@Tag("long")
class OldConnectorsTest {
    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.of(3, Copy.SETTINGS);

    private static Instant start;

    @BeforeAll
    static void defineALevel() {
        CLUSTER.done("patch", "v1", "--set", Copy.METERS);
        start = Instant.ofEpochSecond(Events.window(CLUSTER.status().logTime()).startS());
        Events.awaitCurrent(CLUSTER, start);
    }

    @Test
    void anOldSinkIsRefused() {
        assertOnlyOldOnesAreRefused("/v1/changes?after=0&limit=500&wait=0ms");
    }

    @Test
    void anOldExportByWindowIsRefused() {
        assertOnlyOldOnesAreRefused(window() + "?wait=0ms");
        assertOnlyOldOnesAreRefused(window() + "?wait=0ms&tenant=acme");
    }

    @Test
    void aJavaProgramThatFollowsTheManualIsServed() {
        assertThat(Stream.of(window(), window() + "?wait=5s", "/v1/changes?after=0&limit=500&wait=1s", "/v1/status"))
                .allMatch(call -> withTheJdksAgent(call).statusCode() == 200);
    }

    private static String window() {
        return ClusterApi.path(Events.window(start));
    }

    private static void assertOnlyOldOnesAreRefused(String call) {
        HttpResponse<String> reply = withTheJdksAgent(call);
        assertThat(reply.statusCode()).isEqualTo(400);
        assertThat(reply.body()).contains("upgrade");
        assertThat(CLUSTER.api().getBytes(call)).isNotEmpty();
    }

    private static HttpResponse<String> withTheJdksAgent(String call) {
        HttpRequest request = HttpRequest.newBuilder(
                        CLUSTER.endpoints().urls().get(0).resolve(call))
                .version(HttpClient.Version.HTTP_1_1)
                .header("Authorization", "Bearer " + CLUSTER.endpoints().token())
                .build();
        return HttpClient.newHttpClient()
                .sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .join();
    }
}
