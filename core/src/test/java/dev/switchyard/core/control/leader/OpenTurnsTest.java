package dev.switchyard.core.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.ControlState;
import dev.switchyard.core.control.JobVersion;
import dev.switchyard.core.control.Jobs;
import dev.switchyard.core.control.Past;
import dev.switchyard.core.control.Turn;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.core.worker.Build;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OpenTurnsTest {
    private static final Lane V1 = Lane.owner("v1");
    private static final long PATCHED_S = Rig.START_S - 20;
    private static final Command.Patch PLAIN = new Command.Patch("v1", null, Map.of("scale", "9"), null);

    private final Rig rig = restored();

    @Test
    void aPlainPatchIsRefusedUntilTheReplacedBuildHasComputedItsEvents() {
        assertThat(rig.refused(PLAIN)).contains("replaced builds", "--recompute");

        rig.frozenAtS.put(V1, PATCHED_S);
        rig.run(1);
        rig.done(PLAIN);
    }

    @Test
    void aRecomputeFreesATurnThatIsStuck() {
        rig.done(new Command.Patch("v1", null, PLAIN.settings(), null, true));
    }

    private static Rig restored() {
        Rig rig =
                new Rig(Rig.members(3, 0), 1, 1, fresh -> fresh.state = ControlState.founding(standby(fresh.charter)));
        rig.frozenAtS.put(V1, PATCHED_S - 1);
        Build former = new Build("v1-b0", null, Map.of());
        Build present = new Build("v1-b1", null, Map.of("scale", "7"));
        long epoch = rig.state.timeline().routing().newestNumber() + 1;
        rig.done(new Command.Relive(
                new Past(
                        "backup",
                        List.of(new Timeline.Run(Rig.START_S - 600, Rig.START_S - 10)),
                        Past.ALL,
                        List.of(new Turn(V1, former.id(), List.of(PATCHED_S), present.id()))),
                new Jobs(
                        1,
                        List.of(new JobVersion("v1", present, JobVersion.Stage.DEPLOYED, null)),
                        null,
                        Map.of(),
                        Map.of(Turn.keptId(former.id()), former)),
                List.of(new Epoch(epoch, 0, Epoch.first("v1").owners(), Map.of(), null, null, null))));
        rig.run(1);
        return rig;
    }

    private static Charter standby(Charter like) {
        return new Charter(
                like.format(),
                like.clusterId(),
                like.peerSecret(),
                1,
                2,
                like.operatorTokenHash(),
                like.settings(),
                like.retention(),
                false,
                like.founders(),
                true,
                like.firstJob());
    }
}
