package dev.switchyard.simulator;

import static dev.switchyard.simulator.LevelsRig.LEVEL;
import static dev.switchyard.simulator.LevelsRig.usage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Window;
import dev.switchyard.simulator.node.ApiCall;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class LevelsInDoubtTest {
    private final LevelsRig rig = new LevelsRig(2);
    private final Window beforeLoss;
    private final Window afterLoss;

    LevelsInDoubtTest() {
        rig.send(rig.nowS(), 3);
        beforeLoss = rig.sealed(rig.nextLarge());
        rig.loseAndRestore();
        afterLoss = rig.sealed(rig.nextLarge());
    }

    @Test
    void noReadCallsAWindowAfterALossFitForAnInvoice() {
        ApiCall levels = ApiCall.to("/v1/windows/{size}/{start}/levels")
                .with("size", "20s")
                .with("start", Instant.ofEpochSecond(afterLoss.startS()))
                .with("tenant", "acme");
        ApiCall standing = ApiCall.to("/v1/invoice-standing").between(afterLoss.startS(), afterLoss.endS());

        assertInDoubt(usage(afterLoss));
        assertInDoubt(usage(afterLoss).with("window", "2s"));
        assertInDoubt(levels);
        assertThat(rig.call(standing).json().required("flaws")).hasSize(1);
        assertThat(rig.call(usage(afterLoss).with("incomplete", true)))
                .asString()
                .contains("\"status\":\"incomplete\",\"sealed\":false", "levels_in_doubt");
        assertThat(rig.billed(usage(beforeLoss), LEVEL)).isEqualTo(60);
    }

    @Test
    void aConfirmationFreesLaterWindowsThroughAMoveAndUntilTheNextLoss() {
        rig.send(rig.nowS(), 1);
        assertThat(confirm(rig.nowS())).matches(ApiCall.Reply::isOk);
        Window later = rig.sealed(rig.nextLarge());
        assertThat(rig.billed(usage(later), LEVEL)).isEqualTo(20);
        assertThat(rig.call(usage(afterLoss))).asString().startsWith("410").contains("confirmed from");

        rig.moveAsPlanned();
        assertThat(rig.billed(usage(rig.sealed(rig.nextLarge())), LEVEL)).isEqualTo(20);

        rig.loseAndRestoreWithEveryLogHeard();
        assertInDoubt(usage(rig.sealed(rig.nextLarge())));
        assertThat(rig.billed(usage(later), LEVEL)).isEqualTo(20);
    }

    @Test
    void aConfirmationMustBeOfATimeBetweenTheLossAndNow() {
        assertThat(confirm(beforeLoss.endS())).asString().startsWith("409").contains("too early");
        assertThat(confirm(rig.nowS() + 60)).asString().startsWith("409").contains("past");

        assertInDoubt(usage(afterLoss));
    }

    @Test
    void aConfirmationIsRefusedATimeThatWouldEndOnlyAPartOfADoubt() {
        long beforeSecondLossS = rig.nowS();
        rig.loseAndRestore();

        assertThat(confirm(beforeSecondLossS + 1)).asString().startsWith("409").contains("too early");
    }

    private ApiCall.Reply confirm(long fromS) {
        return rig.call(ApiCall.to("/v1/confirm-levels").with("from", Instant.ofEpochSecond(fromS)));
    }

    private void assertInDoubt(ApiCall read) {
        assertThat(rig.call(read))
                .asString()
                .startsWith("410")
                .contains("a cluster was lost", "backfilled or restated since then", "confirm-levels");
    }
}
