package dev.switchyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.ledger.LedgerReads;
import dev.switchyard.core.ledger.reply.WindowView;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Window;
import dev.switchyard.simulator.check.Usage;
import dev.switchyard.simulator.node.Cluster;
import dev.switchyard.simulator.node.PartitionReplica;
import dev.switchyard.simulator.world.World;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** A calm cluster with a billing system's real settings, driven step by step. The referee watches it too. */
final class Script {
    static final long START_S = Simulation.START_MS / 1000;
    static final Window FIRST_MINUTE = new Window(60, START_S);

    final Simulation simulation;
    final World world;
    final Cluster cluster;
    private int events;

    Script(int partitions) {
        this(partitions, 7200);
    }

    Script(int partitions, long logS) {
        world = new World(new SplittableRandom(1), Simulation.START_MS, line -> {});
        Settings settings = Settings.of(List.of(60L, 3600L), 900, 300, 2, partitions);
        simulation = new Simulation(world, settings, new Retention(logS, Map.of()), 3);
        cluster = simulation.cluster;
        until(5);
    }

    /** Runs until that many seconds after the start. */
    void until(double second) {
        world.runFor((long) (second * 1000) - world.nowMs());
    }

    void await(BooleanSupplier done) {
        assertThat(world.runUntil(done, 1, 30_000)).isTrue();
    }

    /** A new event of the one tenant, at that many seconds after the start. */
    Usage event(long second, long value) {
        var identity = new Usage.Identity("acme", "calls", "edge", "e" + ++events);
        return new Usage(identity, EventFormat.nanos(START_S + second, 0), BigDecimal.valueOf(value));
    }

    Verdict send(Usage event) {
        return answer(reply -> simulation.client.send(List.of(event), (same, verdict) -> reply.accept(verdict)));
    }

    void accept(long second, long value) {
        assertThat(send(event(second, value))).isEqualTo(Verdict.ACCEPTED);
    }

    void order(Command command) {
        Outcome outcome = answer(reply -> simulation.client.command(command, reply));
        assertThat(outcome.succeeded()).as(outcome.message()).isTrue();
    }

    /** Deploys v2, which multiplies each value by 1,000, and gives it every bucket. */
    void rampToThousandfold() {
        order(new Command.Deploy("v2", null, Map.of("scale", "1000")));
        order(Command.RampSet.of("v2", 100, Command.By.BUCKETS));
    }

    /** Such as {@code version 2: v1 counts 3 and sums 17}. */
    String read(Window window) {
        WindowView view = answer(reply -> simulation.client.read(window, null, reply));
        if (view.header() == null) {
            return "pending";
        }
        return "version " + view.header().version() + ":"
                + view.totals().stream()
                        .map(row -> " %s counts %d and sums %s"
                                .formatted(row.owner(), row.count(), row.sum().toPlainString()))
                        .collect(Collectors.joining(","));
    }

    PartitionReplica leader() {
        return (PartitionReplica) cluster.partitions.get(0).get(0).log.leader();
    }

    LedgerReads ledger() {
        return simulation.referee.ledger().reads();
    }

    long ignoredCommits() {
        return ledger().summary().ignoredCommits();
    }

    <T> T answer(Consumer<Consumer<T>> ask) {
        AtomicReference<T> answer = new AtomicReference<>();
        ask.accept(answer::set);
        await(() -> answer.get() != null);
        return answer.get();
    }
}
