package dev.switchyard.cli.operate;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.cli.Failure;
import dev.switchyard.cli.Output;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.core.revision.WorkStatus;
import dev.switchyard.protocol.ClusterVersion;
import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Waits for some long work through any node, and says how far it has come. */
final class WorkWatch {
    private static final Duration TIMEOUT = Duration.ofSeconds(15);
    /** For any node to answer. It outlasts an election. */
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private static final long PROGRESS_EVERY_NS = TimeUnit.SECONDS.toNanos(10);

    private final ClusterApi api;
    private final Output out;
    private final String id;

    WorkWatch(ClusterApi api, Output out, String id) {
        this.api = api.withTimeout(TIMEOUT).withPatience(PATIENCE);
        this.out = out;
        this.id = ClusterApi.escape(id);
    }

    /** Whether the cluster runs long work. Before, a node runs it within one call. */
    static boolean isServedBy(Operator operator) {
        return operator.statusJson().path("cluster_version").asInt() >= ClusterVersion.THIRD;
    }

    static void requireServedBy(Operator operator, String option) {
        if (!isServedBy(operator)) {
            throw Failure.refused(option + " needs `upgrade finalize` first");
        }
    }

    /** Prints the reply to a call with {@code no_wait}. */
    static int started(Output out, JsonNode work, String options) {
        return out.result(
                work,
                Operator.convert(work, WorkStatus.class).describe()
                        + "\n`status` has its progress, and `switchyard work "
                        + work.path("id").asText() + options + "` waits for its result.");
    }

    /** Returns the work once it is done, with its {@code result}. */
    JsonNode await() {
        for (long shownNs = System.nanoTime(); ; ) {
            JsonNode work = look();
            WorkStatus status = Operator.convert(work, WorkStatus.class);
            if (work.has("result")) {
                return work;
            }
            String problem = status.problem();
            if (problem != null) {
                throw work.path("may_have_effect").asBoolean() ? Failure.unknown(problem) : Failure.refused(problem);
            }
            if (System.nanoTime() - shownNs >= PROGRESS_EVERY_NS) {
                shownNs = System.nanoTime();
                out.note(status.describe());
            }
        }
    }

    private JsonNode look() {
        try {
            return api.get("/v1/work/" + id + "?wait=2s", JsonNode.class);
        } catch (ApiException e) {
            if (e.status() == HttpURLConnection.HTTP_NOT_FOUND || e.status() == HttpURLConnection.HTTP_BAD_REQUEST) {
                throw e;
            }
            throw Failure.unknown(
                    e.getMessage() + ". The work may go on in the cluster; `switchyard work " + id + "` waits for it");
        }
    }

    /** The file changes only once all rows have come. */
    void saveRows(JsonNode done, Path file) throws IOException {
        Path part = file.resolveSibling(file.getFileName() + ".part");
        try {
            try (OutputStream rows = Files.newOutputStream(part)) {
                for (int page = 0; page == 0 || page < done.path("row_pages").asInt(); page++) {
                    rows.write(api.getBytes("/v1/work/" + id + "/rows?page=" + page));
                }
            }
            Files.move(part, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(part);
        }
    }

    /** Before hours of work, and not after. */
    static void requireWritable(Path file) {
        Path folder = file.toAbsolutePath().getParent();
        if (folder == null
                || !Files.isDirectory(folder)
                || !Files.isWritable(folder)
                || (Files.exists(file) && !Files.isRegularFile(file))) {
            throw Failure.wrongCall(
                    "--out must name a file in a folder that can be written, and " + file + " does not");
        }
    }
}
