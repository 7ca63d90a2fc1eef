package dev.switchyard.server.audit;

import dev.switchyard.core.restate.Obstacle;
import dev.switchyard.core.restate.Restatement;
import dev.switchyard.core.restate.Turn;
import dev.switchyard.core.revision.Cut;
import dev.switchyard.core.revision.Revise;
import dev.switchyard.core.revision.Target;
import dev.switchyard.core.revision.Work;
import dev.switchyard.core.revision.WorkStep;
import dev.switchyard.core.worker.Build;
import dev.switchyard.server.http.Request;
import dev.switchyard.server.http.Response;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the long work at which this node has its turn, shows the ledger that it is alive, and while it is on duty takes over
 * what has fallen silent. A wrong guess that a node is dead only wastes work, since the ledger ends its turn first.
 */
public final class WorkDesk {
    public static final long LOOK_EVERY_MS = 2_000;

    private static final long SILENT_S = 10;
    private static final long FIRST_REST_MS = 250;
    private static final int MOST_DOUBLINGS = 6;

    /** After so many turns with no progress it is taken to be in trouble. */
    static final int FEW_TRIES = 6;

    /** It then goes on for so long, unless its job keeps killing its worker. */
    private static final long MOST_TROUBLE_S = 3600;

    /** This node's hold on some work. */
    private static final class Hold {
        volatile long turn;
        volatile long uselessTurn;

        Hold(long turn) {
            this.turn = turn;
        }
    }

    final RemoteRestating node;
    private final String clusterId;
    private final Predicate<String> hasToken;
    private final Executor threads;
    private final BooleanSupplier isOnDuty;
    private final Map<Long, Hold> held = new ConcurrentSkipListMap<>();

    /**
     * @param threads run the work, as the node's caller
     * @param isOnDuty true on about one node at a time
     */
    public WorkDesk(
            RemoteRestating node,
            String clusterId,
            Predicate<String> hasToken,
            Executor threads,
            BooleanSupplier isOnDuty) {
        this.node = node;
        this.clusterId = clusterId;
        this.hasToken = hasToken;
        this.threads = threads;
        this.isOnDuty = isOnDuty;
    }

    Work.Asked asked(Request request, Work.Kind kind, Target target, @Nullable Build build) {
        return new Work.Asked(
                node.newId(),
                kind,
                target,
                build == null ? null : build.id(),
                request.flag("end_levels"),
                request.flag("keep_rows"),
                request.grant().name(),
                clusterId);
    }

    /** Takes the first turn at what has been started, unless that is earlier work which serves the request too. */
    Work adopt(Work started, Work.Asked asked) {
        if (started.id() == asked.id()) {
            hold(asked, asked.id());
        }
        return started;
    }

    private void hold(Work.Asked asked, long turn) {
        Hold hold = new Hold(turn);
        held.put(asked.id(), hold);
        threads.execute(() -> {
            try {
                carryOut(asked, hold);
            } catch (Turn.Over | Obstacle e) {
                // It is another's, or will be once it has been silent.
            } finally {
                held.remove(asked.id(), hold);
            }
        });
    }

    private void carryOut(Work.Asked asked, Hold hold) {
        RemoteRestating host = node.onlyWhile(() -> isAllowed(asked), () -> hold.uselessTurn != hold.turn);
        while (true) {
            Cut begun = node.cut();
            Turn turn = new Turn(host, asked.id(), hold.turn, begun);
            try {
                requireHope(turn.work());
                turn.finish(Response.json(resultOf(turn, host, begun)).body());
                return;
            } catch (Obstacle e) {
                String why = isAllowed(asked) ? String.valueOf(e.getMessage()) : RemoteRestating.REVOKED;
                if (!e.isPassing() || !isAllowed(asked)) {
                    // A refusal after its swap, as of a revoked token, must not say that nothing has changed.
                    boolean isSure = asked.kind() != Work.Kind.RESTATE
                            || (e.isRefusal()
                                    && node.cut().publishedBy(asked.id()).isEmpty());
                    end(asked.id(), hold, new Work.Outcome(isSure ? 409 : 503, why, 0));
                    return;
                }
                node.await(node.pause(
                        FIRST_REST_MS << Math.min(MOST_DOUBLINGS, turn.work().tries())));
                hold.turn = take(asked.id(), hold.turn, why);
            }
        }
    }

