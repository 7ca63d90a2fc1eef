package dev.switchyard.server.overload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A turnstile before one core that serves requests in order, on a fake clock. */
class TurnstileTest {
    private static final long REQUEST = 250_000;
    private static final long ROOM = 50_000_000;

    private record Due(long atMs, Runnable task) {}

    private final Queue<Due> agenda = new PriorityQueue<>(Comparator.comparingLong(Due::atMs));
    private long nowMs;
    private double workPerMs = 50_000;
    private double coreFreeAtMs;
    private long commitMs = 30;
    private boolean workersLag;
    private final Turnstile turnstile =
            new Turnstile(1 << 20, this::pressure, ROOM, () -> nowMs, look -> after(WorkLimit.LOOK_MS, look));

    @ParameterizedTest
    @CsvSource({"50000, 400", "5000, 40", "5000, 400"})
    void aCoreThatIsOfferedTooMuchStaysBusyAndAnswersWhatItTakesInTime(double speed, int perS) {
        workPerMs = speed;
        Sender all = new Sender(n -> "tenant-" + n, perS, REQUEST);

        run(30_000);

        assertThat((double) all.tookMs.size() * REQUEST).isGreaterThan(0.9 * 30_000 * speed);
        assertThat(all.tookMs).allMatch(ms -> ms < Turnstile.MOST_WAIT_MS + 600);
        assertThat(coreFreeAtMs - (double) nowMs).isLessThan(400);
        assertThat(turnstile.waitingBytes()).isLessThanOrEqualTo(ROOM);
    }

    @ParameterizedTest
    @CsvSource({"1000, 250000", "20, 8000000", "20000, 300"})
    void onlyTheTenantThatSendsTooMuchWaits(int perS, long work) {
        Sender others = new Sender(n -> "tenant-" + n, 120, REQUEST);
        Sender flood = new Sender(n -> "flood", perS, work);

        run(20_000);

        assertThat(others.awayS).isEmpty();
        assertThat(others.tookMs).hasSizeGreaterThan(2_300).allMatch(ms -> ms < 3 * WorkLimit.PROMPT_MS);
        assertThat(flood.awayS).isNotEmpty();
        assertThat(flood.tookMs).as("it gets what is left").isNotEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1000, 250000", "20000, 300"})
    void aFloodSoonLeavesTheOthersAnswersPromptAndStillGetsMostOfWhatIsLeft(int perS, long work) {
        Sender others = new Sender(n -> "tenant-" + n, 120, REQUEST);
        Sender flood = new Sender(n -> "flood", perS, work);
        run(3_000);
        others.tookMs.clear();
        flood.tookMs.clear();
        run(13_000);

        assertThat(others.tookMs).allMatch(ms -> ms < 2 * TenantShare.PROMPT_MS);
        assertThat((double) flood.tookMs.size() * (work + Turnstile.REQUEST_WORK))
                .isGreaterThan(0.8 * (10_000 * workPerMs - 1_200.0 * REQUEST));
    }

    @Test
    void aFloodThatHarmsNobodyGetsTheWholeCore() {
        commitMs = 100;
        Sender flood = new Sender(n -> "flood", 400, REQUEST);
        run(20_000);

        assertThat((double) flood.tookMs.size() * REQUEST).isGreaterThan(0.9 * 20_000 * workPerMs);
    }

    @Test
    void slowCommitsOnAnIdleCoreRefuseNothing() {
        commitMs = 600;
        Sender all = new Sender(n -> "one", 100, REQUEST);

        run(20_000);

        assertThat(all.awayS).isEmpty();
        assertThat(all.tookMs).last().isEqualTo(605L);
    }

    @Test
    void requestsForALogWithoutALeaderHoldUpNoOthers() {
        Sender others = new Sender(n -> "well", 50, REQUEST);
        new Sender(n -> "stuck", 100, REQUEST).extraMs = 5_000;

        run(30_000);

        assertThat(others.awayS).isEmpty();
        assertThat(others.tookMs).allMatch(ms -> ms < 500);
    }

    @Test
    void laggingWorkersGetPartOfTheCore() {
        commitMs = 60;
        workersLag = true;
        Sender all = new Sender(n -> "tenant-" + n, 400, REQUEST);

        run(10_000);

        assertThat((double) all.tookMs.size() * REQUEST).isLessThan(0.5 * 10_000 * workPerMs);
    }

    @Test
    void theMoreAreRefusedTheLongerTheyStayAway() {
        Sender crowd = new Sender(n -> "tenant-" + n, 2_000, REQUEST);

        run(5_000);

        assertThat(crowd.awayS).isSorted().startsWith(1L).endsWith(30L);
    }

    @Test
    void workThatThrowsGivesItsPassBack() {
        Turnstile.Pass all = Objects.requireNonNull(turnstile.tryEnter(ROOM));
        assertThat(turnstile.tryEnter(1)).isNull();

        assertThatThrownBy(() -> turnstile.use(all, () -> {
                    throw new IllegalStateException("not JSON");
                }))
                .hasMessage("not JSON");

        assertThat(turnstile.tryEnter(1)).isNotNull();
    }

    private Pressure pressure() {
        return workersLag ? Pressure.WORKERS : coreFreeAtMs > (double) nowMs + 20 ? Pressure.CPU : Pressure.NONE;
    }

    private void after(long ms, Runnable task) {
        agenda.add(new Due(nowMs + ms, task));
    }

    private void run(long untilMs) {
        while (agenda.element().atMs <= untilMs) {
            nowMs = agenda.element().atMs;
            agenda.remove().task.run();
        }
    }

    private final class Sender {
        final List<Long> tookMs = new ArrayList<>();
        final List<Long> awayS = new ArrayList<>();
        long extraMs;
        private long sent;

        Sender(LongFunction<String> tenants, int perS, long work) {
            after(1, () -> sendWhatIsDue(tenants, perS, work));
        }

        private void sendWhatIsDue(LongFunction<String> tenants, int perS, long work) {
            long sentMs = nowMs;
            while (sent < nowMs * perS / 1000) {
                var unused = turnstile
                        .await(List.of(tenants.apply(sent++)), work, work)
                        .whenComplete((pass, failure) -> {
                            if (failure instanceof Turnstile.Refused refused) {
                                awayS.add(refused.retryAfterS());
                            }
                        })
                        .thenCompose(pass -> turnstile.use(pass, () -> serve(pass.work())))
                        .thenRun(() -> tookMs.add(nowMs - sentMs));
            }
            after(1, () -> sendWhatIsDue(tenants, perS, work));
        }

        private CompletableFuture<Boolean> serve(long work) {
            coreFreeAtMs = Math.max(coreFreeAtMs, (double) nowMs) + (double) work / workPerMs;
            CompletableFuture<Boolean> answer = new CompletableFuture<>();
            after((long) coreFreeAtMs - nowMs + commitMs + extraMs, () -> answer.complete(true));
            return answer;
        }
    }
}
