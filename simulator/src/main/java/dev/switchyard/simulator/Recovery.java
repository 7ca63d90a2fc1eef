package dev.switchyard.simulator;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.JobVersion;
import dev.switchyard.core.ledger.LedgerState;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.simulator.check.Referee;
import dev.switchyard.simulator.check.Violation;
import dev.switchyard.simulator.node.Cluster;
import dev.switchyard.simulator.node.ControlReplica;
import dev.switchyard.simulator.node.LedgerReplica;
import dev.switchyard.simulator.world.World;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** The liveness phase: once the faults end, every call is answered, every window seals, and the replicas agree. */
final class Recovery {
    private static final long LIMIT_MS = 120_000;

    private final Simulation simulation;
    private final World world;
    private final Referee referee;
    private final Set<String> patched = new HashSet<>();

    Recovery(Simulation simulation) {
        this.simulation = simulation;
        world = simulation.world;
        referee = simulation.referee;
    }

    void demand() {
        await("log time to follow real time", () -> world.realMs() / 1000 - referee.decisions.timeS() <= 1);
        await("every call to be answered", () -> simulation.client.unanswered() == 0);
        await(
                "builds to load",
                () -> versions()
                        .allMatch(version -> version.trial() == null && version.stage() != JobVersion.Stage.LOADING));
        await("windows to seal", () -> {
            patchFailingVersions();
            return referee.events.windows().stream().allMatch(referee.ledger().reads()::isSealed);
        });

        await("backfills to become adjustments", () -> {
            patchFailingVersions();
            return referee.adjustments.areAllRecorded();
        });
        replicasAgree();
    }

    private Stream<JobVersion> versions() {
        return referee.decisions.state().config().versions().stream();
    }

    /** The guard may yet give a candidate the code of a base that fails. */
    private void patchFailingVersions() {
        versions()
                .filter(version -> version.stage() == JobVersion.Stage.DEPLOYED
                        && version.build().settings().containsKey("fails_on"))
                .filter(version -> patched.add(version.build().id()))
                .forEach(version -> patch(version.name()));
    }

    private void patch(String version) {
        simulation.client.command(
                new Command.Patch(version, null, Map.of("fails_on", ""), null),
                outcome -> Violation.unless(
                        outcome.succeeded() || outcome.message().contains("replaced this build"),
                        "a healthy cluster refused a patch: %s",
                        outcome));
    }

    /** Each replica came by its own path of crashes and snapshots. */
    private void replicasAgree() {
        Cluster cluster = simulation.cluster;
        await(
                "replicas to catch up",
                () -> Stream.concat(cluster.control.stream(), cluster.ledgerReplicas().stream())
                        .allMatch(replica -> replica.appliedIndex() == replica.log.lastIndex()));
        byte[] control = referee.decisions.state().snapshot().copy();
        for (ControlReplica replica : cluster.control) {
            Violation.unless(
                    Arrays.equals(replica.state().snapshot().copy(), control),
                    "control differs on %s",
                    replica.machine.name);
        }

        for (LedgerReplica replica : cluster.ledgerReplicas()) {
            referee.checkEverything(replica.log.group, replica.state().reads());
            Violation.unless(
                    Arrays.equals(snapshot(replica.state()), snapshot(referee.ledger(replica.log.group))),
                    "%s differs on %s",
                    replica.log.group,
                    replica.machine.name);
        }
    }

    private static byte[] snapshot(LedgerState state) {
        Encoder out = new Encoder();
        state.describe(out::putRaw);
        return out.bytes().copy();
    }

    private void await(String what, BooleanSupplier done) {
        Violation.unless(world.runUntil(done, 370, LIMIT_MS), "waited %d s for %s", LIMIT_MS / 1000, what);
    }
}
