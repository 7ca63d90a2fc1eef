package dev.switchyard.cli.operate;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.cli.Failure;
import dev.switchyard.cli.Text;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.core.restate.RestateReport;
import dev.switchyard.core.revision.Work;
import dev.switchyard.core.revision.WorkStatus;
import dev.switchyard.server.audit.AuditReport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "work",
        description = {
            "List the restatements, dry runs and audits that the cluster runs or has run of late.",
            "With an id, wait for that one and print its result."
        })
public final class WorkCommand extends ClusterCommand {
    @Parameters(arity = "0..1", paramLabel = "ID", description = "As `restate --no-wait` or `status` has it.")
    private @Nullable String id;

    @Option(
            names = "--stop",
            description =
                    "Stop it. Where a restatement has found differences, invoices then wait for `restate --abandon`.")
    private boolean stop;

    @Option(
            names = "--out",
            paramLabel = "FILE",
            description = "Write the rows of a dry run that was started with --out.")
    private @Nullable Path file;

    @Override
    public Integer call() throws IOException {
        if (id == null) {
            if (stop || file != null) {
                throw Failure.wrongCall("give the work's id");
            }
            return list(connect().get("/v1/work"));
        }
        if (stop) {
            JsonNode stopped = connect().postOnce("/v1/work/stop?id=" + ClusterApi.escape(id), Duration.ofSeconds(30));
            return out.result(
                    stopped, Operator.convert(stopped, WorkStatus.class).describe());
        }
        if (file != null) {
            WorkWatch.requireWritable(file);
        }
        Operator operator = connect();
        WorkWatch watch = new WorkWatch(cluster.api(), out, id.strip());
        JsonNode done = watch.await();
        if (file != null) {
            watch.saveRows(done, file);
        }
        WorkStatus work = Operator.convert(done, WorkStatus.class);
        return work.kind() == Work.Kind.AUDIT
                ? AuditCommand.print(
                        Operator.convert(done.path("result"), AuditReport.class), work.tenant(), operator, out)
                : out.result(
                        done.path("result"),
                        RestateText.of(Operator.convert(done.path("result"), RestateReport.class)));
    }

    private int list(JsonNode all) {
        String lines = Stream.of(Operator.convert(all, WorkStatus[].class))
                .map(work -> Text.line(work.describe()))
                .collect(Collectors.joining("\n"));
        return out.result(all, lines.isEmpty() ? "There is none." : lines);
    }
}
