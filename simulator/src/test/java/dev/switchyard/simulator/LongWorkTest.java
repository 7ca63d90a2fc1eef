package dev.switchyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.restate.RestateHost;
import dev.switchyard.core.restate.Restatement;
import dev.switchyard.core.restate.Sweep;
import dev.switchyard.core.revision.Cut;
import dev.switchyard.core.revision.Target;
import dev.switchyard.core.revision.Work;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.Task;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.http.Response;
import dev.switchyard.simulator.node.ApiCall;
import dev.switchyard.simulator.node.Node;
import dev.switchyard.simulator.world.RealFiles;
import dev.switchyard.simulator.world.Scripts;
import dev.switchyard.simulator.world.World;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * On random histories, work whose nodes keep failing in its midst gives what one call gives that reads the logs again for each piece,
 * as release 0.6 did.
 */
@Timeout(value = 30, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LongWorkTest {
    private static final int MOST_FAULTS = 4;

    private int compared;
    private int resumed;
    private int rewound;
    private int audited;

    @Test
    void workThatIsTakenOverGivesWhatOneCallGives() {
        compare(1, 20, false);
    }

    @Test
    void soDoesWorkThatGoesOnInAClusterRestoredFromTheArchive() {
        compare(1, 12, true);
    }

    @Test
    @Tag("long")
    void soItDoesInMoreHistories() {
        compare(20, 120, false);
        compare(20, 60, true);
    }

    private void compare(int firstSeed, int endSeed, boolean losesCluster) {
        compared = 0;
        resumed = 0;
        for (int seed = firstSeed; seed < endSeed; seed++) {
            Simulation simulation = Simulation.of(seed, world -> world.archives = losesCluster, line -> {});
            try (RealFiles unusedFiles = simulation.world.files;
                    Scripts unusedScripts = simulation.world.scripts) {
                // Where the log or the windows expire within seconds, no two runs have the same span to compare.
                Retention kept = simulation.cluster.charter.retention();
                if (kept.logS() >= 600 && kept.windowsS().isEmpty()) {
                    Faults faults = simulation.startTrouble();
                    simulation.world.runFor(30_000);
                    simulation.recover(faults);
                    new Trial(simulation, "seed " + seed).run(losesCluster);
                }
            }
        }
        assertThat(compared).as("histories with differences").isGreaterThan((endSeed - firstSeed) / 5);
        assertThat(losesCluster || audited > 0)
                .as("faults in an audit with differences")
                .isTrue();
        assertThat(resumed).as("faults after some progress").isPositive();
        assertThat(losesCluster || rewound > 0)
                .as("faults with slices beyond the last progress")
                .isTrue();
    }

    private final class Trial {
        private Simulation simulation;
        private final World world;
        private final String name;
        private final Target target;
        private final String version;

        Trial(Simulation simulation, String name) {
            this.simulation = simulation;
            this.name = name;
            world = simulation.world;
            long largestS = simulation.settings.largestS();
            long fromS =
                    Window.containing(largestS, Simulation.START_MS / 1000 - 60).startS();
            long sealedS = simulation.referee.ledger().reads().sealedThroughS() - simulation.settings.latenessS();
            target = new Target(
                    fromS,
                    Window.containing(largestS, Math.min(sealedS, fromS + 300)).startS(),
                    null);
            version = world.oneOf(simulation.referee.decisions.state().config().builds().keySet().stream()
                    .sorted()
                    .toList());
        }

        void run(boolean losesCluster) {
            CompletableFuture<Outcome> patched = new CompletableFuture<>();
            simulation.client.command(new Command.Patch(version, null, Map.of("scale", "13"), null), patched::complete);
            simulation.await("the patch", patched::isDone);
            world.runFor(3_000);
            JsonNode expected = dryRunInOneCall();
            if (expected == null) {
                return;
            }
            long adjustments = expected.required("adjustments").asLong();
            compared += adjustments > 0 ? 1 : 0;

            if (losesCluster) {
                restateAcrossARestore(adjustments);
                return;
            }
            ApiCall.Reply started = start(true);
            JsonNode dryRun = finishDespiteFaults(started);
            for (String part : List.of("windows", "adjustments", "summary", "movers")) {
                assertThat(dryRun.required(part)).as(name + ": " + part).isEqualTo(expected.required(part));
            }
            assertThat(dryRun.required("differences")).as(name).hasSize((int) Math.min(1000, adjustments));
            if (adjustments <= 1000) {
                assertThat(dryRun.required("differences"))
                        .as(name)
                        .containsExactlyInAnyOrderElementsOf(expected.required("differences"));
            }
            assertThat(rowsOf(started)).as(name).hasSize((int) adjustments).doesNotHaveDuplicates();

            auditDespiteFaults();
            assertRestated(finishDespiteFaults(restate()), adjustments);
        }

        private void auditDespiteFaults() {
            long sizeS = simulation.settings.largestS();
            ApiCall audit = ApiCall.to("/v1/windows/{size}/{start}/audit")
                    .with("size", Durations.format(sizeS))
                    .with("start", Instant.ofEpochSecond(target.untilS() - sizeS))
                    .with("version", version);
            ApiCall.Reply expected = call(audit);
            assertThat(expected.isOk()).as(name + ": " + expected).isTrue();
            CompletableFuture<ApiCall.Reply> ended = new CompletableFuture<>();
            new Restater(simulation).follow(call(audit.with("no_wait", true)), ended::complete);
            audited += work() != null && expected.json().required("differing").asInt() > 0 ? 1 : 0;
            if (work() != null) {
                fail(simulation.cluster.nodes.get(0));
            }
            assertThat(resultOf(ended)).as(name).isEqualTo(expected.json());
        }

        private ApiCall.Reply restate() {
            Build build = Objects.requireNonNull(
                    simulation.referee.decisions.state().config().builds().get(version));
            simulation.referee.books.restatements.began(target, version, build.settings());
            world.runFor(5_000);
            return start(false);
        }

        private void assertRestated(JsonNode report, long adjustments) {
            assertThat(report.required("adjustments").asLong()).as(name).isEqualTo(adjustments);
            assertThat(Objects.requireNonNull(dryRunInOneCall())
                            .required("adjustments")
                            .asLong())
                    .as(name)
                    .isZero();
        }

        /** Its workers die after its first progress, which holds it there until the archive has a cut. */
        private void restateAcrossARestore(long adjustments) {
            Archive archive = new Archive(simulation);
            archive.demandCutThrough(world.realMs() / 1000);
            ApiCall.Reply started = restate();
            world.runUntil(() -> !is(work -> work.progress().doneUntilS() == target.fromS()), 1, 60_000);
            simulation.cluster.nodes.forEach(node -> node.deadWorkers.add(version));
            archive.demandCutThrough(world.realMs() / 1000 + 1);
            simulation.stop();
            archive.close();
            long outageMs = world.oneOf(List.of(1_000L, 86_400_000L));
            world.skip(work() == null ? 1_000 : outageMs); // The result of what has ended is kept for only a day.
            simulation = archive.restore(archive.newest(), simulation, "heir");
            world.runFor(1_000);
            resumed += work() == null ? 0 : 1;
            // After so long an outage, log time waits for an operator's word.
            world.runFor(5_000);
            simulation.client.command(new Command.ConfirmTime(Instant.ofEpochMilli(world.realMs())), outcome -> {});
            CompletableFuture<ApiCall.Reply> ended = new CompletableFuture<>();
            new Restater(simulation).follow(started, ended::complete);
            assertRestated(resultOf(ended), adjustments);
        }

        /** Null if it is refused. */
        private @Nullable JsonNode dryRunInOneCall() {
            Node node = simulation.cluster.nodes.get(0);
            RestateHost host = node.restateHost();
            CompletableFuture<Optional<JsonNode>> report = new CompletableFuture<>();
            world.scripts.start(node.machine, () -> {
                Restatement restatement = new Restatement(
                        rereading(host),
                        version,
                        Objects.requireNonNull(host.builds().get(version)));
                try {
                    Bytes json = Response.json(restatement.run(restatement.check(target, true, true, 1)))
                            .body();
                    report.complete(Optional.of(Json.decode(json, JsonNode.class)));
                } catch (dev.switchyard.core.restate.Obstacle e) {
                    report.complete(Optional.empty());
                }
            });
            simulation.await("a dry run", report::isDone);
            return report.join().orElse(null);
        }

        @SuppressWarnings("unchecked")
        private RestateHost rereading(RestateHost host) {
            return (RestateHost) Proxy.newProxyInstance(
                    RestateHost.class.getClassLoader(), new Class<?>[] {RestateHost.class}, (proxy, method, given) -> {
                        try {
                            return method.getName().equals("startSweep")
                                    ? Sweep.rereading(
                                            (List<Task.Scope>) given[3],
                                            (scopes, rows) ->
                                                    host.startReplay((String) given[1], (Build) given[2], scopes, rows))
                                    : method.invoke(host, given);
                        } catch (java.lang.reflect.InvocationTargetException e) {
                            throw Objects.requireNonNull(e.getCause());
                        }
                    });
        }

        private ApiCall.Reply start(boolean dryRun) {
            ApiCall.Reply started = call(ApiCall.to("/v1/restate")
                    .between(target.fromS(), target.untilS())
                    .with("log_time", Instant.ofEpochSecond(simulation.referee.decisions.timeS()))
                    .with("with", version)
                    .with("dry_run", dryRun)
                    .with("keep_rows", dryRun)
                    .with("end_levels", true)
                    .with("no_wait", true));
            assertThat(started.status()).as(name + ": " + started).isEqualTo(202);
            return started;
        }

        private JsonNode finishDespiteFaults(ApiCall.Reply started) {
            CompletableFuture<ApiCall.Reply> ended = new CompletableFuture<>();
            new Restater(simulation).follow(started, ended::complete);
            Node runner = simulation.cluster.nodes.get(0);
            for (int fault = 0; fault < MOST_FAULTS && work() != null; fault++) {
                Work before = Objects.requireNonNull(work());
                world.runUntil(() -> !is(work -> work.progress().equals(before.progress())), 5, 60_000);
                world.runUntil(() -> work() == null || hasSlicesBeyondProgress(), 1, world.between(0, 400));
                if (work() != null) {
                    resumed++;
                    rewound += hasSlicesBeyondProgress() ? 1 : 0;
                    fail(runner);
                    runner = simulation.cluster.nodes.stream()
                            .filter(Node::isOnDuty)
                            .findAny()
                            .orElse(runner);
                }
            }
            return resultOf(ended);
        }

        private JsonNode resultOf(CompletableFuture<ApiCall.Reply> ended) {
            assertThat(world.runUntil(ended::isDone, 370, 120_000))
                    .as(() -> "%s: it has ended by %d, in log time %d: %s"
                            .formatted(
                                    name,
                                    world.realMs() / 1000,
                                    simulation.referee.ledger().timeS(),
                                    work()))
                    .isTrue();
            assertThat(ended.join().isOk()).as(name + ": " + ended.join()).isTrue();
            return ended.join().json();
        }

        /** A frozen one wakes just as another has taken over, and goes on as if nothing had happened. */
        private void fail(Node runner) {
            long turn = Objects.requireNonNull(work()).turn();
            if (world.chance(0.5)) {
                runner.machine.start(false);
            } else {
                runner.machine.freeze();
                simulation.cluster.logs.forEach(log -> log.elect());
            }
            world.runUntil(() -> !is(work -> work.turn() == turn), 5, 30_000);
            runner.machine.thaw();
        }

        private boolean is(Predicate<Work> test) {
            Work work = work();
            return work != null && test.test(work);
        }

        private @Nullable Work work() {
            return simulation.referee.ledger().reads().work().stream()
                    .filter(work -> work.outcome() == null)
                    .findAny()
                    .orElse(null);
        }

        private boolean hasSlicesBeyondProgress() {
            Cut cut = simulation.referee.ledger().reads().corrections();
            return cut.work().stream()
                    .anyMatch(work -> cut.draft(work.id())
                            .filter(draft -> draft.slices() > work.progress().slices())
                            .isPresent());
        }

        private List<String> rowsOf(ApiCall.Reply started) {
            world.runFor(5_000); // The first node may just have started.
            String id = started.json().required("id").asText();
            int pages = call(ApiCall.to("/v1/work/{id}").with("id", id))
                    .json()
                    .required("row_pages")
                    .asInt();
            return IntStream.range(1, pages)
                    .mapToObj(page -> call(ApiCall.to("/v1/work/{id}/rows")
                                    .with("id", id)
                                    .with("page", page))
                            .body())
                    .flatMap(csv -> Stream.of(new String(csv.copy(), StandardCharsets.UTF_8).split("\r\n")))
                    .toList();
        }

        /** Through the first node. */
        private ApiCall.Reply call(ApiCall call) {
            CompletableFuture<ApiCall.Reply> reply = new CompletableFuture<>();
            simulation.cluster.nodes.get(0).handle(call, reply::complete);
            world.runUntil(reply::isDone, 5, 60_000);
            return reply.getNow(ApiCall.Reply.NONE);
        }
    }
}
