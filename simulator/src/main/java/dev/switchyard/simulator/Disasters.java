package dev.switchyard.simulator;

import dev.switchyard.core.restore.StateCut;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.simulator.check.NothingIsLost;
import dev.switchyard.simulator.check.Usage;
import dev.switchyard.simulator.world.RealFiles;
import dev.switchyard.simulator.world.Scripts;
import dev.switchyard.simulator.world.World;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A cluster with an archive is lost in the midst of its troubles, and restored, and mostly that one is too. One that is lost before its
 * first cut is restored from the same archive again. Backups may come before or after.
 */
final class Disasters {
    private static final int RESENT_AT_ONCE = 20;
    private static final long LOOK_EVERY_MS = 200;

    private final World world;
    private final NothingIsLost senders = new NothingIsLost();
    private Simulation current;
    private @Nullable Archive last;
    private int restores;

    private Disasters(Simulation first) {
        current = first;
        world = first.world;
    }

    /** Returns the last cluster, and throws if a promise breaks. */
    static Simulation run(long seed, Consumer<String> trace) {
        Simulation first = Simulation.of(seed, world -> world.archives = true, trace);
        try (RealFiles unusedFiles = first.world.files;
                Scripts unusedScripts = first.world.scripts) {
            return new Disasters(first).run();
        }
    }

    private Simulation run() {
        current.await(
                "the newest cluster version",
                () -> current.referee.decisions.state().timeline().routing().clusterVersion() >= ClusterVersion.THIRD);
        if (world.chance(0.1)) {
            move();
        }
        for (int left = world.oneOf(List.of(1, 2, 2, 3)); left > 0; left--) {
            loseAndRestore();
        }
        Archive own = new Archive(current);
        Faults faults = current.startTrouble();
        world.runFor(world.between(3_000, 15_000));
        faults.heal();
        current.await("the resends", senders::areAllAnswered);
        current.recover(faults);
        own.demandCutThrough(world.realMs() / 1000);
        senders.recovered(current.referee);
        current.referee.readers().follow(current.referee.ledger().reads());
        if (world.chance(0.1)) {
            move();
            current.recover(current.startTrouble());
        }
        return current;
    }

    private void move() {
        Faults faults = current.startTrouble();
        world.runFor(world.between(3_000, 15_000));
        current = world.chance(0.5) ? current.moveAsPlanned(faults) : current.moveAfterLoss(faults);
        followOnceRestored(current);
    }

    /** The backup's windows may expire before the next loss, and still be in the cut that is restored. */
    private static void followOnceRestored(Simulation moved) {
        if (moved.referee.ledger().reads().restoreProgress().done()) {
            moved.referee.readers().follow(moved.referee.ledger().reads());
        } else {
            moved.client.machine.after(LOOK_EVERY_MS, () -> followOnceRestored(moved));
        }
    }

    private void loseAndRestore() {
        Archive own = new Archive(current);
        Faults faults = current.startTrouble();
        world.runFor(last != null && world.chance(0.3) ? world.between(0, 6_000) : world.between(12_000, 35_000));
        if (!own.hasCut() && last == null) {
            faults.heal();
            own.demandCutThrough(0);
            world.runFor(world.between(0, 10_000));
        }
        current.stop();
        faults.heal();
        if (own.hasCut()) {
            own.close();
            last = own;
        }
        world.skip(world.oneOf(List.of(1_000L, 1_000L, 5_000L, 40_000L, 3_600_000L)));
        senders.lose(current.referee);
        current.referee.readers().lose(current.referee.ledger().reads(), world.realMs() / 1000);
        restore(Objects.requireNonNull(last));
    }

    private void restore(Archive archive) {
        StateCut cut = archive.choose();
        StoredAcks stored = current.stored;
        current = archive.restore(cut, current, "heir" + ++restores);
        if (stored != null) {
            stored.promises.restoredInto(current.referee, cut.getArchivedThroughS());
        }
        resendOnceRestored(current, senders.toResend(cut.getArchivedThroughS()), world.realMs() / 1000);
    }

    private void resendOnceRestored(Simulation heir, List<Usage> events, long restoredAtS) {
        if (!NothingIsLost.logsHaveReached(restoredAtS, heir.referee)) {
            heir.client.machine.after(LOOK_EVERY_MS, () -> resendOnceRestored(heir, events, restoredAtS));
            return;
        }
        boolean afterBackup = heir.cluster.charter.awaitsRestore();
        for (int from = 0; from < events.size(); from += RESENT_AT_ONCE) {
            heir.client.send(
                    events.subList(from, Math.min(events.size(), from + RESENT_AT_ONCE)),
                    true,
                    (event, verdict) -> senders.resent(event, verdict, afterBackup));
        }
    }
}
