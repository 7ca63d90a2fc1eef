package dev.switchyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.ledger.Offer;
import dev.switchyard.core.revision.Order;
import dev.switchyard.core.revision.Revise;
import dev.switchyard.core.revision.Target;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Window;
import dev.switchyard.simulator.check.Usage;
import dev.switchyard.simulator.node.ApiCall;
import dev.switchyard.simulator.node.LedgerReplica;
import dev.switchyard.simulator.world.Machine;
import dev.switchyard.simulator.world.World;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** A simulated cluster with no faults, and one tenant with one machine. Each call returns once it is answered. */
final class LevelsRig {
    /** With these the job also sets the level {@link #LEVEL} to each event's amount. */
    static final Map<String, String> WITH_LEVELS = Map.of("gauges", "on");

    static final String LEVEL = "running";

    private static final List<Long> SIZES_S = List.of(2L, 20L);

    private final World world = new World(new SplittableRandom(1), Simulation.START_MS, line -> {});
    private final Settings settings;
    private Simulation simulation;
    private int sent;

    LevelsRig(long maxFutureS) {
        this(2, maxFutureS, WITH_LEVELS, Map.of());
    }

    LevelsRig(long latenessS, long maxFutureS, Map<String, String> firstJob, Map<Long, Long> keptS) {
        this(SIZES_S, latenessS, maxFutureS, 1, firstJob, keptS);
    }

    LevelsRig(long latenessS, long maxFutureS, int shards) {
        this(SIZES_S, latenessS, maxFutureS, shards, WITH_LEVELS, Map.of());
    }

    LevelsRig(
            List<Long> sizesS,
            long latenessS,
            long maxFutureS,
            int shards,
            Map<String, String> firstJob,
            Map<Long, Long> keptS) {
        world.dwellsOnCorrections = true;
        settings = new Settings(sizesS, latenessS, maxFutureS, 1, shards, 1, 1, shards, shards);
        simulation = new Simulation(world, settings, new Retention(600, keptS), 3, firstJob, null, null);
        world.runFor(10_000);
    }

    void loseAndRestore() {
        adopt(simulation.moveAfterLoss(new Faults(simulation)));
    }

    /** A loss may silence some logs, whose windows are then all refused, since they may lack backfills. */
    void loseAndRestoreWithEveryLogHeard() {
        simulation.client.machine.after(0, simulation.cluster.silentToBackups::clear);
        loseAndRestore();
    }

    void moveAsPlanned() {
        adopt(simulation.moveAsPlanned(new Faults(simulation)));
    }

    void moveAsPlannedTo(Map<String, String> firstJob) {
        adopt(simulation.moveAsPlanned(new Faults(simulation), firstJob));
    }

    private void adopt(Simulation restored) {
        simulation = restored;
        world.runFor(10_000);
    }

    void done(Command command) {
        assertThat(this.<Outcome>answer(to -> simulation.client.command(command, to)))
                .matches(Outcome::succeeded);
    }

    void rampTo(String version, Map<String, String> job) {
        done(new Command.Deploy(version, null, job));
        done(Command.RampSet.of(version, 100, Command.By.BUCKETS).endingLevels(true));
    }

    /** Returns it once it has opened. */
    Window nextLarge() {
        Window next = Window.containing(settings.largestS(), nowS() + settings.largestS());
        simulation.await("a window to open", () -> nowS() >= next.startS());
        return next;
    }

    Window sealed(Window window) {
        simulation.await("a seal", () -> simulation.referee.ledger().reads().isSealed(window));
        return window;
    }

    void awaitMends() {
        simulation.await("the mends", () -> mends().isEmpty());
    }

    private List<Order> mends() {
        return simulation.referee.ledger().reads().summary().toMend();
    }

