package dev.switchyard.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.load.Figures;
import dev.switchyard.load.LoadReport;
import dev.switchyard.load.verify.EventCounts;
import dev.switchyard.protocol.Json;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BenchResultTest {
    @Test
    void jsonHasTheDocumentedNames() {
        Figures.Latency latency = new Figures.Latency(5, 1, 2, 2.5, 3);
        Figures figures = new Figures(2, 4_000_000, 2_000_000, latency, null, 9, latency, null, null);
        BenchResult.Phase phase = BenchResult.Phase.of(figures, new ResourceMeter.Cpu(3, 1, 7, 0));
        LoadReport check = new LoadReport(true, 0, List.of(), new EventCounts(1, 0, 0, 0, 0, 0), Map.of(), 1, 1, 0, 0);

        JsonNode json = Json.MAPPER.valueToTree(BenchResult.of(
                phase,
                phase,
                null,
                phase,
                0,
                figures,
                new ResourceMeter.Memory(1, 1, 1, 1),
                check,
                Map.of(),
                List.of()));

        assertThat(Stream.of("events_per_s", "cpu_s_per_million", "ack_p99_ms", "final_p99_ms", "final_max_ms", "exact")
                        .map(name -> json.path(name).asText()))
                .containsExactly("2000000", "1.0", "2.0", "2.0", "3.0", "true");
    }
}
