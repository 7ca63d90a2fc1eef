package dev.switchyard.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OverdraftTest {
    private final Overdraft overdraft = new Overdraft();

    @Test
    void theLogsOfANodeShareItUntilOneHasRoomAgainOrLeaves() {
        assertThat(overdraft.tryTake(0, 60, 100, log -> true)).isTrue();
        assertThat(overdraft.tryTake(1, 60, 100, log -> true)).isFalse();

        overdraft.settle(0);
        assertThat(overdraft.tryTake(1, 60, 100, log -> true)).isTrue();

        assertThat(overdraft.tryTake(0, 60, 100, log -> true)).isFalse();
        assertThat(overdraft.tryTake(0, 60, 100, log -> log == 0)).isTrue();
    }
}
