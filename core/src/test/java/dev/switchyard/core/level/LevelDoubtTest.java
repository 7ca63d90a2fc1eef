package dev.switchyard.core.level;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.switchyard.core.backup.Era;
import dev.switchyard.core.revision.Cells;
import dev.switchyard.core.revision.ConfirmedLevels;
import dev.switchyard.core.revision.Flaw;
import dev.switchyard.core.revision.Tenants;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LevelDoubtTest {
    private static final Settings SETTINGS = Settings.of(List.of(60L, 3600L), 900, 300, 2, 3);

    @Test
    void aLossBeginsWithTheFirstWindowThatItsBackupLacked() {
        LevelDoubt doubt = lossInHour20(List.of());

        assertThat(doubt.first(60).startS()).isEqualTo(hour(20).startS() + 300);
        assertThat(doubt.first(3600)).isEqualTo(hour(20));
    }

    @Test
    void onlyAConfirmationFromAfterALossEndsIt() {
        ConfirmedLevels before = new ConfirmedLevels(hour(19).startS(), Cells.NONE);
        ConfirmedLevels after = new ConfirmedLevels(hour(22).startS(), Cells.NONE);

        assertThat(lossInHour20(List.of(before)).isOpen()).isTrue();
        assertThat(lossInHour20(List.of(before, after)).untilS()).isEqualTo(after.fromS());
    }

    @Test
    void aConfirmationCoversOnlyTheFlawsThatWereKnownByThen() {
        Cells known = Cells.of(hour(30), Tenants.ALL);
        Cells later = Cells.of(hour(32), Tenants.ALL);

        assertThat(LevelDoubt.ofFlaw(flaw(known.union(later)), List.of(new ConfirmedLevels(hour(40).startS(), known))))
                .extracting(LevelDoubt::lost, LevelDoubt::isOpen)
                .containsExactly(tuple(known, false), tuple(later, true));
    }

    @Test
    void aFlawThatIsOlderThanEveryLevelPutsNoneInDoubt() {
        Cells later = Cells.of(hour(30), Tenants.named("acme"));

        assertThat(LevelDoubt.ofFlaw(flaw(Cells.of(hour(3), Tenants.ALL).union(later)), List.of()))
                .extracting(doubt -> doubt.since(hour(10).startS(), SETTINGS).lost())
                .containsExactly(later);
    }

    private static LevelDoubt lossInHour20(List<ConfirmedLevels> confirmed) {
        Routing routing = Timeline.founding("v1", false).routing();
        long backedUpS = hour(20).startS() + 1200;
        long nowS = hour(50).startS();
        return LevelDoubt.ofLoss(
                new Era(backedUpS, routing, Map.of("v1", backedUpS), Long.MIN_VALUE),
                new Era(nowS, routing, Map.of("v1", nowS), hour(22).startS()),
                confirmed,
                SETTINGS);
    }

    private static Flaw flaw(Cells cells) {
        return new Flaw(Flaw.Cause.RECOMPUTE, cells, false, null);
    }

    private static Window hour(long number) {
        return new Window(3600, (400_000 + number) * 3600);
    }
}
