package dev.switchyard.cli.load;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.chaos.disaster.Outbox;
import dev.switchyard.cli.Failure;
import dev.switchyard.cli.Switchyard;
import dev.switchyard.cli.Text;
import dev.switchyard.cli.local.ClusterSpec;
import dev.switchyard.cli.local.LocalCluster;
import dev.switchyard.cli.local.Poll;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.client.api.Endpoints;
import dev.switchyard.core.archive.LogArchiver;
import dev.switchyard.core.control.cluster.FirstJob;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.core.revision.Target;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.storage.Folders;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * {@code chaos --lose-cluster}: destroys every node under load, in the middle of a ramp. It then restores the archive into a cluster of
 * another shape, sends again from the time that was printed, and checks every invoice. The second loss strikes the restored cluster.
 */
final class LostCluster {
    private static final int NODES = 3;
    private static final int LOSSES = 2;
    private static final int BATCHES_A_SECOND = 10;
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final Random random;
    private final long seed;
    private final int rate;
    private final boolean storedAcks;
    private final int port;
    private final Consumer<String> notes;
    private final Outbox outbox;
    /** By when each step of the ramp took effect, the owners as the cluster that took it showed them. The version vN multiplies by N. */
    private final NavigableMap<Long, Map<String, List<Integer>>> steps =
            new TreeMap<>(Map.of(Long.MIN_VALUE, Map.of()));

    private Window restated = new Window(0, 0);
    private long resent;
    private long forgotten;

    record Result(long events, long stored, long resent, long forgotten, List<String> wrongInvoices) {
        boolean kept() {
            return forgotten == 0 && wrongInvoices.isEmpty();
        }

        String describe() {
            return "%s, of which %,d got a stored ack and %,d were sent again. "
                            .formatted(Text.count(events, "event"), stored, resent)
                    + (kept()
                            ? "Every invoice is exact."
                            : forgotten + " counted twice.\n" + String.join("\n", wrongInvoices));
        }
    }

    LostCluster(long seed, int rate, boolean storedAcks, int port, Consumer<String> notes) {
        this.seed = seed;
        this.rate = rate;
        this.storedAcks = storedAcks;
        this.port = port;
        this.notes = notes;
        random = new Random(seed);
        outbox = new Outbox(settings(0), seed);
    }

    private Settings settings(int losses) {
        int logs = 2 + Math.floorMod(seed + losses, 2);
        return Settings.of(List.of(2L, 6L), 4, 3, 1, logs).withSpread(1).withLedgerShards(logs == 2 ? 2 : 1);
    }

    Result run() throws IOException, InterruptedException {
        Path archives = Files.createTempDirectory("switchyard-archives-");
        for (int losses = 0; ; losses++) {
            try (ScratchCluster own = new ScratchCluster(
                    ScratchCluster.defaultParent(),
                    notes,
                    node -> List.of(ChaosCommand.QUICK_START, "-XX:+UseSerialGC", ClusterSpec.mixedTraffic(node)))) {
                Retention retention = new Retention(1, Map.of())
                        .withArchive(archives.resolve("" + losses).toString(), null);
                own.up(new ClusterSpec(NODES, port, settings(losses), retention, false, losses > 0, FirstJob.STOCK));
                ClusterApi api = new ClusterApi(own.nodes.endpoint());
                if (losses > 0) {
                    restore(own.nodes, api, archives.resolve("" + (losses - 1)));
                }
                if (losses == LOSSES) {
                    Result result = check(api);
                    if (result.kept()) {
                        own.nodes.killAll();
                        own.succeeded();
                        Folders.delete(archives);
                    }
                    return result;
                }
                loadAndDestroy(own.nodes, api, losses);
                own.succeeded();
            }
        }
    }

