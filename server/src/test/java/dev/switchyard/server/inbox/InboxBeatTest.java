package dev.switchyard.server.inbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.server.partition.EntryBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class InboxBeatTest {
    @Test
    void aBusyMachineWritesHalfAsOftenUntilItIsClearlyCalm() {
        ArrayDeque<Double> loads = new ArrayDeque<>(List.of(0.65, 0.75, 0.65, 0.55));
        InboxBeat beat = new InboxBeat(new EntryBudget(40, 10, 125), loads::remove);
        List<Long> lingersMs = new ArrayList<>();

        while (!loads.isEmpty()) {
            beat.look();
            lingersMs.add(beat.lingerMs());
        }

        assertThat(lingersMs).containsExactly(25L, 50L, 50L, 25L);
    }

    @Test
    void manyCoresDoNotBringTheBeatOfJudgedAcks() {
        assertThat(new InboxBeat(new EntryBudget(400, 10, 125), () -> 0).lingerMs())
                .isEqualTo(20);
    }
}
