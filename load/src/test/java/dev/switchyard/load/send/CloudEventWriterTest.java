package dev.switchyard.load.send;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.load.generate.Batch;
import dev.switchyard.load.generate.Generator;
import dev.switchyard.load.generate.Population;
import dev.switchyard.load.generate.Shape;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CloudEventWriterTest {
    private static final Instant TIME = Instant.parse("2027-01-04T10:05:00.007Z");

    @ParameterizedTest
    @CsvSource({"REGULAR, 240, 275", "REGULAR_HELD_OUT, 240, 275", "VARYING, 400, 550"})
    void realisticEventsHaveManySourcesBothKindsOfIdAndTheirOwnAmounts(
            Shape.Fields fields, int leastBytes, int mostBytes) {
        Shape shape = new Shape().decimals(3).fields(fields).sources(4000);
        Population population = new Population(shape);
        Batch batch = new Generator(shape, population, Settings.of(List.of(60L), 900, 300, 2, 1), 0)
                .at(TIME.toEpochMilli(), 1000);

        Bytes json = new CloudEventWriter(new NameTable.OfLoad(population)).write(batch);

        JsonNode events = Json.decode(json, JsonNode.class);
        assertThat(json.length() / 1000).isBetween(leastBytes, mostBytes);
        assertThat(Set.copyOf(events.findValuesAsText("source"))).hasSizeGreaterThan(800);
        assertThat(events.findValuesAsText("id"))
                .doesNotHaveDuplicates()
                .anyMatch(id -> id.startsWith("evt_"))
                .anyMatch(id -> id.length() == 36);
        for (int i = 0; i < batch.size; i++) {
            assertThat(new BigDecimal(events.get(i).at("/data/value").asText()))
                    .isEqualByComparingTo(BigDecimal.valueOf(batch.units[i], 3));
        }
    }

    @Test
    void varyingEventsDifferInOrderSizeAndSpellingButNameTheirTenants() {
        Shape shape = new Shape().fields(Shape.Fields.VARYING).sources(4000);
        Population population = new Population(shape);
        Batch batch = new Generator(shape, population, Settings.of(List.of(60L), 900, 300, 2, 1), 0)
                .at(TIME.toEpochMilli(), 2000);

        Bytes json = new CloudEventWriter(new NameTable.OfLoad(population)).write(batch);

        JsonNode events = Json.decode(json, JsonNode.class);
        assertThat(new String(json.copy(), StandardCharsets.UTF_8)).contains("-müller", "-m\\u00fcller", "🙂");
        assertThat(events.findValues("value")).anyMatch(JsonNode::isTextual).anyMatch(JsonNode::isNumber);
        assertThat(events.findValuesAsText("note")).anyMatch(note -> note.length() > 2000);
        Set<List<String>> orders = new HashSet<>();
        for (int i = 0; i < batch.size; i++) {
            orders.add(
                    events.get(i).properties().stream().map(Map.Entry::getKey).toList());
            assertThat(events.get(i).get("subject").asText()).isEqualTo(population.tenant(batch.series[i]));
        }
        assertThat(orders).hasSizeGreaterThan(200);
    }

    @Test
    void eventsWithoutAVerdictReadBackAsTheyWereMade() {
        Shape shape = new Shape().decimals(3);
        Population population = new Population(shape);
        Batch batch = new Generator(shape, population, Settings.of(List.of(60L), 900, 300, 2, 1), 0)
                .at(TIME.toEpochMilli(), 1001);
        batch.answer(0, Verdict.ACCEPTED, 0);

        Bytes json = new CloudEventWriter(new NameTable.OfLoad(population)).write(batch);

        JsonNode events = Json.decode(json, JsonNode.class);
        assertThat(events).hasSize(1000);
        assertThat(json.length() / 1000).isBetween(235, 250);
        for (int i = 1; i < batch.size; i++) {
            JsonNode event = events.get(i - 1);
            assertThat(event.get("id").asText()).isEqualTo(new UUID(batch.idHigh[i], batch.idLow[i]).toString());
            assertThat(population.series(
                            event.get("subject").asText(), event.get("type").asText()))
                    .isEqualTo(batch.series[i]);
            assertThat(event.get("time").asText()).isEqualTo(TIME.toString());
            assertThat(event.at("/data/value").decimalValue())
                    .isEqualByComparingTo(BigDecimal.valueOf(batch.units[i], 3));
        }
    }
}
