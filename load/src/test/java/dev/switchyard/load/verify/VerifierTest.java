package dev.switchyard.load.verify;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.client.api.Owners;
import dev.switchyard.client.api.Row;
import dev.switchyard.client.api.WindowState;
import dev.switchyard.load.generate.Batch;
import dev.switchyard.load.generate.Population;
import dev.switchyard.load.generate.Shape;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Window;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class VerifierTest {
    private static final long START_S = 1_800_000_000L;
    private static final Window WINDOW = new Window(10, START_S);
    /** It closes 12 s after its start, and seals at 40 s. */
    private static final Settings SETTINGS = Settings.of(List.of(10L), 30, 5, 2, 1);

    private static final int OLD = 0;
    private static final int MOVED = 1;

    private final Population population =
            new Population(new Shape().tenants(2).meters(1).decimals(2));
    private long nowS = START_S + 5;
    private final Verifier verifier =
            new Verifier(new Rules(SETTINGS, population, Map.of("v2", BigDecimal.valueOf(1000))), () -> nowS * 1000);

    @Test
    void rightTotalsPassAtEveryVersion() {
        accept(OLD, 150);
        accept(OLD, 25);
        accept(MOVED, 7);
        read(1, 12, row(OLD, 2, "1.75"), row(MOVED, 1, "70"));
        nowS = START_S + 20;
        accept(MOVED, 1);
        read(1, 20, row(OLD, 2, "1.75"), row(MOVED, 1, "70"));
        read(2, 21, row(OLD, 2, "1.750"), row(MOVED, 2, "80"));
        read(2, 40, row(OLD, 2, "1.75"), row(MOVED, 2, "80"));

        assertThat(verifier.violations().first()).isEmpty();
        assertThat(verifier.readsChecked()).isEqualTo(4);
        assertThat(verifier.progress()).as("a sealed window is forgotten").isEmpty();
        assertThat(verifier.eventsByOwner()).isEqualTo(Map.of(10L, Map.of("v1", 2L, "v2", 2L)));
    }

    @Test
    void lostEventIsCaught() {
        accept(OLD, 100);
        accept(OLD, 100);
        read(1, 12, row(OLD, 1, "1"));
        assertCaught("counts 1 instead of 2");
    }

    @Test
    void lostRowIsCaught() {
        accept(OLD, 100);
        read(1, 12);
        assertCaught("counts 0 instead of 1");
    }

    @Test
    void doubledEventIsCaught() {
        accept(OLD, 100);
        read(1, 12, row(OLD, 2, "2"));
        assertCaught("counts 2 instead of 1");
    }

    @Test
    void rowUnderTheWrongOwnerIsCaught() {
        accept(MOVED, 100);
        read(
                1,
                12,
                new Row(
                        population.tenant(MOVED),
                        population.meter(MOVED),
                        population.bucket(MOVED),
                        "v1",
                        1,
                        BigDecimal.ONE));
        assertCaught("in a bucket that v2 owns");
    }

    @Test
    void oneEventComputedByTheWrongVersionIsCaught() {
        accept(MOVED, 100);
        accept(MOVED, 100_000);
        read(1, 12, row(MOVED, 2, "2000"));
        assertCaught("sum is off by -999.00");
    }

    @Test
    void rowThatWasNeverSentIsCaughtButAStrangersIsNot() {
        read(1, 12, new Row("acme", "api_calls", 1, "v1", 1, BigDecimal.ONE));
        assertThat(verifier.violations().first()).isEmpty();
        read(1, 12, new Row("tenant-77", "api_calls", 1, "v1", 1, BigDecimal.ONE));
        assertCaught("was never sent");
    }

    @Test
    void eventLoggedAtAsOfMustNotShowYet() {
        nowS = START_S + 15;
        accept(OLD, 100);
        read(2, 15, row(OLD, 1, "1"));
        assertCaught("counts 1 instead of 0");
    }

    @Test
    void lateEventMissingFromAnUnsealedReadIsCaught() {
        nowS = START_S + 15;
        accept(OLD, 100);
        read(1, 16);
        assertCaught("counts 0 instead of 1");
    }

    @Test
    void readWaitsForVerdictsThatAreOnTheirWay() {
        Verifier.Ticket ticket = verifier.sending();
        CompletableFuture<Void> checked = read(1, 12, row(OLD, 1, "1"));
        assertThat(checked).isNotDone();
        verifier.answered(ticket, event(OLD, 100, Verdict.ACCEPTED));
        assertThat(checked).isDone();
        assertThat(verifier.violations().first()).isEmpty();
    }

    @Test
    void slowReadIsHeldToItsOwnAsOf() {
        nowS = START_S + 15;
        accept(OLD, 100);
        Verifier.Read slow = begin();
        read(2, 16, row(OLD, 1, "1"));
        slow.replied(state(1, 14), slow.sinks(0, 2).get());
        assertThat(verifier.violations().first()).isEmpty();
    }

    @Test
    void doubtedDuplicateMayShowOrNotWithinItsBounds() {
        doubtedDuplicateAt(15);
        read(1, 14);
        read(2, 16, row(OLD, 1, "1"));
        read(2, 40, row(OLD, 1, "1"));
        assertThat(verifier.violations().first()).isEmpty();
        assertThat(verifier.counts().accepted()).isEqualTo(1);
    }

    @Test
    void doubtedDuplicateMustShowOnceItsBoundsHavePassed() {
        doubtedDuplicateAt(15);
        read(1, 18);
        assertCaught("counts 0 instead of 1");
    }

    @Test
    void doubtedDuplicateMustShowWhenSealed() {
        doubtedDuplicateAt(39);
        read(1, 40);
        assertCaught("counts 0 instead of 1");
    }

    @Test
    void doubtedDuplicateShowsWholeOrNotAtAll() {
        doubtedDuplicateAt(15);
        read(2, 16, row(OLD, 1, "0.5"));
        assertCaught("sum is off by 0.50");
    }

    @Test
    void versionThatGoesBackIsCaught() {
        read(2, 14);
        read(1, 14);
        assertCaught("after another gave");
    }

    @Test
    void pendingAfterFinalIsCaught() {
        read(1, 12);
        Verifier.Read read = begin();
        read.replied(
                new WindowState("pending", 0, false, null), read.sinks(0, 2).get());
        assertCaught("after another gave");
    }

    @Test
    void amendmentWithoutANewVersionIsCaught() {
        read(1, 12);
        nowS = START_S + 15;
        accept(OLD, 100);
        read(1, 16, row(OLD, 1, "1"));
        assertCaught("two sets of numbers");
    }

    @Test
    void finalBeforeGraceIsCaught() {
        read(1, 11);
        assertCaught("too soon");
    }

    @Test
    void changeOfOwnersIsCaught() {
        begin().sawOwners(new Owners(
                "fixed", 1, Map.of("v1", IntStream.range(0, 4096).boxed().toList())));
        assertCaught("owners changed");
    }

    @Test
    void resendThatIsAcceptedIsCaught() {
        Batch resend = event(OLD, 100, Verdict.ACCEPTED);
        resend.resent[0] = true;
        verifier.answered(verifier.sending(), resend);
        assertCaught("accepted twice");
    }

    @Test
    void newEventCalledDuplicateIsCaught() {
        verifier.answered(verifier.sending(), event(OLD, 100, Verdict.DUPLICATE));
        assertCaught("though it is new");
    }

    @Test
    void timelyEventThatIsRefusedIsCaught() {
        verifier.answered(verifier.sending(), event(OLD, 100, Verdict.TOO_LATE));
        assertCaught("though it is in time");
    }

    @Test
    void refusedEventThatCountsIsCaught() {
        nowS = START_S + 35;
        verifier.answered(verifier.sending(), event(OLD, 100, Verdict.TOO_LATE));
        read(1, 40, row(OLD, 1, "1"));
        assertCaught("counts 1 instead of 0");
    }

    private void assertCaught(String words) {
        assertThat(verifier.violations().first()).first().asString().contains(words);
    }

    private void accept(int series, long cents) {
        verifier.answered(verifier.sending(), event(series, cents, Verdict.ACCEPTED));
    }

    private void doubtedDuplicateAt(long second) {
        nowS = START_S + second;
        Batch batch = event(OLD, 100, Verdict.DUPLICATE);
        batch.inDoubt[0] = true;
        verifier.answered(verifier.sending(), batch);
    }

    private Batch event(int series, long cents, Verdict verdict) {
        Batch batch = new Batch(1);
        batch.size = 1;
        batch.series[0] = series;
        batch.timeMs[0] = START_S * 1000 + 500;
        batch.units[0] = cents;
        batch.answer(0, verdict, nowS);
        return batch;
    }

    private Row row(int series, long count, String sum) {
        return new Row(
                population.tenant(series),
                population.meter(series),
                population.bucket(series),
                series == MOVED ? "v2" : "v1",
                count,
                new BigDecimal(sum));
    }

    private Verifier.Read begin() {
        Verifier.Read read = verifier.beginRead(WINDOW).orElseThrow();
        read.sawOwners(new Owners(
                "fixed",
                2,
                IntStream.range(0, Partitioner.BUCKETS)
                        .boxed()
                        .collect(Collectors.groupingBy(bucket -> bucket == population.bucket(MOVED) ? "v2" : "v1"))));
        return read;
    }

    private CompletableFuture<Void> read(long version, long asOfSecond, Row... rows) {
        Verifier.Read read = begin();
        Reading reading = read.sinks(0, 2).get();
        List.of(rows).forEach(reading);
        return read.replied(state(version, asOfSecond), reading);
    }

    private static WindowState state(long version, long asOfSecond) {
        return new WindowState("final", version, asOfSecond == 40, Instant.ofEpochSecond(START_S + asOfSecond));
    }
}
