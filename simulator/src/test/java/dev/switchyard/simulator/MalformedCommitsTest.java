package dev.switchyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.ledger.LedgerEntry;
import dev.switchyard.core.ledger.LedgerState;
import dev.switchyard.core.ledger.table.RowSpace;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.spill.HeapFiles;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Window;
import dev.switchyard.simulator.node.MemorySealedStore;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Releases before 0.3 logged commits unread. */
class MalformedCommitsTest {
    @Test
    void oneInTheLogIsPassedOverAndItsRepeatCountsOnce() {
        Script script = new Script(1);
        script.accept(5, 7);
        script.until(63);
        script.accept(5, 3);
        script.until(66);
        List<String> alarms = new ArrayList<>();
        RowSpace space = new RowSpace(new HeapFiles(), Runnable::run);
        LedgerState replica = new LedgerState(
                script.simulation.settings, GroupId.LEDGER, false, new MemorySealedStore(), space, alarms::add);

        var log = script.simulation.cluster.ledgerLog(GroupId.LEDGER);
        for (long index = 0; index <= log.lastIndex(); index++) {
            LedgerEntry entry = LedgerEntry.decode(log.get(index));
            List<Commit> cut = entry.commits().stream()
                    .filter(commit -> !commit.blocks().isEmpty())
                    .map(MalformedCommitsTest::cutShort)
                    .toList();
            replica.apply(new LedgerEntry(0, entry.advance(), cut, List.of(), List.of(), List.of(), null).encode());
            replica.apply(log.get(index));
        }

        Window minute = Script.FIRST_MINUTE;
        assertThat(alarms).hasSize(2).allMatch(alarm -> alarm.endsWith("its rows are malformed"));
        assertThat(replica.reads()
                        .window(minute, null)
                        .view(replica.reads().owners(minute).orElseThrow())
                        .totals())
                .extracting(total -> total.count() + " " + total.sum())
                .containsExactly("2 10");
    }

    private static Commit cutShort(Commit whole) {
        Commit.Block block = whole.blocks().get(0);
        Bytes rows = new Bytes(
                block.rows().array(), block.rows().offset(), block.rows().length() - 1);
        return new Commit(
                whole.lane(),
                whole.partition(),
                whole.fromS(),
                whole.toS(),
                whole.build(),
                whole.attempt() + 1,
                0,
                true,
                List.of(new Commit.Block(block.windowStartS(), rows)));
    }
}
