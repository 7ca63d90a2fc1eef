package dev.switchyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.Config;
import dev.switchyard.core.ledger.Offer;
import dev.switchyard.core.revision.Flaw;
import dev.switchyard.core.revision.Revise;
import dev.switchyard.core.revision.Target;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Window;
import dev.switchyard.simulator.check.Usage;
import dev.switchyard.simulator.node.ApiCall;
import dev.switchyard.simulator.node.LedgerReplica;
import dev.switchyard.simulator.node.Node;
import dev.switchyard.simulator.world.Replica;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster in which each of the {@link Deed}s changes an invoice or a version. v2 is in a guarded ramp with a discount, and v3 and v4
 * are idle. One window is sealed, with a flaw that leaves a level in doubt, and one is open. Both have backfills.
 */
final class CommandScene {
    enum Deed {
        PATCH_CANDIDATE,
        PATCH_CANDIDATE_FURTHER,
        RECOMPUTE_CANDIDATE,
        PATCH_LIKE_BASE,
        PATCH_BASE,
        RECOMPUTE_BASE,
        RECOMPUTE_BROKEN,
        PATCH_IDLE,
        ROLLBACK,
        ROLLBACK_RECOMPUTE,
        WAIVE,
        RETIRE_IDLE,
        RETIRE_CANDIDATE,
        RESTATE,
        RESTATE_WITH_CANDIDATE,
        RESTATE_TENANT,
        DRY_RUN,
        ABANDON,
        ABANDON_TENANT,
        LATER_BACKFILLS,
        LATER_BACKFILLS_TENANT,
        CONFIRM_LEVELS;

        /** What is left of it once a waiver has abandoned that. */
        List<Deed> withoutItsRecompute() {
            return switch (this) {
                case ROLLBACK_RECOMPUTE -> List.of(ROLLBACK, PATCH_LIKE_BASE);
                case RECOMPUTE_CANDIDATE -> List.of(PATCH_CANDIDATE_FURTHER);
                default -> List.of(this);
            };
        }
    }

    /** As the command exits: with 0, 1 or 3. */
    enum Exit {
        DONE,
        REFUSED,
        UNKNOWN
    }

    record Answer(Exit exit, String message) {}

    private static final List<String> TENANTS = List.of("acme", "tiny", "other", "more");

    final Bills bills;
    private final Simulation simulation;
    private final Window sealed;
    private final Window open;

    CommandScene(long seed) {
        bills = new Bills(seed, 4);
        simulation = bills.simulation;
        bills.done(new Command.Patch("v1", null, Map.of("gauges", "on"), null));
        bills.done(new Command.Deploy("v2", null, Map.of("gauges", "on", "scale", "0.9")));
        bills.done(new Command.Deploy("v3", null, Map.of("gauges", "on", "scale", "3")));
        bills.done(new Command.Deploy("v4", null, Map.of("gauges", "on", "scale", "4")));
        bills.ramp(40, "running");
        sealed = usedWindow();
        open = usedWindow();
        Flaw flaw = new Flaw(Flaw.Cause.RECOMPUTE, target("tiny").cells(simulation.settings.windowsS()), false, null);
        simulation.cluster.askLedger(
                simulation.client.machine,
                GroupId.LEDGER,
                new LedgerReplica.Question<>(Offer.of(new Revise.GiveUp(flaw)), reads -> false, reads -> true),
                taken -> {},
                () -> {});
        bills.await(() -> !simulation
                .referee
                .ledger()
                .reads()
                .corrections()
                .unfinished()
                .flaws()
                .isEmpty());
        bills.world.runFor(bills.world.between(0, 1000));
    }

    private Window usedWindow() {
        Window window = bills.nextWindow();
        bills.accept(events(window.startS(), 100));
        bills.run(8);
        bills.backfill(events(window.startS(), 1000));
        bills.await(simulation.referee.adjustments::areAllRecorded);
        return window;
    }

    private Usage[] events(long timeS, long value) {
        return TENANTS.stream()
                .map(tenant -> new Usage(
                        new Usage.Identity(tenant, "calls", "edge", timeS + "-" + value),
                        EventFormat.nanos(timeS, 0),
                        BigDecimal.valueOf(value)))
                .toArray(Usage[]::new);
    }

    CompletableFuture<Answer> begin(Deed deed) {
        return switch (deed) {
            case PATCH_CANDIDATE -> patch("v2", "scale", "0.85", false);
            case PATCH_CANDIDATE_FURTHER -> patch("v2", "scale", "0.8", false);
            case RECOMPUTE_CANDIDATE -> patch("v2", "scale", "0.8", true);
            case PATCH_LIKE_BASE -> command(new Command.Patch("v2", null, Map.of(), "v1"));
            case PATCH_BASE -> patch("v1", "scale", "1.05", false);
            case RECOMPUTE_BASE -> patch("v1", "scale", "1.1", true);
            case RECOMPUTE_BROKEN -> patch("v2", Node.BROKEN, "yes", true);
            case PATCH_IDLE -> patch("v3", "scale", "5", false);
            case ROLLBACK -> command(new Command.Rollback());
            case ROLLBACK_RECOMPUTE -> command(new Command.Rollback(true));
            case WAIVE -> command(new Command.Waive("v2"));
            case RETIRE_IDLE -> command(new Command.Retire("v3"));
            case RETIRE_CANDIDATE -> command(new Command.Retire("v2"));
            case RESTATE -> restate(null, "v3");
            case RESTATE_WITH_CANDIDATE -> restate(null, "v2");
            case RESTATE_TENANT -> restate("acme", "v4");
            case DRY_RUN -> call(anyNode(), dated("", null).with("with", "v4").with("dry_run", true));
            case ABANDON -> call(anyNode(), dated("/abandon", null));
            case ABANDON_TENANT -> call(anyNode(), dated("/abandon", "acme"));
            case LATER_BACKFILLS -> handOver(null);
            case LATER_BACKFILLS_TENANT -> handOver("acme");
            case CONFIRM_LEVELS ->
                call(anyNode(), ApiCall.to("/v1/confirm-levels").with("from", Instant.ofEpochSecond(open.startS())));
        };
    }

