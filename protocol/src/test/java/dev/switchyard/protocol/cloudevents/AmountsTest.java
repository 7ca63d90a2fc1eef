package dev.switchyard.protocol.cloudevents;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Json;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Wherever a sender puts an amount, it is billed, refused by name, or plainly absent. */
class AmountsTest {
    private static final String TIME = "2027-01-04T10:05:59Z";
    private static final String HEAD =
            "{\"id\":\"i\",\"source\":\"s\",\"subject\":\"t\",\"type\":\"m\",\"time\":\"" + TIME + "\",";
    private static final String INNER = HEAD + "\"specversion\":\"1.0\",\"data\":{\"value\":7}}";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            7                                  | 7
            -0.25                              | -0.25
            1e3                                | 1000
            "7"                                | 7
            {"Value":7}                        | 7
            {"k":1,"VALUE":"7.5"}              | 7.5
            "{\\"value\\":5}"                  | 5
            "{\\"Value\\":5}"                  | 5
            "\\"{\\\\\\"value\\\\\\":5}\\""    | 5
            {"value":7,"specversion":"1.0","data":1} | 7
            {"value":null}                     | absent
            {"Value":null}                     | absent
            null                               | absent
            {"tokens":100}                     | absent
            {"id":1,"source":2,"type":3}       | absent
            "7 apples"                         | absent
            [7]                                | absent
            true                               | absent
            1e400                              | more than 38 digits
            {"Value":true}                     | data.Value must be a number
            {"value":7,"Value":8}              | differs only in case
            INNER                              | holds another CloudEvent
            [INNER]                            | holds another CloudEvent
            {"id":1,"source":2,"type":3,"data":{"value":7}} | holds another CloudEvent
            """)
    void bothModesReadTheSameAmount(String spelled, String expected) {
        String data = spelled.replace("INNER", INNER);
        DecodedEvents structured = structured("\"data\":" + data);

        assertReads(structured, expected);
        assertThat(binary("application/json", data).run().copy())
                .isEqualTo(structured.run().copy());
        for (String type : new String[] {"application/json", "text/plain", null}) {
            assertReads(binary(type, data), expected);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"Data\":{\"value\":7}", "\"DATA\":7", "\"Data_Base64\":\"Nwo=\""})
    void aKeyThatDiffersFromDataOnlyInCaseIsTheData(String member) {
        assertReads(structured(member), "7");
        assertReads(structured(member + ",\"data\":{}"), "'data'");
    }

    @Test
    void anEventInsideAnothersStringIsRefused() {
        assertReads(structured("\"data\":" + new String(Json.encode(INNER).copy(), UTF_8)), "holds another CloudEvent");
    }

    @ParameterizedTest
    @ValueSource(strings = {"%d", "{\"Value\":%d}"})
    void aLongRunOfOneShapeKeepsEachAmountAndItsSpelling(String shape) {
        List<String> data = IntStream.range(0, 500).mapToObj(shape::formatted).toList();
        String body = data.stream().map(each -> HEAD + "\"data\":" + each + "}").collect(joining("\n"));
        EventReader event =
                new EventReader(CloudEvents.decodeLines(Bytes.utf8(body), 500).run());

        for (int i = 0; i < data.size(); i++) {
            assertThat(event.next()).isTrue();
            assertThat(event.value().toBigDecimal()).isEqualTo(BigDecimal.valueOf(i));
            assertThat(new String(event.rest().copy(), UTF_8)).isEqualTo("{\"data\":" + data.get(i) + "}");
        }
    }

    @Test
    void anInvalidEventKeepsItsTextAndWhatCanBeReadOfIt() {
        String bad = "{\"subject\":\"t\",\"time\":5,\"id\":\"\\ud800\",\"type\":\"m\",\"data\":{";
        InvalidEvent invalid = CloudEvents.decodeLines(Bytes.utf8(INNER + "\n" + bad + "\n" + INNER), 3)
                .invalid()
                .get(0);

        assertThat(new String(invalid.text().copy(), UTF_8)).isEqualTo(bad);
        assertThat(invalid.attributes()).isEqualTo(Map.of("subject", "t", "type", "m"));
    }

    private static void assertReads(DecodedEvents decoded, String expected) {
        EventReader event = new EventReader(decoded.run());
        if (!expected.matches("absent|[-.\\d]+")) {
            assertThat(decoded.problems().get(0)).containsIgnoringCase(expected);
            return;
        }
        assertThat(event.next()).as("%s", decoded.problems()).isTrue();
        assertThat(
                        event.value().isAbsent()
                                ? "absent"
                                : event.value().toBigDecimal().toPlainString())
                .isEqualTo(expected);
        assertThat(new RestCheck().problem(event)).isNull();
    }

    private static DecodedEvents structured(String members) {
        return CloudEvents.decodeOne(Bytes.utf8(HEAD + members + "}"));
    }

    private static DecodedEvents binary(@Nullable String contentType, String body) {
        List<Map.Entry<String, byte[]>> attributes =
                Map.of("id", "i", "source", "s", "subject", "t", "type", "m", "time", TIME).entrySet().stream()
                        .map(header ->
                                Map.entry(header.getKey(), header.getValue().getBytes(UTF_8)))
                        .toList();
        return CloudEvents.decodeBinary(attributes, contentType, Bytes.utf8(body));
    }
}
