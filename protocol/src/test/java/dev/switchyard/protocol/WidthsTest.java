package dev.switchyard.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class WidthsTest {
    private static final Partitioner FOUNDED = new Partitioner(48, 48, 4);
    private static final Widths FIRST = Widths.NONE.with(Map.of(7, 2), 3, 100);
    private static final Widths SECOND = FIRST.with(Map.of(7, 4, 9, 2), 3, 200);

    @Test
    void aWideBucketKeepsItsLogsAndItsLedgerShard() {
        assertThat(FOUNDED.with(SECOND).logsOf(7))
                .hasSize(16)
                .containsAll(FOUNDED.with(FIRST).logsOf(7))
                .containsAll(FOUNDED.logsOf(7))
                .allMatch(log -> log % 3 == 7 % 3);
        assertThat(FOUNDED.with(SECOND).logsOf(8)).isEqualTo(FOUNDED.logsOf(8));
    }

    @Test
    void aSenderTakesALeadersWidthsUnlessThatLeaderMayLag() {
        assertThat(Verdicts.split(FOUNDED.with(SECOND), 200).widths(FIRST)).isEqualTo(SECOND);
        assertThat(Verdicts.split(FOUNDED.with(FIRST), 200).widths(SECOND)).isEqualTo(SECOND);
        assertThat(Verdicts.split(FOUNDED, 201).widths(SECOND))
                .as("founded again")
                .isEqualTo(Widths.NONE);
    }
}
