package dev.switchyard.core.control.leader;

import dev.switchyard.core.control.Change;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.CommandCheck;
import dev.switchyard.core.control.ControlState;
import dev.switchyard.core.control.JobVersion;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.control.Recomputes;
import dev.switchyard.core.control.Request;
import dev.switchyard.core.control.cluster.NodeReports;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.MeterDefinitions;
import dev.switchyard.protocol.ClusterVersion;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sees each command through the rules and the log, and answers it once its outcome is committed. */
final class CommandDesk {
    private static final int MAX_OPEN = 256;
    /** By then no node that is in touch still runs the build from before a patch. */
    private static final long WORKERS_LIMIT_MS = Build.HANDOVER_MS + 5_000;

    /** How long a patch waits for a recompute that is in its way. */
    private static final long RECOMPUTE_LIMIT_S = 20;

    private final ControlState state;
    private final NodeReports census;
    private final BuildWatch builds;
    private final Consumer<Request> propose;
    private final Predicate<String> isRecomputing;
    private final Predicate<String> isReplaying;
    private final Map<String, Open> open = new LinkedHashMap<>();

    private static final class Open {
        final Request request;
        Consumer<Outcome> reply;
        boolean inLog;
        long takenAtS;

        @Nullable
        Outcome outcome;

        long revision;
        long sinceMs;

        Open(Request request, Consumer<Outcome> reply) {
            this.request = request;
            this.reply = reply;
        }
    }

    CommandDesk(
            ControlState state,
            NodeReports census,
            BuildWatch builds,
            Consumer<Request> propose,
            Predicate<String> isRecomputing,
            Predicate<String> isReplaying) {
        this.isReplaying = isReplaying;
        this.state = state;
        this.census = census;
        this.builds = builds;
        this.propose = propose;
        this.isRecomputing = isRecomputing;
    }

    void take(Request request, Consumer<Outcome> reply) {
        // A restore's steps come by a route of their own. The check keeps them from the operators' one.
        Outcome invalid = request.command() instanceof Command.OfRestore
                ? null
                : CommandCheck.invalid(request.command(), state.settings);
        Open again = open.get(request.id());
        String tooNew = invalid == null ? whyAheadOfCluster(request.command()) : null;
        if (invalid != null) {
            reply.accept(invalid);
        } else if (tooNew != null) {
            reply.accept(Outcome.refused(tooNew + " until you run `switchyard upgrade finalize`"));
        } else if (again != null) {
            again.reply = again.reply.andThen(reply);
        } else if (open.size() >= MAX_OPEN && state.answer(request.id()) == null) {
            reply.accept(Outcome.refused("too many commands are under way; try again"));
        } else {
            Open command = new Open(request, reply);
            // An earlier leader may have taken it at any time.
            command.takenAtS = state.answer(request.id()) == null ? state.timeS() : 0;
            open.put(request.id(), command);
            submit(command);
        }
    }

    /** Why it must wait for version 3, or null. Until then, a node may step back to a release that could not read or run it. */
    private @Nullable String whyAheadOfCluster(Command command) {
        if (state.timeline().routing().clusterVersion() >= ClusterVersion.THIRD) {
            return null;
        }
        if (command instanceof Command.CreateToken create && create.acks() != null) {
            return "no token can ask for stored acks";
        }
        boolean needsThird = command instanceof Command.Deploy deploy
                ? MeterDefinitions.needThirdVersion(deploy.jarSha256(), deploy.settings())
                : command instanceof Command.Patch patch
                        && MeterDefinitions.needThirdVersion(patch.jarSha256(), patch.settings());
        return needsThird ? "only a level may have 'otherwise'" : null;
    }

    void applied(Change.Order order, long nowMs) {
        Open command = open.get(order.request().id());
        if (command == null || command.outcome != null) {
            return;
        }
        command.outcome = state.answer(order.request().id());
        command.revision = state.config.revision();
        command.sinceMs = nowMs;
        if (command.outcome == null) {
            submit(command); // Another change came first, or its decision was lost, so it is prepared afresh.
        } else {
            answerIfSettled(command, command.outcome, nowMs);
        }
    }

