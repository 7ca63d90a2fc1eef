package dev.switchyard.simulator;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.ControlState;
import dev.switchyard.core.control.JobVersion;
import dev.switchyard.core.ledger.LedgerState;
import dev.switchyard.core.revision.AbsentOwners;
import dev.switchyard.core.revision.Billers;
import dev.switchyard.core.revision.Cells;
import dev.switchyard.core.revision.Head;
import dev.switchyard.core.revision.Target;
import dev.switchyard.core.revision.Unfinished;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Window;
import dev.switchyard.simulator.check.Referee;
import dev.switchyard.simulator.check.Violation;
import dev.switchyard.simulator.node.Cluster;
import dev.switchyard.simulator.node.ControlReplica;
import dev.switchyard.simulator.node.LedgerReplica;
import dev.switchyard.simulator.world.World;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The liveness phase: once the faults end, every call is answered, every window seals, and the replicas agree. */
final class Recovery {
    private static final long HOUR_S = 3600;
    private static final int INVOICES = 40;

    private final Simulation simulation;
    private final World world;
    private final Referee referee;
    private final Set<String> patched = new HashSet<>();
    /** By version, the answer to the last patch that was sent from here. */
    private final Map<String, CompletableFuture<Void>> answers = new HashMap<>();

    private boolean isAsking;

    Recovery(Simulation simulation) {
        this.simulation = simulation;
        world = simulation.world;
        referee = simulation.referee;
    }

    void demand() {
        simulation.await("log time to follow real time", () -> world.realMs() / 1000 - referee.decisions.timeS() <= 1);
        if (simulation.stored != null) {
            simulation.stored.demandDelivery();
        }
        simulation.await("every call to be answered", () -> simulation.client.unanswered() == 0);
        simulation.await("the restore", () -> referee.ledger().reads().history().isPresent());
        simulation.await(
                "builds to load",
                () -> versions()
                        .allMatch(version -> version.trial() == null && version.stage() != JobVersion.Stage.LOADING));
        simulation.await("windows to seal", () -> {
            patchFailingVersions();
            return referee.events.windows().stream().allMatch(referee.ledger().reads()::isSealed);
        });

        simulation.await(
                "long work to end",
                () -> simulation.followedWork == 0
                        && referee.ledger().reads().corrections().work().isEmpty());
        simulation.await("backfills to become adjustments", () -> {
            patchFailingVersions();
            replaceFailingRestaters();
            replaceFailingBases();
            replaceAbsentOwners();
            return referee.adjustments.areAllRecorded();
        });
        correctionsEnd();
        invoicesCome();
        replicasAgree();
    }

    /** The cluster mends by itself what it can. As the manual says, an operator abandons the rest. */
    private void correctionsEnd() {
        Window always = new Window(world.realMs() / 1000 / HOUR_S * HOUR_S * 2, 0);

        simulation.await("corrections to end", () -> {
            Unfinished left = referee.ledger().reads().corrections().unfinished();
            if (left.any() && !isAsking) {
                isAsking = true;
                new Restater(simulation).abandon(Target.of(always), reply -> isAsking = false);
            }
            return !left.any();
        });
    }

