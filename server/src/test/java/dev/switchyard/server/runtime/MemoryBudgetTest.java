package dev.switchyard.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.server.runtime.MemoryBudget.Use;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
    private final AtomicLong nowMs = new AtomicLong();
    private final MemoryBudget budget = new MemoryBudget(1000L << 20, nowMs::get);

    @Test
    void theAccountsLeaveHalfOfTheHeapFree() {
        assertThat(budget.accounts().stream()
                        .mapToLong(MemoryAccount::limitBytes)
                        .sum())
                .isLessThanOrEqualTo(500L << 20);
    }

    @Test
    void aFullAccountTakesNothingFromAnother() {
        MemoryAccount replies = budget.account(Use.REPLIES);
        assertThat(replies.bytes().tryTake(replies.limitBytes())).isTrue();
        assertThat(replies.bytes().tryTake(1)).isFalse();

        MemoryAccount requests = budget.account(Use.REQUESTS);
        requests.watch(() -> 5);
        assertThat(requests.bytes().tryTake(2)).isTrue();
        assertThat(requests.usedBytes()).isEqualTo(7);
    }

    @Test
    void aLimitShowsForAMinute() {
        budget.account(Use.PARKED_EVENTS).reachedLimit("Tenant a waits.");
        assertThat(budget.limitsReached()).containsExactly("parked events (100 MiB in all). Tenant a waits.");
        nowMs.set(60_000);
        assertThat(budget.limitsReached()).isEmpty();
    }
}
