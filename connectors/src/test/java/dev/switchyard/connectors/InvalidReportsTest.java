package dev.switchyard.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.client.api.Undecodable;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class InvalidReportsTest {
    @Test
    void nothingWaitsForASlowNodeAndWhatGathersMeanwhileGoesInFullReports() {
        CompletableFuture<Boolean> asked = new CompletableFuture<>();
        CompletableFuture<Boolean> answers = new CompletableFuture<>();
        List<Integer> sizes = new CopyOnWriteArrayList<>();
        List<Undecodable> one = List.of(new Undecodable("not JSON", "x"));

        try (InvalidReports reports = new InvalidReports(events -> {
            asked.complete(true);
            answers.join();
            sizes.add(events.size());
        })) {
            reports.add(one);
            asked.join();
            for (int shipment = 0; shipment < 300; shipment++) {
                reports.add(one);
            }
            answers.complete(true);
        }

        assertThat(sizes).containsExactly(1, 250, 50);
    }
}
