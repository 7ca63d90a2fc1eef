package dev.switchyard.simulator;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.Config;
import dev.switchyard.core.control.ControlEntry;
import dev.switchyard.core.control.Plan;
import dev.switchyard.core.control.Ramp;
import dev.switchyard.core.control.cluster.Tokens;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.Settings;
import dev.switchyard.simulator.check.Decisions;
import dev.switchyard.simulator.node.Node;
import dev.switchyard.simulator.world.World;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Gives random commands, most of which make sense when they are given. */
final class Operator {
    private static final List<Map<String, String>> JOBS = List.of(
            Map.of(),
            Map.of("scale", "1000", "gauges", "on"),
            Map.of("scale", "0.001", "fee", "0.25"),
            Map.of("free", "calls", "gauges", "on"),
            Map.of("scale", "7", "fails_on", Traffic.RARE_METER));

    /** Right on nearly all events, so that they often pass the shadow phase. */
    private static final List<Map<String, String>> SUBTLE_JOBS = List.of(
            Map.of("surcharge_on", Traffic.RARE_ID),
            Map.of("surcharge_on", Traffic.LATE_ID),
            Map.of("surcharge_on", Traffic.LATE_ID, "fee", "0.25", "gauges", "on"));

    private static final List<String> JARS =
            List.of(Objects.requireNonNull(Simulation.FIRST_JOB.jarSha256()), Tokens.hash("another jar"));

    private static final List<String> ADDED_METERS = List.of("fees", "gauge");

    /** A surcharge passes these in a large row, and not in a small one. */
    private static final List<String> WITH_BOUNDS =
            Stream.concat(ADDED_METERS.stream(), Stream.of("calls=0%..50%")).toList();

    private final World world;
    private final Client client;
    private final Decisions decisions;
    private final long smallestS;
    private final boolean likesPlans;
    private final boolean likesGuards;

    /** Its guards then have a tolerance, and its candidates may spell users otherwise. */
    private final boolean countsUsers;

    /** Its candidates then give a discount that their guards' tolerance allows, and a surcharge on a few backfills. */
    private final boolean givesDiscounts;

    private int deployed = 1;

    Operator(World world, Settings settings, Client client, Decisions decisions) {
        this.world = world;
        this.client = client;
        this.decisions = decisions;
        smallestS = settings.smallestS();
        likesPlans = world.chance(0.5);
        countsUsers = Objects.requireNonNull(decisions.state().config().version("v1"))
                .build()
                .settings()
                .containsKey("users");
        likesGuards = countsUsers || world.chance(0.35);
        givesDiscounts = likesGuards && likesPlans && world.dwellsOnCorrections;
    }

    void start(BooleanSupplier wanted, boolean restored) {
        while (restored && decisions.state().config().version("v" + (deployed + 1)) != null) {
            deployed++;
        }
        give(deploy());
        // A cut that is slow enough to be torn is discarded if a command falls into it.
        int leisure = world.archives ? world.oneOf(List.of(1, 2, 4)) : 1;
        client.machine.every((long) leisure * world.between(900, 3000), wanted, () -> give(next()));
        client.machine.every(100, wanted, this::raceThePlan);
        client.machine.every(world.between(1000, 9000), wanted, this::uploadAChunk);
        if (likesGuards && world.chance(0.4)) {
            client.machine.every(1000, wanted, this::outliveAGuard);
        } else if (givesDiscounts) {
            client.machine.every(3000, wanted, this::changeTheDiscount);
        } else if (likesGuards && world.dwellsOnCorrections) {
            client.machine.every(500, wanted, this::failToPatchACandidate);
        }
        if (restored && world.chance(0.5)) { // While incomplete windows are still unsealed.
            client.machine.after(
                    world.between(1000, 8000),
                    () -> give(new Command.Patch("v1", null, Map.of("scale", "5"), null, true)));
        }
    }

    private void give(Command command) {
        client.command(command.endingLevels(true), outcome -> {});
    }

    private Command next() {
        Config config = decisions.state().config();
        String version = world.oneOf(List.copyOf(config.builds().keySet())).replace("+trial", "");
        Ramp ramp = config.ramp();
        boolean midway = ramp != null && ramp.phase() == Status.Phase.MANUAL && world.chance(0.8);
        String candidate =
                ramp != null && midway ? ramp.candidate() : version.equals(config.base()) ? "v" + deployed : version;
        Plan plan = config.livePlan();
        if (plan != null && world.chance(0.05)) {
            return repair(world.oneOf(List.of(config.base(), plan.command().version())), config);
        }
        if (plan != null && world.chance(0.9)) {
            return plan.pausedAtS() != 0 ? new Command.Resume() : new Command.Retire(version);
        }
        if (world.chance(0.1)) {
            return anyCommand(version);
        }
        if (likesGuards && plan == null && world.chance(0.7)) {
            return guardedPlan(config);
        }
        if (world.chance(0.15)) {
            return repair(version, config);
        }
        if (likesPlans && world.chance(0.6)) {
            return Command.RampStart.of(
                    candidate,
                    List.of(5.0, 25.0, 50.0, 75.0, 100.0),
                    smallestS * world.between(4, 12),
                    world.chance(0.7));
        }
        return switch (world.between(0, 11)) {
            case 0 -> deploy();
            case 1, 2 -> new Command.Rollback();
            case 3, 4 -> new Command.Retire(version);
            case 5 ->
                new Command.Patch(
                        version, null, Map.of("fails_on", world.oneOf(List.of("", "", Traffic.RARE_METER))), null);
            default ->
                new Command.RampSet(
                        candidate,
                        world.oneOf(List.of(1.0, 30.0, 50.0, 80.0, 100.0)),
                        world.oneOf(List.of(Command.By.values())),
                        List.of(),
                        List.of(),
                        config.revision() % 5 == 0 ? secondBoundary() : null);
        };
    }

