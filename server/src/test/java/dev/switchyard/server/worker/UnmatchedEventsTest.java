package dev.switchyard.server.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class UnmatchedEventsTest {
    private long nowMs;
    private final UnmatchedEvents unmatched = new UnmatchedEvents(() -> nowMs);

    @Test
    void aTypeIsShownWithItsNewestEventUntilADayAfterThat() {
        unmatched.note("v1-b1", "egress", "the first");
        nowMs += Duration.ofHours(20).toMillis();
        unmatched.note("v1-b1", "egress", "the second");
        nowMs += Duration.ofHours(20).toMillis();

        assertThat(unmatched.report()).singleElement().asString().contains("'egress'", "v1-b1", "the second");

        nowMs += Duration.ofHours(5).toMillis();
        assertThat(unmatched.report()).isEmpty();
    }
}
