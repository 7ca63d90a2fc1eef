package dev.switchyard.simulator;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.revision.Head;
import dev.switchyard.core.revision.Target;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Window;
import dev.switchyard.simulator.check.Restatements;
import dev.switchyard.simulator.check.Violation;
import dev.switchyard.simulator.node.ApiCall;
import dev.switchyard.simulator.node.Node;
import dev.switchyard.simulator.world.World;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Restates spans, at any node and without waiting for the last one. It runs again or abandons some that have failed. */
final class Restater {
    private static final int ACCEPTED = 202;
    private static final int UNKNOWN = 404;
    private static final int REFUSED = 409;
    private static final long ASK_EVERY_MS = 500;
    /** How long the manual promises an outcome. Machines can be frozen for longer. */
    private static final long WORK_KEPT_S = 86_400;

    private static final Pattern CAUSES = Pattern.compile(
            "the job fails|its worker died|has taken over|patch|retired|is closed|keep arriving|is kept only from|run it again$|has expired|as a level");

    private final Simulation simulation;
    private final World world;
    private final List<Target> failed = new ArrayList<>();

    Restater(Simulation simulation) {
        this.simulation = simulation;
        world = simulation.world;
    }

    void start(BooleanSupplier wanted) {
        simulation.client.machine.every(
                world.between(1500, world.dwellsOnCorrections ? 3500 : 7000), wanted, this::act);
    }

    private void act() {
        boolean again = !failed.isEmpty() && world.chance(0.5);
        Target target = again ? failed.remove(world.between(0, failed.size() - 1)) : someTarget();
        if (world.chance(again ? 0.5 : 0.15)) {
            abandon(target, reply -> {});
        } else {
            restate(target);
        }
    }

    private Target someTarget() {
        Window span = someSpan();
        return new Target(
                span.startS(),
                span.endS(),
                world.chance(0.3) ? simulation.someEvent().identity().tenant() : null);
    }

    /** Mostly of whole largest windows that are due to have sealed, since others are mostly refused. */
    private Window someSpan() {
        long sizeS = world.chance(0.6) ? simulation.settings.largestS() : world.oneOf(simulation.settings.windowsS());
        long sealedS = simulation.referee.ledger().reads().sealedThroughS() - simulation.settings.latenessS();
        long lastS = Math.min(
                world.chance(0.5) ? simulation.someEvent().timeS() : Long.MAX_VALUE,
                world.chance(0.1) ? sealedS + sizeS : sealedS - sizeS);
        long untilS = Window.containing(sizeS, Math.max(lastS, Simulation.START_MS / 1000 - 60))
                .endS();
        long lengthS = sizeS * world.between(1, 3);
        return new Window(lengthS, untilS - lengthS);
    }

    void abandon(Target target, Consumer<ApiCall.Reply> answered) {
        simulation.client.call(dated("/v1/restate/abandon", target), reply -> {
            world.note("abandoning " + target + ": " + reply);
            answered.accept(reply);
        });
    }

    /** Gives the head's later backfills to any version whose job does not fail, if there is one. */
    void handOver(Head head, Runnable ended) {
        Target target = head.target();
        Node node = world.oneOf(simulation.cluster.nodes);
        List<Map.Entry<String, Build>> sound = new TreeMap<>(node.builds())
                .entrySet().stream()
                        .filter(each -> !each.getKey().contains("+")
                                && !each.getValue().settings().containsKey("fails_on"))
                        .toList();
        if (sound.isEmpty()) {
            ended.run();
            return;
        }
        Map.Entry<String, Build> chosen = world.oneOf(sound);
        simulation.referee.books.restatements.handedOver(
                target, chosen.getKey(), chosen.getValue().settings());
        ApiCall call = dated("/v1/restate/later-backfills", target).with("with", chosen.getKey());
        node.handle(
                head.owned() == null ? call : call.with("owner", head.owned().owner()), reply -> {
                    world.note("handing " + target + " over to " + chosen.getKey() + ": " + reply);
                    if (reply.toString().contains("defines all of the span's levels")
                            && sound.stream()
                                    .noneMatch(
                                            each -> each.getValue().settings().containsKey("gauges"))) {
                        // A patch, since there may be no room for another version.
                        simulation.client.command(
                                new Command.Patch(chosen.getKey(), null, Map.of("gauges", "on"), null),
                                outcome -> ended.run());
                    } else {
                        ended.run();
                    }
                });
    }

    private ApiCall dated(String path, Target target) {
        ApiCall call = ApiCall.to(path)
                .between(target.fromS(), target.untilS())
                .with("log_time", Instant.ofEpochSecond(simulation.referee.decisions.timeS()));
        return target.tenant() == null ? call : call.with("tenant", target.tenant());
    }