    private void end(long id, Hold hold, Work.Outcome outcome) {
        node.revise(new Revise.OfWork(id, hold.turn, new WorkStep.End(outcome)));
    }

    private long take(long id, long turn, String why) {
        long next = node.newId();
        node.revise(new Revise.OfWork(id, turn, new WorkStep.Take(next, why)));
        return next;
    }

    /** A restore replaces all tokens, which revokes none. */
    private boolean isAllowed(Work.Asked asked) {
        return !asked.clusterId().equals(clusterId) || hasToken.test(asked.token());
    }

    private static void requireHope(Work work) {
        String trouble = String.valueOf(work.trouble());
        if (work.tries() > FEW_TRIES
                && work.published() == null
                && (trouble.contains(Obstacle.WORKER_DIED)
                        || work.heardS() > work.progress().atS() + MOST_TROUBLE_S)) {
            throw Obstacle.unsure("it has been tried " + work.tries() + " times with no progress: " + trouble);
        }
    }

    private static Object resultOf(Turn turn, RemoteRestating host, Cut begun) {
        Work.Asked asked = turn.work().asked();
        String build = asked.build();
        if (asked.kind() == Work.Kind.AUDIT) {
            return new Audit(host, asked.target(), build == null ? null : Build.versionOf(build)).run(asked.id());
        }
        String version = Build.versionOf(Objects.requireNonNull(build));
        Build code = Stream.of(host.builds().get(version), host.keptBuilds().get(build))
                .filter(known -> known != null && known.id().equals(build))
                .findFirst()
                .orElseThrow(() -> {
                    String patched = begun.objectionTo(Map.of(version, build));
                    // This node's copy of the builds may be old.
                    return patched == null && turn.work().tries() < FEW_TRIES / 2
                            ? Obstacle.passing("its node does not know the build " + build)
                            : Obstacle.unsure(patched == null ? version + " has been patched or retired" : patched);
                });
        return new Restatement(host, version, code).goOn(turn);
    }

    /** Call it every {@link #LOOK_EVERY_MS}. It does not block. */
    public void look() {
        held.forEach(this::beat);
        if (node.hasLongWork() && isOnDuty.getAsBoolean()) {
            var unused = node.ledger
                    .work()
                    .standing()
                    .thenAccept(now -> now.work().stream()
                            .filter(work -> work.outcome() == null
                                    && now.timeS() > work.heardS() + SILENT_S
                                    && !held.containsKey(work.id()))
                            .forEach(this::takeOver));
        }
    }

    private void beat(long id, Hold hold) {
        long turn = hold.turn;
        var unused = node.ledger
                .adjustments()
                .revise(new Revise.OfWork(id, turn, new WorkStep.Beat()))
                .thenAccept(cut -> {
                    boolean isUseful = cut.work(id)
                            .filter(work -> work.turn() == turn)
                            .filter(work -> work.asked().kind() != Work.Kind.RESTATE
                                    || work.published() != null
                                    || cut.draft(id).isPresent())
                            .isPresent();
                    if (!isUseful) {
                        hold.uselessTurn = turn;
                    }
                });
    }

    private void takeOver(Work silent) {
        long next = node.newId();
        Revise take = new Revise.OfWork(silent.id(), silent.turn(), new WorkStep.Take(next, "its node fell silent"));
        var unused = node.ledger
                .adjustments()
                .revise(take)
                .thenAccept(cut -> cut.work(silent.id())
                        .filter(work -> work.turn() == next)
                        .ifPresent(work -> hold(work.asked(), next)));
    }
}
