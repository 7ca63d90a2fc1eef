package dev.switchyard.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.client.BatchResult;
import dev.switchyard.client.ClientBuilder;
import dev.switchyard.client.EventBatch;
import dev.switchyard.client.SwitchyardClient;
import dev.switchyard.client.UsageEvent;
import dev.switchyard.protocol.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Counts whom a real node and a real client call, when they have events for every log of a thousand nodes. */
@Timeout(120)
class ThousandPeersTest {
    private static final int NODES = 1000;
    private static final int ROOT = 32;
    /** A stall of some seconds makes a sender try another column. */
    private static final int SLACK = 2;

    private static final List<UsageEvent> EVENTS = IntStream.range(0, 10_000)
            .mapToObj(id -> UsageEvent.of("tenant-" + id, "calls", "edge", "id-" + id, MockNodes.NOW, id))
            .toList();

    private MockPeers peers;

    @BeforeEach
    void start() throws IOException {
        peers = new MockPeers(NODES);
    }

    @AfterEach
    void stop() {
        peers.close();
    }

    @Test
    void aJavaClientThatIsGivenEveryUrlCallsTheSquareRootOfThem() throws InterruptedException {
        ClientBuilder builder = SwitchyardClient.builder().token("any");
        peers.urls().forEach(builder::url);
        try (SwitchyardClient client = builder.connect()) {
            EventBatch batch = new EventBatch();
            EVENTS.forEach(batch::add);
            assertAcceptedThroughOneColumn(client.send(batch).join());
        }
    }

    @Test
    void soDoesAGatewayFromItsStart(@TempDir Path folder) throws IOException {
        Gateway gateway = peers.startNode(folder).gateway();
        assertAcceptedThroughOneColumn(gateway.submit(IngestFixture.run(EVENTS, MockNodes.NOW), EVENTS.size())
                .join());
    }

    @Test
    void soDoesAGatewayThatBackfills(@TempDir Path folder) throws IOException {
        Gateway gateway = peers.startNode(folder).gateway();
        assertAcceptedThroughOneColumn(gateway.backfill(IngestFixture.run(EVENTS, MockNodes.NOW), EVENTS.size())
                .join());
    }

    private void assertAcceptedThroughOneColumn(BatchResult result) {
        assertThat(IntStream.range(0, EVENTS.size()).mapToObj(result::verdict)).containsOnly(Verdict.ACCEPTED);
        assertThat(peers.logsReached).hasSizeGreaterThan(990);
        assertThat(peers.callsWithEvents).hasValueBetween(ROOT, SLACK * ROOT);
        // Three replicas are watched for each relay, and a few nodes are asked where they are.
        assertThat(peers.called).hasSizeLessThanOrEqualTo(SLACK * 4 * ROOT);
    }
}
