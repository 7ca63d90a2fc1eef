package dev.switchyard.routing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.client.BatchResult;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.PieceTable;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.protocol.cloudevents.CloudEvents;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PackedRoutingTest {
    private static final int EVENTS = 200;
    private static final Partitioner FOUNDED = new Partitioner(200, 1, 1);
    private static final Partitioner GROWN = FOUNDED.withLogs(4);

    private final Map<String, String> judged = new ConcurrentHashMap<>();
    private final ScheduledExecutorService loop = Executors.newSingleThreadScheduledExecutor();
    private final EventRouter router = new EventRouter(
            FOUNDED,
            group -> "a:1",
            (address, runs) -> runs.stream()
                    .map(run -> CompletableFuture.completedFuture(judge(run)))
                    .toList(),
            RoutingPolicy.forGateway(Duration.ofHours(1), 1 << 30),
            loop);

    @AfterEach
    void stop() {
        router.close();
        loop.shutdownNow();
    }

    @Test
    void eachRunDefinesItsOwnPiecesThroughASplitAndAChangeOfTable() {
        List<PieceTable> tables = List.of(new PieceTable(1), new PieceTable(2));
        Map<String, String> sent = new HashMap<>();
        List<CompletableFuture<BatchResult>> results = new ArrayList<>();
        synchronized (router) { // So that they gather for one round.
            for (int request = 0; request < 7; request++) {
                PieceTable table = request % 3 == 0 ? null : tables.get(request / 3);
                Bytes run = CloudEvents.decodeJson(body(request, sent), EVENTS, new Encoder(), table)
                        .run();
                results.add(router.submit(run, EVENTS, Map.of(), table));
            }
        }
        results.forEach(CompletableFuture::join);

        assertThat(judged).isEqualTo(sent);
    }

    private static Bytes body(int request, Map<String, String> restsById) {
        StringBuilder body = new StringBuilder();
        for (int event = 0; event < EVENTS; event++) {
            String id = request + "-" + event;
            String data = "\"data\":{\"k%d\":\"w%d\",\"n\":%d}}".formatted(request, event, event);
            body.append("{'id':'%s','source':'s','subject':'t%d','type':'m','time':'2027-01-04T10:05Z',"
                            .formatted(id, event)
                            .replace('\'', '"'))
                    .append(data);
            restsById.put(id, "{" + data);
        }
        return Bytes.utf8(body.toString());
    }

    private Verdicts judge(Run run) {
        Map<String, String> rests = new HashMap<>();
        for (EventReader event = new EventReader(run.events()); event.next(); ) {
            if (GROWN.log(event) != run.partition()) {
                return Verdicts.split(GROWN.logs());
            }
            rests.put(event.id(), new String(event.rest().copy(), UTF_8));
        }
        judged.putAll(rests);
        byte[] codes = new byte[rests.size()];
        Arrays.fill(codes, Verdict.ACCEPTED.code());
        return new Verdicts(Verdicts.Outcome.JUDGED, 1, codes, Map.of());
    }
}
