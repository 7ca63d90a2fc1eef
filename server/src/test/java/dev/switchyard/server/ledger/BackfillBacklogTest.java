package dev.switchyard.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Widths;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class BackfillBacklogTest {
    @Test
    void aTenantsLogsAreAllThatItsEventsHaveGoneToBeforeAndAfterSplitsAndWidenings() {
        Settings settings =
                Settings.of(List.of(60L), 900, 300, 2, 3).withPartitions(192).withSpread(4, 6);
        for (int tenant = 0; tenant < 50; tenant++) {
            int bucket = Partitioner.bucket("t" + tenant);
            Set<Integer> used = new HashSet<>();
            for (int logs = 3; logs <= 48; logs *= 2) {
                int width = 1 << (tenant % 3);
                Partitioner now =
                        settings.partitioner().withLogs(logs).with(Widths.NONE.with(Map.of(bucket, width), 1, 1));
                for (int id = 0; id < 400; id++) {
                    byte[] text = Bytes.utf8("id-" + id).copy();
                    used.add(now.log(bucket, text, 0, text.length));
                }
                assertThat(BackfillBacklog.logsOf(bucket, settings, logs, width))
                        .containsExactlyInAnyOrderElementsOf(used);
            }
        }
    }
}