    private Instant secondBoundary() {
        return Instant.ofEpochSecond((decisions.state().timeS() / smallestS + 2) * smallestS);
    }

    /** Uploads are repeated, overlap and break off. The founding jar is among them. */
    private void uploadAChunk() {
        client.upload(new ControlEntry.JarChunk(world.oneOf(JARS), world.between(0, 1), 2));
    }

    /** With no regard to whether it makes sense. */
    private Command anyCommand(String version) {
        return switch (world.between(0, 5)) {
            case 0 -> new Command.Patch(version, world.oneOf(JARS), Map.of(), null, world.chance(0.5));
            case 1 -> new Command.Retire(version);
            case 2 -> new Command.Waive(version);
            case 3 -> Command.RampStart.of(version, List.of(100.0), 0, world.chance(0.5));
            // All but a bucket or none.
            case 4 -> new Command.RampSet(version, 99.99, Command.By.BUCKETS, List.of("big"), List.of());
            default -> new Command.RampSet(version, 99.99, Command.By.BUCKETS, List.of(), List.of("big"));
        };
    }

    private Command deploy() {
        if (givesDiscounts) {
            Config config = decisions.state().config();
            Map<String, String> job = new TreeMap<>(
                    Objects.requireNonNull(config.builds().get(config.base())).settings());
            job.putAll(
                    Map.of("scale", "0.9", "surcharge_on", Traffic.LATE_ID + world.oneOf(List.of("a", "e1", "none"))));
            return new Command.Deploy("v" + ++deployed, null, job);
        }
        if (countsUsers) {
            return new Command.Deploy(
                    "v" + ++deployed,
                    null,
                    Map.of("users", world.oneOf(List.of("name ", "email ")), "surcharge_on", Traffic.RARE_ID));
        }
        return new Command.Deploy("v" + ++deployed, null, world.oneOf(likesGuards ? SUBTLE_JOBS : JOBS));
    }

    /** For the newest version, or first deploys one if that has been repaired. */
    private Command guardedPlan(Config config) {
        Build newest = config.builds().get("v" + deployed);
        if (newest != null && !newest.settings().containsKey("surcharge_on")) {
            return deploy();
        }
        return new Command.RampStart(
                "v" + deployed,
                List.of(60.0, 100.0),
                smallestS * world.between(1, 6),
                Command.By.BUCKETS,
                false,
                givesDiscounts ? 40 : countsUsers ? 1 : 0,
                config.revision() % 3 == 0 ? WITH_BOUNDS : ADDED_METERS,
                List.of(),
                List.of());
    }

    private Command repair(String version, Config config) {
        Ramp ramp = config.ramp();
        return switch (world.between(0, 7)) {
            case 0 -> new Command.Waive(ramp == null ? version : ramp.candidate());
            case 1, 2 -> new Command.Rollback(true);
            case 3 -> new Command.Patch(version, null, Map.of(), config.base(), true);
            case 4 ->
                world.chance(0.7)
                        ? new Command.Patch(version, null, Map.of("fails_on", ""), null, true)
                        : patchThatCannotLoad(version);
            default -> rescale(version);
        };
    }

    /** Rolls back and moves the candidate on at once, so that its guard is left with windows that it may only repair. */
    private void outliveAGuard() {
        Ramp ramp = decisions.state().config().ramp();
        if (ramp == null || ramp.guard() == 0 || ramp.phase() != Status.Phase.RAMPING || world.chance(0.6)) {
            return;
        }
        client.command(new Command.Rollback(), rolledBack -> {
            give(
                    switch (world.between(0, 4)) {
                        case 0, 1 -> Command.RampSet.of(ramp.candidate(), 60, Command.By.BUCKETS);
                        case 2, 3 -> rescale(ramp.candidate());
                        default -> patchThatCannotLoad(ramp.candidate());
                    });
            if (world.chance(0.5)) {
                give(rescale(ramp.from()));
            }
        });
    }

    /** Its guard may find a difference only afterwards, and must then still replace the build. */
    private void failToPatchACandidate() {
        Ramp ramp = decisions.state().config().ramp();
        if (ramp != null && ramp.guard() != 0 && ramp.phase() == Status.Phase.RAMPING && world.chance(0.15)) {
            client.command(new Command.Rollback(), rolledBack -> give(patchThatCannotLoad(ramp.candidate())));
        }
    }

    private void changeTheDiscount() {
        Ramp ramp = decisions.state().config().ramp();
        if (ramp != null && ramp.phase() == Status.Phase.RAMPING && world.chance(0.5)) {
            give(new Command.Patch(ramp.candidate(), null, Map.of("scale", "0." + world.between(70, 99)), null, true));
        }
    }

    private Command patchThatCannotLoad(String version) {
        return new Command.Patch(version, null, Map.of(Node.BROKEN, "yes"), null, world.chance(0.3));
    }

    private Command rescale(String version) {
        return new Command.Patch(
                version, null, Map.of("scale", String.valueOf(world.between(2, 9))), null, world.chance(0.7));
    }

    /** Pauses or rolls back at about the moment that the plan's next step is proposed. */
    private void raceThePlan() {
        Plan plan = decisions.state().config().livePlan();
        if (plan == null || plan.pausedAtS() != 0 || plan.doneAtS().isEmpty()) {
            return;
        }
        long untilStepMs = 1000 * (plan.dueS() - smallestS) - world.realMs();
        if (untilStepMs < 0 && untilStepMs > -800 && world.chance(0.12)) {
            give(world.chance(0.7) ? new Command.Pause() : new Command.Rollback());
        }
    }
}
