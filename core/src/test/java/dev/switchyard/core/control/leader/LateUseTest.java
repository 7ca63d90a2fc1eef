package dev.switchyard.core.control.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.Config;
import dev.switchyard.core.control.ControlEntry;
import dev.switchyard.core.control.TrailEntry;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.job.internal.JobCall;
import dev.switchyard.protocol.Json;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class LateUseTest {
    private final Rig rig = new Rig();

    @Test
    void anErrorThatOnlyQuotesThoseWordsIsNoLateUse() {
        String error = "NumberFormatException: For input string: " + JobCall.LATE_USE;
        var stuck = List.of(new WorkerReport.Stuck(0, "t", "m", "s", "e7", Instant.EPOCH, error));
        rig.worker = (node, ok) -> new WorkerReport(ok.lane(), ok.build(), true, null, 0, stuck, 0);

        rig.run(5);

        assertThat(rig.state.config().lateUses()).isEmpty();
    }

    @Test
    void whatOneNodeSawOutlastsItAndNamesTheWindowsAlsoAfterAPatch() {
        rig.run(100);
        rig.deployed("v2").run(100);
        Build bad = rig.state.config().builds().get("v2");
        rig.lateUses.put("n1", Map.of(bad.id(), JobCall.LATE_USE));
        rig.run(5);
        rig.lateUses.clear();
        rig.failOver();
        rig.run(5);

        String windows = "v2's windows until ";
        assertThat(rig.state.timeline().routing().newest().order())
                .extracting(LedgerOrder::kind, LedgerOrder::build, LedgerOrder::replayAfterS)
                .containsExactly(LedgerOrder.Kind.DOUBT, bad.id(), 0L);
        assertThat(rig.state.config().lateUses()).containsOnlyKeys(bad.id()).allSatisfy((build, stuck) -> {
            assertThat(stuck.error()).startsWith(windows).contains("older ones that it backfilled");
        });
        rig.done(new Command.Patch("v2", null, Map.of("fixed", "yes"), null));
        assertThat(rig.state.trail(Long.MAX_VALUE, 100))
                .filteredOn(entry -> entry.action().equals("late_use"))
                .extracting(TrailEntry::detail)
                .singleElement()
                .asString()
                .startsWith(windows);
    }

    @Test
    void aCaughtBuildGetsNoMoreTrafficUntilItIsPatched() {
        rig.deployed("v2");
        rig.done(Command.RampSet.of("v2", 10, Command.By.BUCKETS));
        rig.lateUses.put("n1", Map.of(rig.state.config().builds().get("v2").id(), JobCall.LATE_USE));
        rig.run(5);

        assertThat(rig.refused(Command.RampSet.of("v2", 100, Command.By.BUCKETS)))
                .contains("patch", JobCall.LATE_USE);
        rig.done(Command.RampSet.of("v2", 5, Command.By.BUCKETS));
        rig.done(new Command.Patch("v2", null, Map.of("fixed", "yes"), null));
        rig.done(Command.RampSet.of("v2", 100, Command.By.BUCKETS));
    }

    @Test
    void eachReplacedBuildIsDoubtedOnceAndFromItsOwnStart() {
        rig.deployed("v2").run(400);
        String first = rig.state.config().builds().get("v2").id();
        rig.done(new Command.Patch("v2", null, Map.of("try", "2"), null));
        rig.run(400);
        String second = rig.state.config().builds().get("v2").id();
        long secondFencedS = rig.state.timeline().routing().newest().order().atS();
        rig.done(new Command.Patch("v2", null, Map.of("try", "3"), null));
        rig.run(5);

        rig.lateUses.put("n1", Map.of(first, JobCall.LATE_USE, second, JobCall.LATE_USE));
        rig.run(10);

        assertThat(rig.state.timeline().routing().epochs().stream().map(Epoch::order))
                .filteredOn(order -> order != null && order.kind() == LedgerOrder.Kind.DOUBT)
                .extracting(LedgerOrder::build, LedgerOrder::replayAfterS)
                .containsExactlyInAnyOrder(tuple(first, 0L), tuple(second, secondFencedS - 300));
    }

    @Test
    void aDoubtCoversTheSameJobUnderOtherIdsButNoOtherJarAndNoOtherVersionsSettings() {
        String sound = "a".repeat(64);
        String faulty = "b".repeat(64);
        List.of(sound, faulty).forEach(jar -> rig.state.replay(new ControlEntry.JarChunk(jar, 0, 1)));
        build(new Command.Deploy("v2", sound, Map.of()));
        String beforeSetting = build(new Command.Patch("v2", faulty, Map.of(), null));
        String caught = build(new Command.Patch("v2", null, Map.of("currency", "EUR"), null));
        String replacedCopy = build(new Command.Deploy("v3", faulty, Map.of("currency", "EUR")));
        build(new Command.Patch("v3", null, Map.of("currency", "USD"), null));
        String runningCopy = build(new Command.Patch("v1", null, Map.of(), "v2"));
        rig.failOver();

        rig.lateUses.put("n1", Map.of(caught, JobCall.LATE_USE));
        rig.run(5);

        assertThat(rig.state.timeline().routing().epochs())
                .map(Epoch::order)
                .filteredOn(order -> order != null && order.kind() == LedgerOrder.Kind.DOUBT)
                .map(LedgerOrder::build)
                .containsExactlyInAnyOrder(caught, beforeSetting, replacedCopy, runningCopy);
    }

    @Test
    void aLateUseThatRelease04RecordedMarksItsWindowsOnce() {
        Config old = rig.state.config();
        WorkerReport.Stuck use = WorkerReport.Stuck.withoutEvent(0, Instant.EPOCH, JobCall.LATE_USE);
        ObjectNode stored = Json.MAPPER.valueToTree(old);
        rig.state.config = Json.MAPPER.convertValue(
                stored.set("late_uses", Json.MAPPER.valueToTree(Map.of("v1-b0", use))), Config.class);

        rig.run(5);

        assertThat(rig.state.timeline().routing().epochs())
                .map(Epoch::order)
                .filteredOn(Objects::nonNull)
                .extracting(LedgerOrder::kind)
                .containsExactly(LedgerOrder.Kind.DOUBT);
    }

    private String build(Command command) {
        return rig.done(command).reply().required("build").asText();
    }
}
