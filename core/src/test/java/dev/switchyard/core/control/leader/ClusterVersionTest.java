package dev.switchyard.core.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.Grant;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.Tokens;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.protocol.Acks;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Release;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterVersionTest {
    private static final int NEXT = ClusterVersion.NEWEST + 1;
    private static final Command FINALIZE = new Command.FinalizeUpgrade(NEXT);

    private final Rig rig = new Rig();

    private void upgrade(String... nodes) {
        List.of(nodes).forEach(node -> rig.releases.put(node, new Release("9.0.0", ClusterVersion.OLDEST, NEXT)));
        rig.run(1);
    }

    private static Rig foundedBy(List<Integer> newestVersions, String... absent) {
        return new Rig(Charter.PREVIOUS_FORMAT, Rig.members(3, 0), 6, 6, rig -> {
            for (int i = 0; i < 3; i++) {
                rig.releases.put("n" + i, new Release("9.0.0", ClusterVersion.OLDEST, newestVersions.get(i)));
            }
            rig.down.addAll(List.of(absent));
        });
    }

    @Test
    void everyWindowOfANewClusterHasThisReleasesRules() {
        assertThat(rig.state.timeline().routing().epochs())
                .extracting(Epoch::clusterVersion)
                .containsExactly(ClusterVersion.NEWEST);
    }

    @Test
    void anOlderChartersClusterStartsAtTheHighestThatAllFoundersSupport() {
        assertThat(foundedBy(List.of(NEXT + 1, NEXT, NEXT + 1)).status().clusterVersion())
                .isEqualTo(NEXT);
        assertThat(foundedBy(List.of(NEXT, NEXT, ClusterVersion.FIRST)).status().clusterVersion())
                .isEqualTo(ClusterVersion.FIRST);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 400})
    void theLastFounderRaisesItOnlyWhileTheClusterIsNew(int lateS) {
        Rig founded = foundedBy(List.of(NEXT, NEXT, NEXT), "n2");
        founded.run(lateS);
        assertThat(founded.status().clusterVersion()).isEqualTo(ClusterVersion.FIRST);

        founded.down.clear();
        founded.run(3);
        assertThat(founded.status().clusterVersion()).isEqualTo(lateS == 10 ? NEXT : ClusterVersion.FIRST);
    }

    @Test
    void aSumMaySayOtherwiseOnlyOnceNoNodeCanStepBackToAWorkerThatRefusesIt() {
        Rig old = foundedBy(List.of(ClusterVersion.SECOND, ClusterVersion.SECOND, ClusterVersion.SECOND));
        Map<String, String> settings = Map.of("meters", """
                [{"name": "paid", "type": "call", "where": {"tier": "paid"}, "otherwise": "ignore"}]""");

        assertThat(old.refused(new Command.Deploy("v2", null, settings))).contains("upgrade finalize");
        assertThat(old.refused(new Command.Patch("v1", null, settings, null))).contains("upgrade finalize");
        rig.done(new Command.Deploy("v2", null, settings));
    }

    @Test
    void anIngestTokenMayAskForStoredAcksOnlyOnceEveryNodeCanReadThatAndItOutlivesItsLeader() {
        Rig old = foundedBy(List.of(ClusterVersion.SECOND, ClusterVersion.SECOND, ClusterVersion.SECOND));
        String hash = Tokens.hash("edge");
        Command create = new Command.CreateToken("edge", hash, Grant.Role.INGEST, null, Acks.STORED);

        assertThat(old.refused(create)).contains("upgrade finalize");
        old.done(new Command.CreateToken("edge", hash, Grant.Role.INGEST, null, Acks.JUDGED));
        assertThat(old.state.config().tokens()).containsEntry(hash, new Grant("edge", Grant.Role.INGEST, null, null));

        assertThat(rig.execute(new Command.CreateToken("edge", hash, Grant.Role.READ, null, Acks.STORED))
                        .message())
                .contains("only an ingest token");
        rig.done(create);
        rig.failOver();
        assertThat(rig.state.config().tokens())
                .containsEntry(hash, new Grant("edge", Grant.Role.INGEST, null, Acks.STORED));
    }

    @Test
    void itRisesOnlyOnceEveryMemberSupportsIt() {
        upgrade("n0", "n2");
        assertThat(rig.status().nodes())
                .extracting(Status.Node::release)
                .containsExactly("9.0.0", Release.NUMBER, "9.0.0");
        assertThat(rig.status().upgrade()).isEqualTo(new UpgradeProgress(NEXT, List.of("n1"), List.of()));
        assertThat(rig.refused(FINALIZE)).contains("restart n1");
        assertThat(rig.status().clusterVersion()).isEqualTo(ClusterVersion.NEWEST);

        upgrade("n1");
        assertThat(rig.status().clusterVersion()).isEqualTo(ClusterVersion.NEWEST);
        rig.done(FINALIZE);
        assertThat(rig.status().clusterVersion()).isEqualTo(NEXT);
    }

    @Test
    void aMemberThatIsDownHoldsItBackWhateverItLastRan() {
        upgrade("n0", "n1", "n2");
        rig.down.add("n2");
        rig.run(4);
        assertThat(rig.refused(FINALIZE)).contains("start or remove n2");
    }

    @Test
    void finalizingAgainChangesNothingAndNeverLowersIt() {
        upgrade("n0", "n1", "n2");
        rig.done(FINALIZE);
        long epoch = rig.status().epoch();
        rig.down.add("n2");
        rig.run(4);
        rig.done(FINALIZE);
        rig.done(new Command.FinalizeUpgrade(ClusterVersion.FIRST));
        assertThat(rig.status().epoch()).isEqualTo(epoch);
        assertThat(rig.status().clusterVersion()).isEqualTo(NEXT);
    }

    @Test
    void aGuardedRampGoesOnThroughItAndLaterEpochsKeepIt() {
        upgrade("n0", "n1", "n2");
        rig.deployed("v2").done(Command.RampStart.of("v2", List.of(50.0, 100.0), 60, false));
        rig.runUntil(() -> rig.ramp().percent() == 50);
        Epoch before = rig.state.timeline().routing().newest();
        rig.done(FINALIZE);
        assertThat(rig.state.timeline().routing().newest())
                .returns(before.owners(), Epoch::owners)
                .returns(before.guard(), Epoch::guard);

        rig.failOver();
        rig.runUntil(() -> rig.ramp().phase() == Status.Phase.COMPLETE);
        assertThat(rig.state.timeline().routing().clusterVersion()).isEqualTo(NEXT);
        assertThat(rig.state
                        .timeline()
                        .routing()
                        .at(before.effectiveFromS() - 1)
                        .clusterVersion())
                .isEqualTo(ClusterVersion.NEWEST);
    }
}