    private void loadAndDestroy(LocalCluster nodes, ClusterApi api, int losses) throws InterruptedException {
        if (losses == 0) {
            restated = Window.containing(
                    settings(0).largestS(), api.status().logTime().getEpochSecond());
            outbox.sendOne(api, Outbox.tenant(0), restated.startS());
        }
        AtomicBoolean lost = new AtomicBoolean();
        CompletableFuture<Void> sending = CompletableFuture.runAsync(
                () -> sendUntil(lost, nodes.endpoint(), api.withPatience(Duration.ZERO)),
                task -> new Thread(task, "outbox").start());
        try {
            if (losses == 0) {
                run(nodes, "deploy", "v2", "--set", "scale=2");
                run(nodes, "deploy", "v3", "--set", "scale=3");
            }
            Instant from = Instant.parse(run(nodes, "ramp", "set", "v2", 30 + 30 * losses, "--by", "buckets")
                    .path("effective_from")
                    .asText());
            if (losses == 0) {

                awaitSealed(api, restated);
                run(
                        nodes,
                        "restate",
                        "--with",
                        "v3",
                        "--tenant",
                        Outbox.tenant(0),
                        "--from",
                        Instant.ofEpochSecond(restated.startS()),
                        "--to",
                        Instant.ofEpochSecond(restated.endS()));
                run(nodes, "retire", "v3");
            }
            // An operator's last few seconds are lost too, and then a run with no fault would bill otherwise.
            Instant done = api.status().logTime().plusSeconds(LogArchiver.SEGMENT_S + 1);
            await("the archive has the operator's commands", () -> {
                Instant through = api.get("/v1/status", Status.class).archivedThrough();
                return through != null && through.isAfter(done);
            });
            steps.put(
                    from.getEpochSecond(),
                    Objects.requireNonNull(api.owners(new Window(settings(0).smallestS(), from.getEpochSecond()))
                            .owners()));
            Thread.sleep(random.nextLong(1000 * LogArchiver.SEGMENT_S));
            notes.accept("Destroying every node.");
            nodes.killAll();
        } finally {
            lost.set(true);
            sending.join();
        }
    }

    private void sendUntil(AtomicBoolean lost, Endpoints endpoints, ClusterApi api) {
        while (!lost.get()) {
            try {
                outbox.sendNew(api, storedAcks ? endpoints : null, 1 + rate / BATCHES_A_SECOND);
            } catch (ApiException unanswered) {
                // They have no verdict, and so are sent again after the restore.
            }
            LockSupport.parkNanos(1_000_000_000 / BATCHES_A_SECOND);
        }
    }

    private void restore(LocalCluster nodes, ClusterApi api, Path archive) {
        Instant through = Instant.parse(
                run(nodes, "restore", archive).path("archived_through").asText());
        notes.accept("Restored up to " + through + ".");
        resent += outbox.sendAgainFrom(through, api);
        forgotten += outbox.countForgotten(api);
    }

    private Result check(ClusterApi api) {
        awaitSealed(api, Window.containing(settings(0).largestS(), outbox.span().endS() - 1));
        return new Result(outbox.size(), outbox.stored(), resent, forgotten, outbox.wrongInvoices(api, this::price));
    }

    private long price(String tenant, Window window) {
        if (tenant.equals(Outbox.tenant(0)) && Target.of(restated).holds(window)) {
            return 3;
        }
        return steps.floorEntry(window.startS())
                        .getValue()
                        .getOrDefault("v2", List.of())
                        .contains(Partitioner.bucket(tenant))
                ? 2
                : 1;
    }

    /** With all the windows in it. */
    private static void awaitSealed(ClusterApi api, Window large) {
        String path = "/v1/invoice-standing?from=" + Instant.ofEpochSecond(large.startS()) + "&to="
                + Instant.ofEpochSecond(large.endS());
        await(
                large + " is sealed",
                () -> api.get(path, JsonNode.class).path("sealed").asBoolean());
    }

    private static void await(String what, BooleanSupplier condition) {
        if (!Poll.until(PATIENCE, condition)) {
            throw Failure.refused("waited in vain until " + what);
        }
    }

    private static JsonNode run(LocalCluster nodes, Object... command) {
        StringWriter result = new StringWriter();
        String[] words = Stream.concat(Stream.of(command), Stream.of("--json", "--dir", nodes.dir()))
                .map(String::valueOf)
                .toArray(String[]::new);
        if (Switchyard.run(new PrintWriter(result), new PrintWriter(Writer.nullWriter()), words) != 0) {
            throw Failure.refused(String.join(" ", words) + " failed: " + result);
        }
        return Json.decode(Bytes.utf8(result.toString()), JsonNode.class);
    }
}
