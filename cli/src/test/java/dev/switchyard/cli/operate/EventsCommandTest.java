package dev.switchyard.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringWriter;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EventsCommandTest {
    @ParameterizedTest
    @CsvSource({"http, the-event", "bytes, the-event", "other, No event matches"})
    void aMeterIsFoundByTheNameOnItsInvoice(String meter, String shown, @TempDir Path dir) throws IOException {
        StringWriter said = new StringWriter();

        int exitCode = CannedNode.runByUri(
                EventsCommandTest::reply,
                dir,
                said,
                List.of(
                        "events",
                        "--tenant=acme",
                        "--from=2027-01-04T10:00:00Z",
                        "--to=2027-01-04T11:00:00Z",
                        "--meter",
                        meter));

        assertThat(said.toString()).containsOnlyOnce(shown);
        assertThat(exitCode).isZero();
    }

    private static Object reply(URI call) {
        return call.getQuery().contains("meter=bytes")
                ? Map.of("other_types", List.of("http"), "events", List.of())
                : Map.of(
                        "events",
                        call.getQuery().contains("meter=http") ? List.of(Map.of("id", "the-event")) : List.of());
    }
}
