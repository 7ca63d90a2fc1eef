package dev.switchyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Command;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.simulator.check.Usage;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Late events that outlast the memory of identities. The referee fails any that is billed twice. */
class OldLateEventsTest {
    /** No replica remembers for over 1,000 s past lateness. */
    private static final long FORGOTTEN_AFTER_S = 2100;

    private static final long NO_LOG = 0;
    private static final long WHOLE_LOG = 20_000;

    private Script script = new Script(4, NO_LOG);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aListedEventIsBilledOnceThoughNeitherLogNorMemoryReachesBack(boolean widens) {
        new LateBiller(script.simulation).watch();
        List<Usage> listed = refuseSome();
        if (widens) {
            widen();
        }
        forgetAll();
        script.leader().machine.crash();
        script.world.runFor(10_000);

        assertThat(listed.stream().map(this::backfill)).containsOnly(Verdict.ADJUSTED);
        assertThat(listed.stream().map(this::backfill)).containsOnly(Verdict.DUPLICATE);
        forgetAll();
        assertThat(listed.stream().map(this::backfill)).containsOnly(Verdict.TOO_LATE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aResendWithANewTimeStrikesItOff(boolean widens) {
        new LateBiller(script.simulation).watch();
        List<Usage> listed = refuseSome();
        if (widens) {
            widen();
        }
        script.world.runFor(200_000);
        List<Usage> resent = listed.subList(0, 4);
        assertThat(resent.stream().map(this::resendNow)).containsOnly(Verdict.ACCEPTED);
        forgetAll();

        assertThat(listed.stream().map(this::backfill))
                .containsExactlyElementsOf(listed.stream()
                        .map(event -> resent.contains(event) ? Verdict.TOO_LATE : Verdict.ADJUSTED)
                        .toList());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withAGapThatNobodyWatchedItIsRefused(boolean widens) {
        List<Usage> listed = refuseSome();
        listed.forEach(this::resendNow);
        forgetAll();
        if (widens) {
            widen(); // The new logs have forgotten nothing themselves.
        }

        assertThat(listed.stream().map(this::backfill)).containsOnly(Verdict.TOO_LATE);
    }

    /** The log takes nothing else, so the times that it forgets stay before the listed ones. */
    @ParameterizedTest
    @CsvSource({"0, TOO_LATE", "20000, DUPLICATE"})
    void aCopyWithAnEarlierTimeThatNobodyWatchedIsNotBilledAgain(long logS, Verdict expected) {
        assertThat(backfillsAfterEarlierCopies(false, logS, 12)).containsOnly(expected);
    }

    @ParameterizedTest
    @CsvSource({"0, TOO_LATE", "20000, DUPLICATE"})
    void norIsItAfterAWideningOfLogsWithLiveEvents(long logS, Verdict expected) {
        assertThat(backfillsAfterEarlierCopies(true, logS, 72)).containsOnly(expected);
    }

    @Test
    @ExpectedToFail(
            "a log that has forgotten no such time takes it as new; see journal/bugs/a-late-sweep-vouched-for-a-billed-event.md")
    void norIsItAfterAWideningOfIdleLogs() {
        assertThat(backfillsAfterEarlierCopies(true, NO_LOG, 0)).containsOnly(Verdict.TOO_LATE);
    }

    @Test
    @ExpectedToFail("nor does such a log have its own entries searched")
    void norIfThoseIdleLogsAreKeptWhole() {
        assertThat(backfillsAfterEarlierCopies(true, WHOLE_LOG, 0)).containsOnly(Verdict.DUPLICATE);
    }

    private List<Verdict> backfillsAfterEarlierCopies(boolean widens, long logS, int liveEvents) {
        script = new Script(4, logS);
        List<Usage> listed = refuseSome();
        for (Usage event : listed) {
            long earlier = event.timeNanos() - EventFormat.nanos(500, 0);
            assertThat(backfill(new Usage(event.identity(), earlier, event.value())))
                    .isEqualTo(Verdict.ADJUSTED);
        }
        script.world.runFor(1000 * FORGOTTEN_AFTER_S);
        if (widens) {
            widen();
        }
        new LateBiller(script.simulation).watch();
        script.world.runFor(30_000);
        forgetAllAfter(liveEvents);
        return listed.stream().map(this::backfill).toList();
    }

    @Test
    void theLogFillsSuchAGap() {
        script = new Script(4, WHOLE_LOG);
        List<Usage> listed = refuseSome();
        listed.subList(0, 4).forEach(this::resendNow);
        forgetAll();
        widen();

        assertThat(listed.subList(0, 4).stream().map(this::backfill)).containsOnly(Verdict.DUPLICATE);
        assertThat(listed.subList(4, 8).stream().map(this::backfill)).containsOnly(Verdict.ADJUSTED);
    }

    @Test
    void anOutageDoesNotTakeTheLogThatFillsAGap() {
        script = new Script(4, 3000);
        List<Usage> listed = refuseSome();
        forgetAll();
        script.world.skip(3_600_000);
        script.world.runFor(120_000);

        assertThat(listed.stream().map(this::backfill)).containsOnly(Verdict.ADJUSTED);
    }

    @Test
    void anOldBackfillThatWasNeverListedIsJudgedByTheLog() {
        script = new Script(4, WHOLE_LOG);
        Usage counted = script.event(5, 1);
        Usage missed = script.event(5, 1);
        script.send(counted);
        forgetAll();

        assertThat(backfill(counted)).isEqualTo(Verdict.DUPLICATE);
        assertThat(backfill(missed)).isEqualTo(Verdict.ADJUSTED);
        forgetAll();
        assertThat(backfill(missed)).isEqualTo(Verdict.DUPLICATE);
    }

    @Test
    void whatAFormerLogHasForgottenIsFoundInThatLog() {
        script = new Script(4, WHOLE_LOG);
        List<Usage> counted =
                Stream.generate(() -> script.event(5, 1)).limit(40).toList();
        assertThat(counted.stream().map(script::send)).containsOnly(Verdict.ACCEPTED);
        forgetAll();
        widen();

        assertThat(counted.stream().map(this::backfill)).containsOnly(Verdict.DUPLICATE);
    }

    @Test
    void aResendThatWasADuplicateStaysOneHoweverOldItsOriginal() {
        script = new Script(4, WHOLE_LOG);
        Usage last = script.event(5, 1);
        script.send(last);
        for (int resends = 0; resends < 3; resends++) {
            script.world.runFor(800_000);
            last = withTimeNow(last);
            assertThat(script.send(last)).isEqualTo(Verdict.DUPLICATE);
        }
        forgetAll();

        assertThat(backfill(last)).isEqualTo(Verdict.DUPLICATE);
    }

    private List<Usage> refuseSome() {
        List<Usage> late =
                Stream.generate(() -> script.event(-1000, 1)).limit(8).toList();
        assertThat(late.stream().map(script::send)).containsOnly(Verdict.TOO_LATE);
        return late;
    }

    /** A log forgets a time only with an event of it. */
    private void forgetAll() {
        forgetAllAfter(12);
    }

    private void forgetAllAfter(int liveEvents) {
        Stream.generate(() -> withTimeNow(script.event(0, 1))).limit(liveEvents).forEach(script::send);
        script.world.runFor(1000 * FORGOTTEN_AFTER_S);
    }

    private Usage withTimeNow(Usage event) {
        return new Usage(event.identity(), EventFormat.nanos(script.world.realMs() / 1000, 0), event.value());
    }

    private Verdict resendNow(Usage event) {
        return script.send(withTimeNow(event));
    }

    private Verdict backfill(Usage event) {
        return script.answer(
                reply -> script.simulation.client.send(List.of(event), true, (same, verdict) -> reply.accept(verdict)));
    }

    private void widen() {
        script.order(new Command.Widen(Map.of(Partitioner.bucket("acme"), 4)));
        script.world.runFor(5_000);
    }
}
