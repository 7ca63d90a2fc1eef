package dev.switchyard.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.client.api.Undecodable;
import dev.switchyard.protocol.Json;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class InvalidReportsTest {
    @Test
    void nothingWaitsForASlowNodeAndWhatGathersMeanwhileGoesInFullReports() throws InterruptedException {
        CompletableFuture<Boolean> asked = new CompletableFuture<>();
        CompletableFuture<Boolean> answers = new CompletableFuture<>();
        List<Integer> sizes = new CopyOnWriteArrayList<>();
        List<Undecodable> one = List.of(new Undecodable("not JSON", "x"));

        try (InvalidReports reports = new InvalidReports((events, dropped) -> {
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

    @Test
    void eachOfManyIsReportedWholeOrCountedAsDropped() throws InterruptedException {
        String text = "x".repeat(5000) + "subject";
        CompletableFuture<Boolean> answers = new CompletableFuture<>();
        AtomicLong listed = new AtomicLong();
        AtomicLong dropped = new AtomicLong();

        try (InvalidReports reports = new InvalidReports((events, others) -> {
            answers.join();
            if (Json.encode(events).length() <= Undecodable.MAX_REPORT_BYTES) {
                listed.addAndGet(events.stream()
                        .filter(event -> event.text().equals(text))
                        .count());
                dropped.addAndGet(others);
            }
        })) {
            reports.add(Collections.nCopies(30_000, new Undecodable("not JSON", text)));
            answers.complete(true);
        }

        assertThat(listed.get()).isPositive();
        assertThat(listed.get() + dropped.get()).isEqualTo(30_000);
    }

    @Test
    void noneIsDroppedWhileTheClusterAnswersPromptly() throws InterruptedException {
        AtomicLong listed = new AtomicLong();

        try (InvalidReports reports = new InvalidReports((events, dropped) -> listed.addAndGet(events.size()))) {
            reports.add(Collections.nCopies(1_000_000, new Undecodable("not JSON", "x")));
        }

        assertThat(listed.get()).isEqualTo(1_000_000);
    }
}
