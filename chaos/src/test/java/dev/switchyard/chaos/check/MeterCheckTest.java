package dev.switchyard.chaos.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.switchyard.chaos.history.Entry;
import dev.switchyard.chaos.history.Gauge;
import dev.switchyard.chaos.history.History;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Verdict;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Doctors the last usage reply with gauges in the record of a real run. */
class MeterCheckTest {
    private static List<Entry> real = List.of();

    @BeforeAll
    static void readRecord() throws IOException {
        real = History.read(Path.of("src/test/resources/meters.jsonl.gz"));
    }

    @Test
    void theRealRecordKeepsEveryPromise() {
        Report report = Checker.check(real);
        assertThat(report.examples()).isEmpty();
        assertThat(report.checked().meterRows()).isGreaterThan(1000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"max", "min", "latest", "distinct"})
    void aWrongValueInAWindowIsCaught(String aggregate) {
        assertCaught(reply -> addOne(row(firstWindow(reply), aggregate), "value"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"max", "min", "latest", "distinct"})
    void aWrongValueOverASpanIsCaught(String aggregate) {
        assertCaught(reply -> addOne(row(reply.path("totals"), aggregate), "value"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"count", "sum", "without_value"})
    void aPeaksOtherFiguresAreCheckedToo(String field) {
        assertCaught(reply -> addOne(row(firstWindow(reply), "max"), field));
    }

    @Test
    void aRowUnderAnotherDimensionIsCaught() {
        assertCaught(
                reply -> row(firstWindow(reply), "max").putObject("dimensions").put("region", "mars"));
    }

    @Test
    void aRowThatIsListedTwiceIsCaught() {
        assertCaught(reply -> firstWindow(reply).add(row(firstWindow(reply), "min")));
    }

    @Test
    void aMissingRowIsCaught() {
        assertCaught(reply ->
                firstWindow(reply).removeIf(row -> row.path("meter").asText().equals("gauge-latest")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"max", "min", "latest", "distinct"})
    void aWrongAdjustedValueIsCaught(String aggregate) {
        assertCaught(reply -> addOne(row(reply.path("adjusted_totals"), aggregate), "value"));
    }

    @Test
    void aBackfilledGaugeThatIsNotInTheAdjustedTotalsIsCaught() {
        Entry.Start start = (Entry.Start) real.get(0);
        Entry.Event gauge = new Entry.Event(
                new Entry.Identity(start.tenants().get(0), Gauge.TYPE, "backfill", "1"),
                Instant.ofEpochMilli(start.atUs() / 1000),
                BigDecimal.ONE);
        List<Entry> record = new ArrayList<>(real);
        record.add(new Entry.Backfill(
                new Entry.Span(start.atUs(), start.atUs()),
                List.of(new Entry.Attempt(gauge, Verdict.ADJUSTED, 0, false))));

        assertThat(Checker.check(record).broken()).containsOnlyKeys(Promise.METERS);
    }

    private static void assertCaught(Consumer<JsonNode> lie) {
        List<Entry> record = new ArrayList<>(real);
        int at = record.size() - 1;
        while (!(record.get(at) instanceof Entry.UsageRead usage
                && usage.reply().sealed()
                && String.valueOf(usage.reply().totals()).contains("gauge-"))) {
            at--;
        }
        JsonNode json = Json.MAPPER.valueToTree(record.get(at));
        lie.accept(json.path("reply"));
        record.set(at, Json.MAPPER.convertValue(json, Entry.class));
        assertThat(Checker.check(record).broken()).containsKey(Promise.METERS);
    }

    private static ArrayNode firstWindow(JsonNode reply) {
        return (ArrayNode) reply.path("windows")
                .valueStream()
                .map(window -> window.path("totals"))
                .filter(rows -> rows.toString().contains("gauge-"))
                .findFirst()
                .orElseThrow();
    }

    private static ObjectNode row(JsonNode rows, String aggregate) {
        return (ObjectNode) rows.valueStream()
                .filter(row -> row.path("meter").asText().equals("gauge-" + aggregate))
                .findFirst()
                .orElseThrow();
    }

    private static void addOne(ObjectNode row, String field) {
        row.put(field, new BigDecimal(row.path(field).asText("0")).add(BigDecimal.ONE));
    }
}
