package dev.switchyard.conversion.control;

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
import org.junit.jupiter.api.Test;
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
        List<OldLog> logs = logsOf(release);
        assertThat(logs).isNotEmpty().allSatisfy(log -> {
            Bytes snapshot = log.replayedFrom(0).inTodaysTypes().snapshot();
            assertThat(differences("", log.reached(), jsonOf(snapshot))).isEmpty();
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.1", "0.2", "0.3", "0.4"})
    void replicasConvertToTheSameBytesWhereverTheirSnapshotsLie(String release) throws IOException {
        for (OldLog log : logsOf(release)) {
            byte[] fromTheStart = log.replayedFrom(0).convert().snapshot().copy();
            for (int cut = log.entries().size(); cut > 0; cut -= 23) {
                assertThat(log.replayedFrom(cut).convert().snapshot().copy()).isEqualTo(fromTheStart);
            }
        }
    }

    @Test
    void theCopyGivesJustTheStatesThatRelease04Gave() throws IOException {
        for (OldLog log : logsOf("0.4")) {
            assertThat(jsonOf(log.snapshotAfter(log.entries().size()))).isEqualTo(log.reached());
        }
    }

    private static JsonNode jsonOf(Bytes snapshot) {
        Decoder in = new Decoder(snapshot);
        in.getByte();
        return in.getJson(JsonNode.class);
    }

    private record OldLog(Charter charter, List<Bytes> entries, JsonNode reached) {
        Bytes snapshotAfter(int cut) {
            ControlState then = ControlState.founding(charter);
            entries.subList(0, cut).forEach(entry -> then.apply(Change.read(new Decoder(entry))));
            return then.snapshot();
        }

        /** As a replica does whose snapshot holds that many entries. */
        OlderControl replayedFrom(int cut) {
            OlderControl older = OlderControl.from(charter, cut == 0 ? null : snapshotAfter(cut));
            entries.subList(cut, entries.size()).forEach(entry -> older.replay(entry, (chunk, bytes) -> {}));
            return older;
        }
    }

    private static List<OldLog> logsOf(String release) throws IOException {
        List<OldLog> logs = new ArrayList<>();
        Charter charter = null;
        List<Bytes> entries = new ArrayList<>();
        for (String line : lines(release)) {
            String[] parts = line.split(" ", 2);
            Bytes json = Bytes.utf8(parts[1]);
            switch (parts[0]) {
                case "charter" -> {
                    charter = Json.decodeExactly(json, Charter.class);
                    entries.clear();
                }
                case "state" -> logs.add(new OldLog(charter, List.copyOf(entries), Json.decode(json, JsonNode.class)));
                default ->
                    entries.add(new Encoder()
                            .putByte(Integer.parseInt(parts[0]))
                            .putBytes(json)
                            .bytes());
            }
        }
        return logs;
    }

    /** Today's state may have more fields, and has lost one. Sentences may be worded otherwise, so they are left out. */
    private static List<String> differences(String path, JsonNode then, JsonNode now) {
        List<String> found = new ArrayList<>();
        if (then.isObject() && now.isObject()) {
            then.properties().stream()
                    .filter(field -> !List.of("message", "detail", "upgraded").contains(field.getKey()))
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
