package dev.switchyard.choice;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AckTimingTest {
    @Test
    void aHeaderIsReadBackBesideWhatAProxyHasAdded() {
        AckTiming sent = new AckTiming()
                .add(Phase.QUEUE, 1_300)
                .add(Phase.COMMIT, 20_000)
                .add(Phase.SLOWEST, 9_000)
                .waitedFor(7, "n3")
                .busy(62);

        AckTiming heard = AckTiming.parse("cdn;dur=4, read;dur=soon,log;desc=\"x\", " + sent.header() + ",,miss");

        assertThat(heard).usingRecursiveComparison().isEqualTo(sent);
        assertThat(heard.totalUs()).isEqualTo(21_300);
        assertThat(heard.elsewhereUs()).isEqualTo(20_000);
    }
}
