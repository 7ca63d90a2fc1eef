package dev.switchyard.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.ledger.reply.Origin;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.ledger.reply.WindowRows;
import dev.switchyard.core.level.Corrected;
import dev.switchyard.core.level.LevelQuery;
import dev.switchyard.core.revision.InvoiceStanding;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.http.HttpLimits;
import dev.switchyard.server.ledger.WindowRead;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The span is the last minute of an hour and the first of the next, whose levels come from the whole earlier hour. */
class UnsealedLevelsTest {
    private static final Window HOUR = Window.containing(3600, FakeNode.LOG_TIME_S - 7200);
    private static final long EARLY_S = HOUR.endS() + 100;
    private static final long LATE_S = EARLY_S + 1;
    private static final String USAGE = "/v1/tenants/t/usage?from=%s&to=%s"
            .formatted(Instant.ofEpochSecond(HOUR.endS() - 60), Instant.ofEpochSecond(HOUR.endS() + 60));

    @AutoClose
    private final FakeNode node = new FakeNode(HttpLimits.defaults());

    @AutoClose
    private final RawClient client = new RawClient(node.port);

    UnsealedLevelsTest() throws IOException {
        node.answer("invoiceStanding", new InvoiceStanding(1, false, null, List.of(), null, 0L, null));
        node.answer(
                "levels",
                Optional.of(new LevelQuery.Answer(
                        HOUR.startS(), HOUR.startS(), new Corrected(0, 0), false, Map.of(), List.of(), List.of())));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "&window=1m"})
    void aReplyIsAsOfTheOldestWindowThatItsLevelsDependOn(String form) throws IOException {
        answerWith(window -> header(window, window.equals(HOUR) ? EARLY_S : LATE_S));

        assertThat(client.get(USAGE + form).json().path("as_of").asText())
                .isEqualTo(Instant.ofEpochSecond(EARLY_S).toString());
    }

    @Test
    void aReadBeginsAgainIfALateEventCameBetweenTheMinutesAndTheirHour() throws IOException {
        AtomicInteger readsOfHour = new AtomicInteger();
        answerWith(window -> readsOfHour.addAndGet(window.equals(HOUR) ? 1 : 0) == 0
                ? header(window, EARLY_S)
                : header(window, LATE_S, LATE_S));

        assertThat(client.get(USAGE).json().path("as_of").asText())
                .isEqualTo(Instant.ofEpochSecond(LATE_S).toString());
    }

    @Test
    void aSpanIsRefusedWhileOnlyItsMinutesHaveALateEvent() throws IOException {
        answerWith(window -> window.equals(HOUR) ? header(window, EARLY_S) : header(window, LATE_S, LATE_S));

        assertThat(client.get(USAGE).status()).isEqualTo(503);
    }

    private static WindowHeader header(Window window, long asOfS, Long... amendedAtS) {
        return new WindowHeader(window, 1 + amendedAtS.length, false, asOfS, 1, 0, List.of(amendedAtS), Map.of());
    }

    private void answerWith(Function<Window, WindowHeader> headers) {
        node.answers.put(
                "read",
                call -> CompletableFuture.completedFuture(Stream.iterate(
                                (Window) call[0], window -> new Window(window.sizeS(), window.endS()))
                        .limit((int) call[1])
                        .map(window -> new WindowRead(
                                new WindowRows(window, headers.apply(window), false, Origin.OWN, List.of()),
                                Epoch.first("v1")))
                        .toList()));
    }
}
