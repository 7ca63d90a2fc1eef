package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("long")
class CutOffTokenTest {
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @Test
    @ExpectedToFail(value = "a node trusts its copy of the tokens, however old", withExceptions = AssertionError.class)
    void aNodeThatIsCutOffStopsHonouringARevokedToken() throws Exception {
        int status = SetUp.resultOf(() -> {
            try (TestCluster cluster = TestCluster.small().start()) {
                String token = cluster.done("token", "create", "leaver", "--role", "operate")
                        .get("token")
                        .asText();
                TestCluster.await("the node knows the token", () -> scrapeFirstNode(cluster, token) == 200);
                List<String> nodes = cluster.local().names();
                cluster.local().kill(nodes.get(0));
                TestCluster.await(
                        "it is revoked",
                        () -> cluster.run("token", "revoke", "leaver").exitCode() == 0);
                cluster.local().killAll();

                cluster.local().start(nodes.get(0));

                TestCluster.await(
                        "the node is up, and knows that it is out of touch",
                        () -> scrapeFirstNode(cluster, "unknown") == 503);
                return scrapeFirstNode(cluster, token);
            }
        });
        assertThat(status).isIn(401, 503);
    }

    /** The reply's status, or 0 for none. */
    private static int scrapeFirstNode(TestCluster cluster, String token) {
        HttpRequest request = HttpRequest.newBuilder(
                        cluster.endpoints().urls().get(0).resolve("/metrics"))
                .header("Authorization", "Bearer " + token)
                .build();
        return HTTP.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                .thenApply(HttpResponse::statusCode)
                .exceptionally(down -> 0)
                .join();
    }
}
