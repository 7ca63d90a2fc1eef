package dev.switchyard.core.restore;

import static dev.switchyard.core.restore.ModelGroups.CHARTER;
import static dev.switchyard.core.restore.ModelGroups.LOG;
import static dev.switchyard.core.restore.ModelGroups.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.Messages;
import dev.switchyard.core.block.EventBlock;
import dev.switchyard.core.control.Config;
import dev.switchyard.core.control.ControlState;
import dev.switchyard.core.control.cluster.Births;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.ledger.Cursors;
import dev.switchyard.core.ledger.LedgerEntry;
import dev.switchyard.core.ledger.ResumptionEntry;
import dev.switchyard.core.ledger.ShardReportReply;
import dev.switchyard.core.partition.Backfill;
import dev.switchyard.core.partition.PartitionEntry;
import dev.switchyard.core.timeline.Advance;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.LevelMeters;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.core.worker.Build;
import dev.switchyard.job.LevelSource;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RevivalTest {
    private static final Charter FOUNDED =
            ModelGroups.charter("heir", 77, Settings.of(List.of(60L), 900, 300, 2, 1), 5);
    private static final GroupId SHARD = GroupId.ledgerShard(0);
    private static final Lane LANE = Lane.owner("v1");

    private final ModelGroups cluster = new ModelGroups();
    private final Revival revival = new Revival(
            cluster.cut().toBuilder()
                    .setRootStanding(Messages.wrap(Json.encode(new ShardReportReply(
                            List.of(new ShardReportReply.LaneStanding(LANE, 99, 95)),
                            List.of(),
                            List.of(new Window(2, 40)),
                            List.of(),
                            1,
                            0))))
                    .build(),
            FOUNDED,
            200);

    @Test
    void theArchiveHasNoSecretButTheKeyOfTheFingerprints() {
        assertThat(cluster.store.objects.values())
                .extracting(bytes -> new String(bytes, StandardCharsets.ISO_8859_1))
                .noneMatch(text -> text.contains(CHARTER.peerSecret()) || text.contains(CHARTER.operatorTokenHash()));
    }

    @Test
    void theNewNodesKeepTheirOwnNameAndSecretsAndTakeTheOldKeyAndSettings() {
        assertThat(revival.charter()).isEqualTo(ModelGroups.charter("heir", CHARTER.fingerprintKeyHigh(), SETTINGS, 5));
    }

    @Test
    void controlKeepsItsEpochsAndForgetsTheLostMachinesTheirTokensAndTheirArchive() {
        ControlState state = ControlState.founding(CHARTER);
        state.timeline = state.timeline.withTick(100).withSplit(SETTINGS);
        state.roster = state.roster
                .withBirths(new Births(state.timeline.routing().newest().logs(), Map.of()))
                .withMoves(Map.of(LOG, List.of("lost1", "lost2", "lost9")), Map.of());
        Timeline before = state.timeline;

        state.replay(revival.controlEntry(state, Config.founding(FOUNDED).tokens()));

        assertThat(state.timeline).isEqualTo(before);
        assertThat(state.roster.members()).isEqualTo(FOUNDED.founders());
        assertThat(state.roster.placement())
                .hasSize(8)
                .allSatisfy((group, nodes) ->
                        assertThat(state.roster.members(nodes)).hasSize(3));
        assertThat(state.roster.moves()).isEmpty();
        assertThat(state.roster.births()).isNull();
        assertThat(state.config.tokens()).containsOnlyKeys("heir-token");
        assertThat(state.config.retention().archive()).isEqualTo("/heir");
    }

    @Test
    void thousandsOfBuildsWithDifferentLevelsAreRestored() {
        ControlState state = ControlState.founding(CHARTER);
        List<Epoch> epochs = new ArrayList<>(state.timeline.routing().epochs());
        Map<String, BucketSet> owners = epochs.get(0).owners();
        for (int build = 1; build <= 4000; build++) {
            List<LevelSource> own = List.of(new LevelSource("level-" + build, "vm", "id, value"));
            LevelMeters levels = new LevelMeters("v1", Build.id("v1", build), build, own);
            epochs.add(new Epoch(build + 1L, build, owners, Map.of(), null, null, null, null, false, levels, null));
        }
        state.timeline = new Timeline(state.timeline.withTick(5000).runs(), new Routing(epochs));

        ControlState loaded = ControlState.restore(SETTINGS, state.snapshot());
        loaded.replay(revival.controlEntry(loaded, Map.of()));

        assertThat(ControlState.restore(SETTINGS, loaded.snapshot())
                        .timeline
                        .routing()
                        .levels())
                .hasSize(4000);
    }

    @Test
    void aLogForgetsWhatTheLedgerHadToldIt() {
        assertThat(revival.loaded(LOG, batch(90, 0)).copy())
                .isEqualTo(batch(0, 0).copy());
        assertThat(revival.loaded(LOG, batch(0, 12)).copy())
                .isEqualTo(batch(0, 0).copy());
    }

    private static Bytes batch(long trimS, long recordedThrough) {
        Advance tick = new Advance(99, 1, List.of(), new long[] {100});
        Backfill news = new Backfill(recordedThrough, Long.MAX_VALUE, EventBlock.EMPTY);
        return new PartitionEntry.Batch(3, 4, 100, trimS, tick, List.of(), EventBlock.EMPTY, news).encode();
    }

    @Test
    void aShardNeitherSealsNorDeletesWhatTheRootInTheCutHasNot() {
        assertThat(loaded(95, 40))
                .extracting(
                        entry -> entry.root().size(), entry -> entry.expire().size())
                .containsExactly(1, 1);
        assertThat(loaded(96, 40))
                .extracting(
                        entry -> entry.root().size(), entry -> entry.expire().size())
                .containsExactly(0, 1);
        assertThat(loaded(95, 42))
                .extracting(
                        entry -> entry.root().size(), entry -> entry.expire().size())
                .containsExactly(1, 0);
    }

    private LedgerEntry loaded(long followedS, long firstKeptS) {
        LedgerEntry entry = new LedgerEntry(
                1,
                null,
                List.of(),
                List.of(),
                List.of(new Cursors.Cursor(LANE, followedS)),
                List.of(new Window(2, firstKeptS)),
                null);
        return LedgerEntry.decode(revival.loaded(SHARD, entry.encode()));
    }

    @Test
    void aClockThatIsBehindTheCutDatesNoRestore() {
        Revival early = new Revival(cluster.cut(), FOUNDED, 10);

        assertThat(ResumptionEntry.decode(early.ledgerEntry()).getRestoredAtS()).isEqualTo(101);
    }
}