    private void invoicesCome() {
        Accountant accountant = new Accountant(simulation);
        int[] left = {INVOICES};
        for (int i = 0; i < INVOICES; i++) {
            Accountant.Wanted wanted = accountant.choose();
            simulation.client.machine.after(40L * i, () -> accountant.readUsage(wanted));
            if (i % 2 == 0) {
                left[0]--;
                continue;
            }
            simulation.client.machine.after(
                    40L * i,
                    () -> world.scripts.start(simulation.client.machine, () -> {
                        accountant.export(wanted);
                        left[0]--;
                    }));
        }
        simulation.await("invoices", () -> left[0] == 0);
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

    /** No patch reaches a retired base, which still judges its guards' backfills. */
    private void replaceFailingBases() {
        ControlState control = referee.decisions.state();
        List<Head> heads = referee.ledger().reads().corrections().heads();
        Billers.retiredBases(
                        control.timeline().routing(),
                        control.config().builds().keySet(),
                        control.config().keptBuilds().keySet(),
                        control.settings)
                .filter(base -> !isAsking && fails(base) && stillSpeaks(base, heads))
                .filter(base -> referee.adjustments.awaitingBackfills().stream()
                        .anyMatch(window -> base.tenantsIn(window).any()))
                .findFirst()
                .ifPresent(base -> {
                    isAsking = true;
                    new Restater(simulation).handOver(base, () -> isAsking = false);
                });
    }

    private boolean fails(Head kept) {
        return Objects.requireNonNull(
                        referee.decisions.state().config().keptBuilds().get(kept.build()))
                .settings()
                .containsKey("fails_on");
    }

    /** No patch reaches a build that has restated. */
    private void replaceFailingRestaters() {
        for (Head head : referee.ledger().reads().corrections().ownHeads()) {
            if (!isAsking
                    && Head.of(
                                    head.target(),
                                    referee.ledger().reads().corrections().heads())
                            .equals(Optional.of(head))
                    && fails(head)) {
                isAsking = true;
                new Restater(simulation).handOver(head, () -> isAsking = false);
            }
        }
    }

    /** As {@code status} asks, where only a build that fails or is gone has an owner's levels. */
    private void replaceAbsentOwners() {
        ControlState control = referee.decisions.state();
        List<Head> heads = referee.ledger().reads().corrections().heads();
        Routing all = control.timeline().routing();
        Set<String> deployed = control.config().builds().keySet();
        Stream<Head> failing = Stream.concat(
                        AbsentOwners.retired(all, deployed, control.settings),
                        AbsentOwners.formerBases(all, control.settings))
                .filter(this::fails);
        for (Head owner : Stream.concat(failing, heads.stream().filter(Head::namesAbsentOwner))
                .toList()) {
            if (!isAsking && stillSpeaks(owner, heads)) {
                isAsking = true;
                new Restater(simulation).handOver(owner, () -> isAsking = false);
            }
        }
    }

    private boolean stillSpeaks(Head owner, List<Head> heads) {
        if (owner.owned() == null) {
            return Head.of(
                            owner.target(),
                            heads.stream().filter(head -> head.owned() == null).toList())
                    .map(Head::cameWithBackup)
                    .orElse(true);
        }
        List<Long> sizesS = referee.decisions.state().settings.windowsS();
        return heads.stream()
                .skip(heads.indexOf(owner) + 1L)
                .map(later -> later.cells(sizesS))
                .reduce(owner.cells(sizesS), Cells::minus)
                .any();
    }

    /** A base's patch may be refused only for a patch of its candidate that was sent from here and overlaps it. It must pass after that. */
    private void patch(String version) {
        List<CompletableFuture<Void>> earlier =
                answers.values().stream().filter(CompletableFuture::isDone).toList();
        CompletableFuture<Void> answer = new CompletableFuture<>();
        answers.put(version, answer);
        simulation.client.command(new Command.Patch(version, null, Map.of("fails_on", ""), null), outcome -> {
            answer.complete(null);
            if (outcome.succeeded() || outcome.message().contains("replaced this build")) {
                return;
            }
            Optional<CompletableFuture<Void>> inTheWay = answers.entrySet().stream()
                    .filter(other -> outcome.message()
                            .startsWith(other.getKey() + "'s new build is loading, and its windows have " + version
                                    + "'s rows"))
                    .map(Map.Entry::getValue)
                    .filter(other -> earlier.stream().noneMatch(done -> done == other))
                    .findAny();
            Violation.unless(inTheWay.isPresent(), "a healthy cluster refused a patch: %s", outcome);
            var unused = inTheWay.orElseThrow().thenRun(() -> patch(version));
        });
    }

    /** Each replica came by its own path of crashes and snapshots. */
    private void replicasAgree() {
        Cluster cluster = simulation.cluster;
        simulation.await(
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
}