    /** Returns in the millisecond in which the ledger orders a mend for it. */
    void backfillUntilOrdered(long timeS, int amount) {
        assertThat(mends()).isEmpty();
        simulation.client.send(List.of(event(timeS, amount)), true, (same, verdict) -> {});
        assertThat(world.runUntil(() -> !mends().isEmpty(), 1, 60_000)).isTrue();
    }

    /** Records a failed try, as any passing fault would, before the cluster can finish that mend. */
    void backfillAndFailItsMend(Window window, long timeS, int amount) {
        Offer failure = new Offer(List.of(), List.of(), List.of(), List.of(new Revise.MendFailed(window)), null);
        var question = new LedgerReplica.Question<>(failure, any -> false, reads -> true);
        Machine machine = simulation.cluster.nodes.get(0).machine;
        machine.every(
                1,
                () -> mends().stream().noneMatch(order -> order.state() == Order.State.OPEN),
                () -> simulation.cluster.askLedger(machine, GroupId.LEDGER, question, done -> {}, () -> {}));
        backfillUntilOrdered(timeS, amount);
    }

    void withoutWorkersOf(String version, Runnable meanwhile) {
        simulation.cluster.nodes.forEach(node -> node.deadWorkers.add(version));
        meanwhile.run();
        simulation.cluster.nodes.forEach(node -> node.deadWorkers.remove(version));
    }

    void pass(long spanS) {
        LongStream.rangeClosed(nowS(), nowS() + spanS).forEach(this::awaitTime);
    }

    void awaitTime(long timeS) {
        simulation.await("a log time", () -> nowS() >= timeS);
    }

    long nowS() {
        return simulation.referee.decisions.timeS();
    }

    Verdict send(long timeS, int amount) {
        Usage event = event(timeS, amount);
        return answer(to -> simulation.client.send(List.of(event), true, (same, verdict) -> to.accept(verdict)));
    }

    private Usage event(long timeS, int amount) {
        Usage event = new Usage(
                new Usage.Identity("acme", "calls", "edge", "e" + ++sent),
                EventFormat.nanos(timeS, 0),
                BigDecimal.valueOf(amount));
        // By other ids the job ends the level, or lets it expire.
        int hash = event.identity().id().hashCode();
        return hash % 4 == 0 || hash % 3 == 0 ? event(timeS, amount) : event;
    }

    ApiCall dated(String path, Window span) {
        return ApiCall.to(path).between(span.startS(), span.endS()).with("log_time", Instant.ofEpochSecond(nowS()));
    }

    ApiCall.Reply handOver(Window span, String version, Map<String, String> job) {
        simulation.referee.books.restatements.handedOver(Target.of(span), version, job);
        return call(dated("/v1/restate/later-backfills", span).with("with", version));
    }

    static ApiCall usage(Window span) {
        return ApiCall.to("/v1/usage").with("tenant", "acme").between(span.startS(), span.endS());
    }

    /** The meter's adjusted value. */
    long billed(ApiCall usage, String meter) {
        ApiCall.Reply reply = call(usage);
        assertThat(reply).matches(ApiCall.Reply::isOk);
        return reply.json()
                .required("adjusted_totals")
                .valueStream()
                .filter(row -> row.required("meter").asText().equals(meter))
                .mapToLong(
                        row -> row.required(row.has("value") ? "value" : "sum").asLong())
                .sum();
    }

    /** Returns once the referee has passed it. */
    void checkInvoice(Window span) {
        int before = simulation.referee.invoices.checked();
        new Accountant(simulation).readUsage(new Accountant.Wanted("acme", span, null, false));
        simulation.await("an invoice", () -> simulation.referee.invoices.checked() > before);
    }

    ApiCall.Reply call(ApiCall call) {
        return answer(to -> simulation.client.call(call, to));
    }

    private <T> T answer(Consumer<Consumer<T>> question) {
        CompletableFuture<T> answer = new CompletableFuture<>();
        question.accept(answer::complete);
        simulation.await("an answer", answer::isDone);
        return answer.join();
    }
}