    /** The command sends it only once. */
    private void restate(Target target) {
        String version = world.oneOf(List.copyOf(
                        simulation.referee.decisions.state().config().builds().keySet()))
                .replace("+trial", "");
        boolean dryRun = world.chance(0.05);
        boolean noWait = world.chance(0.5)
                && simulation.referee.decisions.state().timeline().routing().clusterVersion() >= ClusterVersion.THIRD;
        ApiCall call = dated("/v1/restate", target)
                .with("no_wait", noWait)
                .with("with", version)
                .with("dry_run", dryRun)
                .with("end_levels", true);
        Node node = world.oneOf(simulation.cluster.nodes);
        node.machine.after(world.hopMs(), () -> {
            Build build = node.builds().get(version);
            if (build == null || dryRun) {
                node.handle(call, reply -> {});
                return;
            }
            Restatements.Attempt attempt =
                    simulation.referee.books.restatements.began(target, version, build.settings());
            world.note(node.machine.name + " restates " + target + " with " + build);
            simulation.restated.add(target.span());
            if (world.chance(0.3)) {
                interrupt(node, target, world.nowMs() + 2000);
            }
            AtomicBoolean isTaken = new AtomicBoolean();
            node.machine.onStart(emptyDisk -> {
                if (!isTaken.get()) {
                    attempt.inDoubt();
                }
            });
            node.handle(call, reply -> {
                isTaken.set(reply.status() == ACCEPTED);
                if (isTaken.get()) {
                    follow(reply, end -> ended(attempt, target, version, end));
                } else {
                    ended(attempt, target, version, reply);
                }
            });
        });
    }

    /**
     * Asks any node until the work that a reply names has ended, and then gives the reply that waiting for it would have had. The
     * manual promises that it outlives any node, so only its job or a later command may fail it.
     */
    void follow(ApiCall.Reply started, Consumer<ApiCall.Reply> ended) {
        simulation.followedWork++;
        ask(started.json(), ended);
    }

    /** @param last what it has last been told of the work */
    private void ask(JsonNode last, Consumer<ApiCall.Reply> ended) {
        String id = last.required("id").asText();
        long keptThroughS = Instant.parse(last.required("heard_at").asText()).getEpochSecond() + WORK_KEPT_S;
        simulation.client.machine.after(
                ASK_EVERY_MS,
                () -> simulation.client.call(ApiCall.to("/v1/work/{id}").with("id", id), reply -> {
                    if (reply.status() == UNKNOWN && simulation.referee.ledger().timeS() > keptThroughS) {
                        simulation.followedWork--;
                        ended.accept(new ApiCall.Reply(ApiCall.Reply.UNSURE, Bytes.utf8("its outcome is forgotten")));
                        return;
                    }
                    JsonNode work = reply.isOk() ? reply.json() : null;
                    if (work == null || work.required("state").asText().equals("running")) {
                        ask(work == null ? last : work, ended);
                        return;
                    }
                    simulation.followedWork--;
                    String problem = work.path("problem").asText();
                    Violation.unless(
                            problem.isEmpty() || CAUSES.matcher(problem).find(), "work %s has failed: %s", id, problem);
                    ended.accept(
                            problem.isEmpty()
                                    ? new ApiCall.Reply(200, Json.encode(work.required("result")))
                                    : new ApiCall.Reply(
                                            work.required("may_have_effect").asBoolean()
                                                    ? ApiCall.Reply.UNSURE
                                                    : REFUSED,
                                            Bytes.utf8(problem)));
                }));
    }

    /** A fault seldom falls between two pieces of a run by chance. */
    private void interrupt(Node node, Target target, long untilMs) {
        if (isStaging() && node.machine.isUp()) {
            if (world.chance(0.3)) {
                node.machine.start(false);
            } else {
                node.machine.freeze();
                // After a long time it wakes to find that another has taken over.
                world.after(
                        world.chance(0.3) ? world.between(11_000, 16_000) : world.between(500, 3000),
                        node.machine::thaw);
            }
            if (world.chance(0.5)) {
                abandon(target, reply -> {});
            }
        } else if (world.nowMs() < untilMs) {
            world.after(5, () -> interrupt(node, target, untilMs));
        }
    }

    private boolean isStaging() {
        return simulation.referee.ledger().reads().corrections().drafts().stream()
                .anyMatch(draft -> draft.slices() > 0);
    }

    private void ended(Restatements.Attempt attempt, Target target, String version, ApiCall.Reply reply) {
        world.note("restating " + target + ": "
                + (reply.isOk() ? reply.json().required("adjustments") + " adjustments" : reply));
        if (reply.isOk()) {
            List<String> leftOut = new ArrayList<>();
            reply.json().required("left_out").forEach(window -> leftOut.add(window.asText()));
            attempt.done(leftOut);
            // Its later backfills must not follow what becomes of the version.
            if (world.chance(0.4)) {
                simulation.client.command(
                        world.chance(0.5)
                                ? new Command.Retire(version)
                                : new Command.Patch(version, null, Map.of("scale", "11"), null),
                        outcome -> {});
            }
        } else if (reply.status() == REFUSED) {
            attempt.refused();
            simulation.restated.remove(target.span());
        } else {
            attempt.inDoubt();
            failed.add(target);
        }
    }
}
