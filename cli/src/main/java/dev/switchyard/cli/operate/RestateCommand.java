package dev.switchyard.cli.operate;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.cli.Failure;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.core.restate.RestateProgress;
import dev.switchyard.core.restate.RestateReport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "restate",
        description = {
            "Compute sealed windows again from the log or the archive, and record the differences as adjustments.",
            "Backfilled events are included. The windows do not change. Run again, it adds nothing.",
            "It runs in the cluster, and goes on if this command is ended."
        })
public final class RestateCommand extends ClusterCommand {
    private static final Duration TIMEOUT = Duration.ofHours(12);
    private static final long PROGRESS_EVERY_S = 10;

    @Option(names = "--from", required = true, paramLabel = "TIME", description = "Such as 2027-01-04T10:00:00Z.")
    private String from = "";

    @Option(
            names = "--to",
            required = true,
            paramLabel = "TIME",
            description = "The windows between the two are restated. Give bounds of the largest windows.")
    private String to = "";

    @Option(
            names = "--with",
            paramLabel = "VERSION",
            description = "The version that computes them. Not needed with --abandon.")
    private String version = "";

    @Option(names = "--tenant", paramLabel = "NAME", description = "This tenant alone.")
    private @Nullable String tenant;

    @Option(names = "--dry-run", description = "Only show the differences.")
    private boolean dryRun;

    @Option(names = "--out", paramLabel = "FILE", description = "With --dry-run: write every row that differs, as CSV.")
    private @Nullable Path file;

    @Option(names = "--no-wait", description = "Return once it has begun. `status` has its progress.")
    private boolean noWait;

    @Option(names = "--end-levels", description = "Let the span's levels end that the version does not define.")
    private boolean endLevels;

    @Option(
            names = "--abandon",
            description =
                    "Give up a run that failed, so that invoices no longer wait for it. What it leaves half done is incomplete.")
    private boolean abandon;

    @Option(
            names = "--later-backfills",
            description =
                    "Compute nothing again. Only give the version the later backfills of the span's restated windows.")
    private boolean laterBackfills;

    @Option(
            names = "--owner",
            paramLabel = "NAME",
            description =
                    "With --later-backfills: only this former owner's tenants, as `restore` or `status` names it.")
    private @Nullable String owner;

    @Override
    public Integer call() throws IOException {
        if (owner != null && !laterBackfills) {
            throw Failure.wrongCall("--owner needs --later-backfills");
        }
        if (Stream.of(abandon, dryRun, laterBackfills).filter(given -> given).count() > 1) {
            throw Failure.wrongCall("give only one of --abandon, --dry-run and --later-backfills");
        }
        if (!abandon && version.isEmpty()) {
            throw Failure.wrongCall("give --with, the version that computes the windows");
        }
        if ((file != null && !dryRun) || (noWait && (abandon || laterBackfills))) {
            throw Failure.wrongCall(file != null ? "--out needs --dry-run" : "--no-wait is for restating and dry runs");
        }
        if (file != null) {
            WorkWatch.requireWritable(file);
        }
        Operator operator = connect();
        if (noWait || file != null) {
            WorkWatch.requireServedBy(operator, noWait ? "--no-wait" : "--out");
        }
        String span = "?from=" + ClusterApi.escape(from.strip()) + "&to=" + ClusterApi.escape(to.strip()) + "&log_time="
                + ClusterApi.escape(operator.logTime())
                + (tenant == null ? "" : "&tenant=" + ClusterApi.escape(tenant));
        String with = "&with=" + ClusterApi.escape(version);
        if (laterBackfills) {
            String whose = owner == null ? "" : "&owner=" + ClusterApi.escape(owner);
            JsonNode reply =
                    operator.postOnce("/v1/restate/later-backfills" + span + whose + with, Duration.ofMinutes(2));
            return out.result(
                    reply,
                    "Build " + reply.path("build").asText()
                            + " computes the later backfills of this span's restated windows.");
        }
        if (abandon) {
            JsonNode spans = operator.postOnce("/v1/restate/abandon" + span, Duration.ofSeconds(30));
            return out.result(Map.of("spans", spans), """
                    A restatement that was unfinished in this span is given up, and the totals stay as they are. Where that leaves a correction \
                    half done, `export` needs --allow-incomplete, and `usage` incomplete=true. With levels, so do later spans until `confirm-levels`.
                    If the cluster is restating the backfills of a recomputed window there, that goes on unless it has failed.""");
        }
        String query = span + with + "&dry_run=" + dryRun + (endLevels ? "&end_levels=true" : "");
        if (!WorkWatch.isServedBy(operator)) {
            return print(withProgress(operator, "/v1/restate" + query));
        }
        JsonNode started = operator.postOnce(
                "/v1/restate" + query + "&no_wait=true" + (file == null ? "" : "&keep_rows=true"), TIMEOUT);
        if (noWait) {
            return WorkWatch.started(out, started, file == null ? "" : " --out " + file);
        }
        WorkWatch watch = new WorkWatch(cluster.api(), out, started.path("id").asText());
        JsonNode done = watch.await();
        if (file != null) {
            watch.saveRows(done, file);
        }
        return print(done.path("result"));
    }

    private int print(JsonNode report) {
        return out.result(report, RestateText.of(Operator.convert(report, RestateReport.class)));
    }

    private JsonNode withProgress(Operator operator, String path) {
        ScheduledExecutorService watcher = Executors.newSingleThreadScheduledExecutor();
        try {
            var unused = watcher.scheduleWithFixedDelay(
                    () -> showProgress(operator), PROGRESS_EVERY_S, PROGRESS_EVERY_S, TimeUnit.SECONDS);
            return operator.postOnce(path, TIMEOUT);
        } finally {
            watcher.shutdownNow();
        }
    }

    private void showProgress(Operator operator) {
        try {
            Stream.of(Operator.convert(operator.get("/v1/restate"), RestateProgress[].class))
                    .filter(each -> each.version().equals(version) && Objects.equals(each.tenant(), tenant))
                    .reduce((older, newer) -> newer)
                    .ifPresent(own -> out.note("Pass %d has come to %s, of %s to %s."
                            .formatted(own.pass(), own.doneUntil(), own.from(), own.to())));
        } catch (RuntimeException e) {
            // The call that restates has its own answer.
        }
    }
}
