package dev.switchyard.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

class LastingFailuresTest {
    private long nowMs;
    private final LastingFailures failures = new LastingFailures(() -> nowMs);

    @Test
    void aFailureShowsOnceItHasLastedWithItsLatestCauseAndUntilItEnds() {
        failures.failed("read", "busy");
        nowMs += 29_000;
        failures.failed("read", "busy");
        failures.failed("write", "busy");
        assertThat(failures.report()).isEmpty();

        nowMs += 1_000;
        failures.note("read", new CompletionException(new IOException("EIO")));
        failures.failed("write", "busy");
        assertThat(failures.report()).containsExactly("cannot read: java.io.IOException: EIO");

        failures.note("read", null);
        failures.failed("read", "busy");
        assertThat(failures.report()).isEmpty();
    }
}
