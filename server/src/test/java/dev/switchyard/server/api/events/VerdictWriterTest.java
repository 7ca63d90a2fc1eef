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
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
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

    @Test
    void aGzippedReplyInflatesToThePlainOneAndIsFarShorter() throws IOException {
        Random random = new Random(1);
        for (int count : List.of(50, 63, 64, 65, 128, 1000, 30_000)) {
            for (int duplicatesPercent : List.of(0, 1, 30)) {
                // The largest has more text without a row than one stored block takes.
                List<Integer> timesS = IntStream.range(0, count)
                        .mapToObj(event -> event >= 8 && (random.nextInt(100) < duplicatesPercent || event > 20_000)
                                ? 0
                                : 1 + event / 700)
                        .toList();
                byte[] plain = reply(timesS, "identity").body().copy();

                Response gzipped = reply(timesS, "gzip, deflate");

                assertThat(gzipped.headers()).containsEntry("Content-Encoding", "gzip");
                assertThat(new GZIPInputStream(
                                        new ByteArrayInputStream(gzipped.body().copy()))
                                .readAllBytes())
                        .isEqualTo(plain);
                if (count == 1000 && duplicatesPercent <= 1) {
                    assertThat(gzipped.body().length()).isLessThan(plain.length / 15);
                }
            }
        }
    }

    @Test
    void onlyASenderThatAcceptsGzipGetsIt() {
        List<Integer> timesS = Collections.nCopies(100, 1);

        assertThat(List.of("gzip", "GZIP", "br, gzip", "deflate,gzip;q=0.5,br", "gzip ; q=1.0", "gzip;q=0.001"))
                .allMatch(codings -> !reply(timesS, codings).headers().isEmpty());
        assertThat(List.of("", "identity", "br", "gzip;q=0", "gzip;q=0.000, br", "x-gzipped", "nogzip"))
                .allMatch(codings -> reply(timesS, codings).headers().isEmpty());
    }

    private Response reply(List<Integer> timesS, String acceptEncoding) {
        return new VerdictWriter(texts, timesS.size(), new TreeMap<>(), new NodeMetrics(), new ByteBudget(1 << 20))
                .answering(new DefaultHttpHeaders().set("Accept-Encoding", acceptEncoding))
                .write(new Judged(timesS));
    }
}
