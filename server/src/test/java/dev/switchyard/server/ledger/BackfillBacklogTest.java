package dev.switchyard.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Partitioner;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class BackfillBacklogTest {
    @Test
    void aTenantsLogsAreAllThatItsEventsHaveGoneToBeforeAndAfterSplits() {
        Partitioner founded = new Partitioner(192, 3, 4, 6);
        for (int tenant = 0; tenant < 50; tenant++) {
            Set<Integer> used = new HashSet<>();
            for (int logs = 3; logs <= 48; logs *= 2) {
                for (int id = 0; id < 100; id++) {
                    byte[] text = Bytes.utf8("id-" + id).copy();
                    used.add(founded.withLogs(logs)
                            .log(
                                    Partitioner.bucket("t" + tenant),
                                    founded.withLogs(logs).shift(text, 0, text.length)));
                }
                assertThat(BackfillBacklog.logsOf(Partitioner.bucket("t" + tenant), founded, logs))
                        .containsExactlyInAnyOrderElementsOf(used);
            }
        }
    }
}