    private CompletableFuture<Answer> patch(String version, String setting, String value, boolean recompute) {
        return command(new Command.Patch(version, null, Map.of(setting, value), null, recompute));
    }

    private CompletableFuture<Answer> command(Command command) {
        CompletableFuture<Answer> answer = new CompletableFuture<>();
        simulation.client.command(
                command,
                outcome ->
                        answer.complete(new Answer(outcome.succeeded() ? Exit.DONE : Exit.REFUSED, outcome.message())));
        return answer;
    }

    private CompletableFuture<Answer> restate(@Nullable String tenant, String version) {
        Node node = anyNode();
        Build build = node.builds().get(version);
        if (build != null) {
            simulation
                    .referee
                    .books
                    .restatements
                    .began(target(tenant), version, build.settings())
                    .inDoubt();
        }
        return call(node, dated("", tenant).with("with", version));
    }

    private CompletableFuture<Answer> handOver(@Nullable String tenant) {
        simulation.referee.books.restatements.handedOver(
                target(tenant),
                "v4",
                bills.control().config().builds().get("v4").settings());
        return call(anyNode(), dated("/later-backfills", tenant).with("with", "v4"));
    }

    private Target target(@Nullable String tenant) {
        return new Target(sealed.startS(), sealed.endS(), tenant);
    }

    private ApiCall dated(String path, @Nullable String tenant) {
        ApiCall call = ApiCall.to("/v1/restate" + path)
                .between(sealed.startS(), sealed.endS())
                .with("log_time", Instant.ofEpochSecond(simulation.referee.decisions.timeS()));
        return tenant == null ? call : call.with("tenant", tenant);
    }

    private Node anyNode() {
        return bills.world.oneOf(simulation.cluster.nodes.stream()
                .filter(node -> node.machine.isUp())
                .toList());
    }

    private CompletableFuture<Answer> call(Node node, ApiCall call) {
        CompletableFuture<Answer> answer = new CompletableFuture<>();
        node.machine.onStart(emptyDisk -> answer.complete(new Answer(Exit.UNKNOWN, "its node died")));
        node.handle(
                call,
                reply -> answer.complete(new Answer(
                        reply.isOk() ? Exit.DONE : reply.status() == ApiCall.Reply.UNSURE ? Exit.UNKNOWN : Exit.REFUSED,
                        reply.isOk() ? "" : reply.toString())));
        return answer;
    }

    void killLeaderOf(GroupId group) {
        Stream.<Replica<?>>concat(simulation.cluster.control.stream(), simulation.cluster.ledgerReplicas().stream())
                .filter(replica -> replica.log.group.equals(group) && replica.isLeading())
                .map(replica -> replica.machine)
                .findFirst()
                .ifPresent(machine -> {
                    machine.crash();
                    bills.world.after(2000, () -> machine.start(false));
                });
    }

    /** Sends more usage into both windows and the next. Returns all that an operator can then see, with no time or build id. */
    Map<String, String> outcome() {
        bills.run(4);
        assertThat(bills.nowS()).as("the commands are over in time").isLessThan(open.endS() - 4);
        bills.run(open.endS() - 3 - bills.nowS());
        bills.accept(events(open.endS() - 4, 10));
        Window next = bills.nextWindow();
        bills.accept(events(next.startS(), 100));
        bills.seal(open);
        bills.backfill(events(sealed.startS(), 1));
        bills.backfill(events(open.startS(), 1));
        bills.seal(next);
        bills.await(simulation.referee.adjustments::areAllRecorded);

        Map<String, String> seen = new TreeMap<>();
        List<Window> windows = List.of(sealed, open, next);
        for (Window window : windows) {
            TENANTS.forEach(
                    tenant -> seen.put(tenant + " in window " + windows.indexOf(window), invoice(tenant, window)));
        }
        Config config = bills.control().config();
        config.versions()
                .forEach(version -> seen.put(
                        version.name(), version.stage() + " " + version.build().settings()));
        seen.put("ramp", config.ramp().phase().name());
        seen.put(
                "kept",
                config.keptBuilds().values().stream()
                        .map(build -> Build.versionOf(build.id()) + build.settings())
                        .distinct()
                        .sorted()
                        .toList()
                        .toString());
        return seen;
    }

    private String invoice(String tenant, Window window) {
        ApiCall.Reply reply = bills.usage(tenant, window);
        return reply.isOk()
                ? new BigDecimal(reply.json().at("/adjusted_totals/0/sum").asText())
                        .stripTrailingZeros()
                        .toPlainString()
                : "status " + reply.status();
    }
}
