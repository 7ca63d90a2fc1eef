package dev.switchyard.core.control.leader;

import dev.switchyard.core.control.Change;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.CommandCheck;
import dev.switchyard.core.control.ControlState;
import dev.switchyard.core.control.JobVersion;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.control.Request;
import dev.switchyard.core.control.cluster.NodeReports;
import dev.switchyard.core.worker.Build;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sees each command through the rules and the log, and answers it once its outcome is committed. */
final class CommandDesk {
    private static final int MAX_OPEN = 256;
    /** By then no node that is in touch still runs the build from before a patch. */
    private static final long WORKERS_LIMIT_MS = Build.HANDOVER_MS + 5_000;

    private final ControlState state;
    private final NodeReports census;
    private final BuildWatch builds;
    private final Consumer<Request> propose;
    private final Predicate<String> isRecomputing;
    private final Map<String, Open> open = new LinkedHashMap<>();

    private static final class Open {
        final Request request;
        Consumer<Outcome> reply;
        boolean inLog;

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
            Predicate<String> isRecomputing) {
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
        if (invalid != null) {
            reply.accept(invalid);
        } else if (again != null) {
            again.reply = again.reply.andThen(reply);
        } else if (open.size() >= MAX_OPEN && state.answer(request.id()) == null) {
            reply.accept(Outcome.refused("too many commands are under way; try again"));
        } else {
            Open command = new Open(request, reply);
            open.put(request.id(), command);
            submit(command);
        }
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
        command.inLog = state.timeS() > 0;
        if (command.inLog) {
            propose.accept(command.request);
        }
    }

    private void answerIfSettled(Open command, Outcome outcome, long nowMs) {
        Outcome settled = outcome.succeeded() ? settled(command, outcome, nowMs) : outcome;
        if (settled != null && !awaitsRecompute(command, settled, nowMs)) {
            open.remove(command.request.id());
            command.reply.accept(settled);
        }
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
            return Objects.requireNonNullElse(
                    state.answer(build), Outcome.refused("a later command replaced this build of " + name));
        }
        if (kind instanceof Command.Patch) {
            return state.unfenced().contains(name) ? null : outcome;
        }
        return builds.readyEverywhere(name, build, nowMs) || nowMs - command.sinceMs > WORKERS_LIMIT_MS
                ? outcome
                : null;
    }
}
