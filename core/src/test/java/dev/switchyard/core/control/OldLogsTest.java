package dev.switchyard.core.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Json;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Replays logs that the simulators of earlier releases wrote, each with the state that its own release reached. If this
 * fails, a changed rule has changed what an old entry did. {@code scripts/record-control-logs} made them.
 */
class OldLogsTest {
    @ParameterizedTest
    @ValueSource(strings = {"0.1", "0.2", "0.3", "0.4"})
    void aLogOfRequestsGivesTheStateThatItGave(String release) throws IOException {
        ControlState state = null;
        int logs = 0;
        for (String line : lines(release)) {
            String[] parts = line.split(" ", 2);
            Bytes json = Bytes.utf8(parts[1]);
            switch (parts[0]) {
                case "charter" -> state = ControlState.founding(Json.decodeExactly(json, Charter.class));
                case "state" -> {
                    Decoder snapshot = new Decoder(state.snapshot());
                    snapshot.getByte();
                    assertThat(differences("", Json.decode(json, JsonNode.class), snapshot.getJson(JsonNode.class)))
                            .as("log %d", ++logs)
                            .isEmpty();
                }
                default -> {
                    Encoder entry =
                            new Encoder().putByte(Integer.parseInt(parts[0])).putBytes(json);
                    state.replay(ControlEntry.read(new Decoder(entry.bytes())));
                }
            }
        }
        assertThat(logs).isPositive();
    }

    /** Today's state may have more fields. Sentences may be worded otherwise, so they are left out. */
    private static List<String> differences(String path, JsonNode then, JsonNode now) {
        List<String> found = new ArrayList<>();
        if (then.isObject() && now.isObject()) {
            then.properties().stream()
                    .filter(field -> !List.of("message", "detail").contains(field.getKey()))
                    .forEach(field -> found.addAll(
                            differences(path + "/" + field.getKey(), field.getValue(), now.path(field.getKey()))));
        } else if (then.isArray() && then.size() == now.size()) {
            for (int i = 0; i < then.size(); i++) {
                found.addAll(differences(path + "/" + i, then.get(i), now.path(i)));
            }
        } else if (!then.equals(now)) {
            found.add(path + " was " + then + ", and is " + now);
        }
        return found;
    }

    private static List<String> lines(String release) throws IOException {
        try (InputStream in = new GZIPInputStream(
                OldLogsTest.class.getResourceAsStream("/control-logs/release-" + release + ".gz"))) {
            return new String(in.readAllBytes(), UTF_8).lines().toList();
        }
    }
}
