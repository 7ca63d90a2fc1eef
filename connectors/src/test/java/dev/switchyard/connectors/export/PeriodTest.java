package dev.switchyard.connectors.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeriodTest {
    private static final Period KOLKATA = Period.named("2027-01", ZoneId.of("Asia/Kolkata"));

    @Test
    void aMonthTakesTheLargestWindowsThatFitAndSmallerOnesAtItsEdges() {
        assertThat(KOLKATA.tiles(List.of(60L, 3600L, 86_400L)))
                .containsExactly(
                        span(60, "2026-12-31T18:30", "2026-12-31T19:00"),
                        span(3600, "2026-12-31T19:00", "2027-01-01T00:00"),
                        span(86_400, "2027-01-01T00:00", "2027-01-31T00:00"),
                        span(3600, "2027-01-31T00:00", "2027-01-31T18:00"),
                        span(60, "2027-01-31T18:00", "2027-01-31T18:30"));
    }

    @Test
    void aMonthInWhichSummerTimeBeginsIsAnHourShort() {
        assertThat(Period.named("2027-03", ZoneId.of("Europe/Berlin")).tiles(List.of(60L, 3600L)))
                .containsExactly(span(3600, "2027-02-28T23:00", "2027-03-31T22:00"));
    }

    @Test
    void aPeriodThatCutsEvenTheSmallestWindowIsRefused() {
        assertThatThrownBy(() -> KOLKATA.tiles(List.of(3600L))).hasMessageContaining("inside a 1h window");
    }

    private static Span span(long sizeS, String from, String to) {
        return new Span(sizeS, Instant.parse(from + ":00Z"), Instant.parse(to + ":00Z"));
    }
}
