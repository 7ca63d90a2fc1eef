package dev.switchyard.simulator;

import dev.switchyard.core.control.Command;
import dev.switchyard.simulator.node.Cluster;
import dev.switchyard.simulator.node.Node;
import dev.switchyard.simulator.world.Machine;
import dev.switchyard.simulator.world.World;
import java.time.Instant;
import java.util.List;

/**
 * Wrong wall clocks, and machines that lose their elapsed time. One clock may be off by anything at any time. All may
 * jump at once, except where nothing could tell the jump from an outage.
 */
final class ClockFaults {
    private static final long YEAR_MS = 365 * 86_400_000L;
    private static final long UNVOUCHED_MS = 6 * 3_600_000;

    private final Simulation simulation;
    private final World world;
    private final Cluster cluster;
    private final Machine badClock;
    /** With no witness, a jump that has reached one clock and a fast clock would be two wrong clocks of three. */
    private final boolean unwitnessedJumps;

    private long badSkewMs;
    private long jumpMs;
    /** Once an operator may have to confirm the time, only jumps that the operator would notice are fair. */
    private boolean confirming;

    ClockFaults(Simulation simulation) {
        this.simulation = simulation;
        world = simulation.world;
        cluster = simulation.cluster;
        badClock = world.oneOf(cluster.control).machine;
        unwitnessedJumps = world.chance(0.5);
        simulation.client.machine.every(2300, () -> true, this::confirmIfStopped);
    }

    void stepOne() {
        badSkewMs = (unwitnessedJumps ? -1 : world.oneOf(List.of(-1, 1)))
                * world.oneOf(List.of(0L, 700L, 90_000L, 86_400_000L));
        world.note(badClock.name + "'s clock is off by " + badSkewMs + " ms");
        setClocks();
    }

    /** Makes all clocks jump, or puts them right again. */
    void jumpAll() {
        if (jumpMs != 0) {
            jumpMs = 0;
        } else if (!confirming && allCanVouch()) {
            jumpMs = world.oneOf(List.of(-YEAR_MS, -50_000L, 50_000L, 7_200_000L, YEAR_MS));
        } else if (unwitnessedJumps && simulation.referee.decisions.timeS() > 0) {
            jumpMs = YEAR_MS;
        }
        world.note("all clocks are off by " + jumpMs + " ms");
        setClocks();
    }

    void restartMachine(Node node) {
        if (isRestartFair()) {
            node.forgetElapsedTime();
        }
    }

    /** The operator has a right watch, and is needed only if every machine has lost its elapsed time. */
    private void confirmIfStopped() {
        long timeS = simulation.referee.decisions.timeS();
        boolean unwitnessed = cluster.nodes.stream().noneMatch(Node::canVouchForTime);
        if (timeS > 0 && world.realMs() - timeS * 1000 > UNVOUCHED_MS && unwitnessed) {
            confirming = true;
            simulation.client.command(new Command.ConfirmTime(Instant.ofEpochMilli(world.realMs())), outcome -> {});
        }
    }

    private boolean allCanVouch() {
        return cluster.nodes.stream().allMatch(Node::canVouchForTime);
    }

    void heal() {
        badSkewMs = 0;
        jumpMs = 0;
        setClocks();
    }

    private boolean isRestartFair() {
        return jumpMs == 0 || (unwitnessedJumps && jumpMs == YEAR_MS);
    }

    private void setClocks() {
        cluster.nodes.forEach(node -> node.machine.clockSkewMs = jumpMs);
        badClock.clockSkewMs += badSkewMs;
    }
}
