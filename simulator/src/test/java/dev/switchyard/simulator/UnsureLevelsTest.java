package dev.switchyard.simulator;

import static dev.switchyard.simulator.LevelsRig.LEVEL;
import static dev.switchyard.simulator.LevelsRig.WITH_LEVELS;
import static dev.switchyard.simulator.LevelsRig.usage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Command;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Window;
import dev.switchyard.simulator.node.ApiCall;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class UnsureLevelsTest {
    private LevelsRig rig = new LevelsRig(10, 100, WITH_LEVELS, Map.of());

    @Test
    void aStopAndAStartAtOneTimeAreNamedUntilAnEventJustAfterSettlesThem() {
        Window span = rig.nextLarge();
        long atS = span.startS() + 5;
        rig.send(atS, 0);
        rig.send(atS, 4);

        assertThat(rig.billed(usage(rig.sealed(span)), LEVEL)).isZero();
        assertThat(ambiguousKeys(span))
                .contains("'calls'", "'acme'", LEVEL, Instant.ofEpochSecond(atS).toString());

        rig.send(atS + 1, 4);
        assertThat(rig.billed(usage(rig.sealed(rig.nextLarge())), LEVEL)).isEqualTo(80);
        assertThat(ambiguousKeys(span)).isEmpty();
    }

    @Test
    void aResizeAtTheTimeOfAStartBillsTheSmallerAndIsNamed() {
        Window span = rig.nextLarge();
        rig.send(span.startS() + 5, 2);
        rig.send(span.startS() + 5, 8);

        assertThat(rig.billed(usage(rig.sealed(span)), LEVEL)).isEqualTo(30);
        assertThat(ambiguousKeys(span)).contains("'calls'", "which is 2");
    }

    @Test
    void aSealedReplyNamesNoKeyThatACheckpointWouldHide() {
        Window span = rig.nextLarge();
        rig.send(span.startS() + 5, 0);
        rig.send(span.startS() + 5, 4);

        assertThat(ambiguousKeys(rig.sealed(rig.nextLarge()))).isEmpty();
        assertThat(ambiguousKeys(new Window(2, span.startS() + 10))).contains("'calls'");
    }

    @Test
    void aLateStartBillsThoughItIsDatedBeforeThePatchThatAddedItsLevel() {
        rig.rampTo("plain", Map.of());
        rig.nextLarge();
        long startS = rig.nextLarge().startS();
        rig.awaitTime(startS + 1);
        rig.done(new Command.Patch("plain", null, WITH_LEVELS, null));

        assertThat(rig.send(startS, 3)).isEqualTo(Verdict.ACCEPTED);

        assertThat(billedNext()).isEqualTo(60);
        assertThat(rig.billed(usage(new Window(20, startS)).with("window", "2s"), LEVEL))
                .isEqualTo(60);
        assertThat(ambiguousKeys(new Window(20, startS))).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "1, 2", "2, 0"})
    void aLateStartHoldsOnlyUntilAChangeThatCameBeforeThePatch(int shards, int amount) {
        rig = new LevelsRig(10, 100, shards);
        long startS = patchAfter(amount);

        assertThat(rig.send(startS, 3)).isEqualTo(Verdict.ACCEPTED);

        assertThat(billedNext()).isEqualTo(20L * amount);
        assertThat(rig.billed(usage(new Window(20, startS)), LEVEL)).isEqualTo(3 + 19L * amount);
        assertThat(rig.billed(usage(new Window(4, startS)), LEVEL)).isEqualTo(3 + 3L * amount);
        assertThat(rig.billed(usage(new Window(20, startS)), "calls")).isEqualTo(3L + amount);
    }

    @Test
    void aBackfilledStartFromBeforeThePatchIsUnknownToTheNewLevel() {
        long startS = patchAfter(0);
        rig.sealed(rig.nextLarge());

        assertThat(rig.send(startS, 3)).isEqualTo(Verdict.ADJUSTED);

        assertThat(billedNext()).isZero();
        assertThat(rig.billed(usage(new Window(20, startS)), LEVEL)).isZero();
    }

    @Test
    void aBackfillFromBeforeThePatchChangesWhatALateStartSet() {
        long startS = patchAfter(2);
        rig.send(startS, 3);
        assertThat(billedNext()).isEqualTo(40);

        assertThat(rig.send(startS + 2, 5)).isEqualTo(Verdict.ADJUSTED);

        assertThat(billedNext()).isEqualTo(100);
    }

    @Test
    void aStartThatIsBackfilledJustAfterThePatchEndsAtAStopThatCameEarly() {
        assertThat(billedAfterEarlyStop(0)).isZero();
    }

    @Test
    @ExpectedToFail(value = "without the log, a backfill's rows stand", withExceptions = AssertionError.class)
    void soItDoesOnceTheLogIsGone() {
        assertThat(billedAfterEarlyStop(800)).isZero();
    }

    private long billedAfterEarlyStop(long delayS) {
        rig = new LevelsRig(List.of(20L), 10, 100, 1, WITH_LEVELS, Map.of());
        rig.rampTo("plain", Map.of());
        rig.nextLarge();
        Window window = rig.nextLarge();
        rig.send(window.startS() + 19, 0);
        rig.awaitTime(window.startS() + 5);
        rig.done(new Command.Patch("plain", null, WITH_LEVELS, null));
        rig.sealed(rig.nextLarge());
        for (long untilS = rig.nowS() + delayS; rig.nowS() < untilS; ) {
            rig.nextLarge();
        }
        Verdict verdict = rig.send(window.startS() + 18, 3);
        if (verdict != Verdict.ADJUSTED) {
            throw new IllegalStateException("the backfill is " + verdict);
        }
        return billedNext();
    }

    @Test
    void theSearchNeedsNoLogFromBeforeTheLateStart() {
        rig = new LevelsRig(List.of(20L, 1200L), 10, 100, 1, Map.of(), Map.of());
        Window large = Window.containing(1200, rig.nowS());
        long startS = large.endS() - 40;
        LongStream.rangeClosed(rig.nowS(), startS + 2).forEach(rig::awaitTime);
        rig.send(startS + 1, 0);
        rig.awaitTime(startS + 5);
        rig.done(new Command.Patch("v1", null, WITH_LEVELS, null));

        rig.send(startS, 3);

        rig.sealed(large);
        rig.awaitMends();
        assertThat(rig.billed(usage(large), LEVEL)).isEqualTo(3);
    }

    @Test
    void aBackfillThatTiesWithALateStartLeavesTheSmallerAmount() {
        long startS = patchAfter(0) + 2;
        rig.send(startS, 8);
        assertThat(billedNext()).isEqualTo(160);

        assertThat(rig.send(startS, 4)).isEqualTo(Verdict.ADJUSTED);

        assertThat(billedNext()).isEqualTo(80);
    }

    @Test
    void aBackfillBesideAStartThatWasSearchedForNeedsNoLog() {
        rig = new LevelsRig(List.of(20L), 10, 100, 1, Map.of(), Map.of());
        Window window = rig.nextLarge();
        rig.awaitTime(window.startS() + 5);
        rig.done(new Command.Patch("v1", null, WITH_LEVELS, null));
        rig.send(window.startS() + 18, 1);
        LongStream.range(rig.nowS(), rig.nowS() + 800).forEach(rig::awaitTime);

        assertThat(rig.send(window.startS() + 19, 3)).isEqualTo(Verdict.ADJUSTED);

        assertThat(billedNext()).isEqualTo(60);
    }

    @Test
    void norDoesItIfItsSearchHasFailedOnce() {
        Window window = patchWithAStartInTime();
        rig.pass(800);

        rig.backfillAndFailItsMend(window, window.startS() + 18, 3);

        rig.awaitMends();
        assertThat(rig.call(usage(window))).matches(ApiCall.Reply::isOk);
    }

    @Test
    void aSearchThatIsHeldUpKeepsTheLogThatItsBackfillFound() {
        Window window = patchWithAStartInTime();
        rig.pass(400);

        rig.backfillUntilOrdered(window.startS() + 18, 3);
        rig.withoutWorkersOf("v1", () -> rig.pass(400));

        assertThat(billedNext()).isZero();
    }

    /** The build before the patch takes a stop in the window's last second. */
    private Window patchWithAStartInTime() {
        rig = new LevelsRig(List.of(20L), 10, 100, 1, Map.of(), Map.of());
        Window window = rig.nextLarge();
        rig.send(window.startS() + 19, 0);
        rig.awaitTime(window.startS() + 5);
        rig.done(new Command.Patch("v1", null, WITH_LEVELS, null));
        rig.send(window.startS() + 17, 1);
        return window;
    }

    @Test
    void aSealedSpanWaitsUntilTheLogIsSearchedForTheStop() {
        long startS = patchAfter(0);

        rig.send(startS, 3);

        ApiCall.Reply reply = rig.call(usage(rig.sealed(new Window(2, startS + 2))));
        assertThat(reply.status()).isEqualTo(503);
        assertThat(reply.json().toString()).contains("before a patch defined it");
    }

    @Test
    void aKeyWithNoLateStartStaysUnknownToTheNewLevel() {
        patchAfter(2);

        assertThat(rig.billed(usage(rig.sealed(rig.nextLarge())), LEVEL)).isZero();
    }

    /** Returns the time just before that of the key's event, which a build without the level took. */
    private long patchAfter(int amount) {
        rig.rampTo("plain", Map.of());
        rig.nextLarge();
        long startS = rig.nextLarge().startS();
        rig.awaitTime(startS + 2);
        rig.send(startS + 1, amount);
        rig.awaitTime(startS + 5);
        rig.done(new Command.Patch("plain", null, WITH_LEVELS, null));
        return startS;
    }

    private long billedNext() {
        Window next = rig.sealed(rig.nextLarge());
        rig.awaitMends();
        return rig.billed(usage(next), LEVEL);
    }

    @Test
    void aClusterThatIsRestoredWithAJobThatHasNoLevelsComesToSaySo() {
        rig.send(rig.nowS(), 3);
        rig.moveAsPlannedTo(Map.of());

        assertThat(rig.billed(usage(rig.sealed(rig.nextLarge())), LEVEL)).isZero();
    }

    @Test
    void aStartThatWaitedForAStuckVersionBillsIfItsPatchAddsTheLevel() {
        rig.rampTo("stuck", Map.of("fails_on", "calls"));
        rig.send(rig.nextLarge().startS(), 3);
        rig.nextLarge();
        rig.nextLarge();

        rig.done(new Command.Patch("stuck", null, Map.of("gauges", "on", "fails_on", ""), null));

        assertThat(billedNext()).isEqualTo(60);
    }

    private String ambiguousKeys(Window span) {
        return rig.call(usage(span)).json().path("ambiguous_keys").toString();
    }
}
