package dev.switchyard.load.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.switchyard.load.generate.Batch;
import dev.switchyard.protocol.Verdict;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class ResultReaderTest {
    @Test
    void eachEventGetsItsOwnResultHoweverManySpellingsThereAre() throws IOException {
        long[] loggedAtS = new SplittableRandom(1).longs(500, 0, 20).toArray();

        Batch batch = read(
                loggedAtS.length,
                Arrays.stream(loggedAtS)
                        .mapToObj(s -> s == 0
                                ? "{\"status\":\"refused\",\"reason\":\"too_late\",\"detail\":\"}é\"}"
                                : "{\"status\":\"accepted\",\"logged_at\":\"" + Instant.ofEpochSecond(s) + "\"}")
                        .collect(Collectors.joining(", ")));

        assertThat(batch.loggedAtS).isEqualTo(loggedAtS);
        for (int event = 0; event < batch.size; event++) {
            assertThat(batch.verdict(event)).isEqualTo(loggedAtS[event] == 0 ? Verdict.TOO_LATE : Verdict.ACCEPTED);
        }
    }

    @Test
    void tooFewResultsAreAnError() {
        assertThatIOException().isThrownBy(() -> read(2, "{\"status\":\"duplicate\"}"));
    }

    private static Batch read(int events, String results) throws IOException {
        Batch batch = new Batch(events);
        batch.size = events;
        for (int event = 0; event < events; event++) {
            batch.answer(event, Verdict.UNKNOWN, 0);
        }
        new ResultReader().read(Unpooled.copiedBuffer("{\"accepted\":1,\"results\":[" + results + "]}", UTF_8), batch);
        return batch;
    }
}
