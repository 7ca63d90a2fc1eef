package dev.switchyard.connectors.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class SelectionTest {
    @Test
    void aTimeThatCouldMeanMonthsIsRefused() {
        for (String text : List.of("1m=1m", "1m=7d,1h=13m", "1h= 84m")) {
            assertThatThrownBy(() -> Selection.typed(text)).hasMessageContaining("could mean months");
        }
    }

    @Test
    void secondsThatAreStoredAsMinutesAreReadBack() {
        Selection chosen = Selection.typed("10s=5m,1m=360s,1h");

        assertThat(chosen).hasToString("10s=5m,1m=6m,1h");
        assertThat(Selection.stored(chosen.toString())).isEqualTo(chosen);
    }
}