    void poll(long nowMs) {
        for (Open command : List.copyOf(open.values())) {
            if (command.outcome != null) {
                answerIfSettled(command, command.outcome, nowMs);
            } else if (!command.inLog) {
                submit(command);
            }
        }
    }

    /** Whether a patch's new build may still be loading or replaying. */
    boolean awaitsPatch() {
        return open.values().stream().anyMatch(command -> command.request.command() instanceof Command.Patch);
    }

    private void submit(Open command) {
        // Before the first tick there is no next boundary for an epoch to start at.
        String replaying = recomputeInTheWayOf(command.request);
        command.inLog = state.timeS() > 0 && replaying == null;
        if (command.inLog) {
            propose.accept(command.request);
        } else if (replaying != null && state.timeS() > command.takenAtS + RECOMPUTE_LIMIT_S) {
            open.remove(command.request.id());
            command.reply.accept(Outcome.refused(replaying
                    + "'s windows are being computed again, and this build would compute the rest;"
                    + " try again once that is done, or add --recompute, or first run: switchyard waive " + replaying));
        }
    }

    /** The version whose earlier events a patch with no recompute would bill. One that is stuck needs its fix all the same. */
    private @Nullable String recomputeInTheWayOf(Request request) {
        if (!(request.command() instanceof Command.Patch patch)
                || patch.recompute()
                || state.answer(request.id()) != null) {
            return null;
        }
        String name = patch.version();
        JobVersion version = state.config.version(name);
        return version != null && version.trial() == null && isReplaying.test(name) ? name : null;
    }

    private void answerIfSettled(Open command, Outcome outcome, long nowMs) {
        Outcome settled = outcome.succeeded() ? settled(command, outcome, nowMs) : outcome;
        if (settled != null && !awaitsRecompute(command, settled, nowMs)) {
            open.remove(command.request.id());
            command.reply.accept(unlessAbandoned(command, settled));
        }
    }

    private Outcome unlessAbandoned(Open command, Outcome outcome) {
        LedgerOrder last = new Recomputes(state.timeline, state.settings)
                .lastOrder(outcome.reply().path("recomputed").asText());
        return last != null && last.kind() == LedgerOrder.Kind.RELEASE && last.atS() >= command.takenAtS
                ? new Outcome(
                        outcome.kind(), outcome.message() + "; but that has been abandoned since", outcome.reply())
                : outcome;
    }

    /** A short recompute is done when its command returns. A long one goes on, and status follows it. */
    private boolean awaitsRecompute(Open command, Outcome outcome, long nowMs) {
        String version =
                outcome.succeeded() ? outcome.reply().path("recomputed").asText() : "";
        return !version.isEmpty()
                && (state.unfenced().contains(version)
                        || (nowMs - command.sinceMs <= WORKERS_LIMIT_MS && isRecomputing.test(version)));
    }

    /** Null while nodes have yet to act on a command that its caller will rely on at once. */
    private @Nullable Outcome settled(Open command, Outcome outcome, long nowMs) {
        Command kind = command.request.command();
        if (kind instanceof Command.CreateToken || kind instanceof Command.RevokeToken) {
            boolean everywhere = census.complete(state.roster, nowMs)
                    && census.allUp(nowMs).stream().allMatch(node -> node.beat().configRevision() >= command.revision);
            return everywhere || nowMs - command.sinceMs > 2 * NodeReports.DOWN_AFTER_MS ? outcome : null;
        }
        if (!(kind instanceof Command.Deploy || kind instanceof Command.Patch)) {
            return outcome;
        }
        String name = outcome.reply().path("version").asText();
        String build = outcome.reply().path("build").asText();
        JobVersion version = state.config.version(name);
        if (version != null
                && version.loading() != null
                && version.loading().id().equals(build)) {
            command.sinceMs = nowMs;
            return null;
        }
        if (version == null || !version.build().id().equals(build)) {
            // Only a build that never ran has an answer of its own.
            Outcome refused = state.answer(build);
            return refused != null ? refused : state.unfenced().contains(name) ? null : outcome;
        }
        if (kind instanceof Command.Patch) {
            return state.unfenced().contains(name) ? null : outcome;
        }
        return builds.readyEverywhere(name, build, nowMs) || nowMs - command.sinceMs > WORKERS_LIMIT_MS
                ? outcome
                : null;
    }
}
