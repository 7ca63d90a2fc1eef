package dev.switchyard.server.api.events;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.client.BatchResult;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.metrics.NodeMetrics;
import dev.switchyard.transport.ByteBudget;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class VerdictWriterTest {
    private final VerdictWriter.Texts texts = new VerdictWriter.Texts(Settings.of(List.of(60L), 900, 300, 2, 1));

    /** A time of 0 stands for a duplicate. */
    private record Judged(List<Integer> timesS) implements BatchResult {
        @Override
        public int size() {
            return timesS.size();
        }

        @Override
        public Verdict verdict(int event) {
            return timesS.get(event) == 0 ? Verdict.DUPLICATE : Verdict.ACCEPTED;
        }

        @Override
        public long loggedAtS(int event) {
            return timesS.get(event);
        }

        @Override
        public boolean wasInDoubt(int event) {
            return false;
        }

        @Override
        public @Nullable String problem(int event) {
            return null;
        }

        @Override
        public boolean overloaded() {
            return false;
        }
    }

    @Test
    void eachEventGetsItsOwnResultHoweverManyAreAlike() {
        Random random = new Random(1);
        NodeMetrics metrics = new NodeMetrics();
        for (int count = 0; count < 300; count++) {
            SortedMap<Integer, String> problems = new TreeMap<>();
            List<Integer> timesS = new ArrayList<>();
            List<String> expected = new ArrayList<>();
            for (int event = 0; event < count; event++) {
                int timeS = Math.min(3, random.nextInt(-1, 1 + count % 150));
                if (timeS < 0) {
                    problems.put(event, "problem " + event);
                } else {
                    timesS.add(timeS);
                }
                expected.add(
                        timeS < 0
                                ? "refused invalid problem " + event
                                : timeS == 0 ? "duplicate" : "accepted " + Instant.ofEpochSecond(timeS));
            }

            Response reply = new VerdictWriter(texts, count, problems, metrics, new ByteBudget(1 << 20))
                    .write(timesS.isEmpty() ? null : new Judged(timesS));

            assertThat(Json.decode(reply.body(), JsonNode.class).get("results"))
                    .map(result -> result.valueStream().map(JsonNode::asText).collect(Collectors.joining(" ")))
                    .isEqualTo(expected);
        }
    }
}
