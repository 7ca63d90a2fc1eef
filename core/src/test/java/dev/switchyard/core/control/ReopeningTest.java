package dev.switchyard.core.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Settings;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReopeningTest {
    private static final Settings SETTINGS = Settings.of(List.of(10L, 60L), 30, 30, 2, 1);

    private final ControlState state = ControlState.founding(new Charter(
            Charter.FORMAT,
            "c",
            "s",
            1,
            2,
            "token",
            SETTINGS,
            Retention.defaults(SETTINGS),
            false,
            Stream.of("a", "b", "c")
                    .map(name -> new Member(name, name, 7400, null))
                    .toList()));

    @Test
    void aClusterStaysClosedUntilEachOfItsLastBackupsIsGivenUp() {
        decide(new Command.Close());
        decide(new Command.LastBackups("/one"));
        decide(new Command.LastBackups("/two"));

        assertThatThrownBy(() -> decide(new Command.Reopen())).hasMessageContaining("/one");
        assertThatThrownBy(() -> decide(new Command.Reopen(List.of("/one")))).hasMessageContaining("/two");
        decide(new Command.Reopen(List.of("/one", "/two")));

        assertThat(state.timeline.routing().closed()).isFalse();
        assertThat(state.config.lastBackups()).isEmpty();
        assertThatThrownBy(() -> decide(new Command.LastBackups("/one"))).hasMessageContaining("not closed");
    }

    @Test
    void onlyTheRestoreOpensAClusterThatHasBegunOne() {
        state.timeline = Timeline.founding("v1", true, ClusterVersion.SECOND);
        new RestoreRules(state, "operator").decide(new Command.SkipPast());

        assertThatThrownBy(() -> decide(new Command.Reopen())).hasMessageContaining("a restore has begun");
        decide(new Command.OpenRestored());
        assertThat(state.timeline.routing().closed()).isFalse();
    }

    private void decide(Command command) {
        new ClusterRules(state, "operator").decide(command, null);
    }
}
