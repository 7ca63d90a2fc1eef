package dev.switchyard.connectors.postgres;

import dev.switchyard.cli.Connection;
import dev.switchyard.cli.Output;
import dev.switchyard.cli.Text;
import dev.switchyard.client.api.ClusterApi;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "postgres",
        description = "Copy final windows, amendments and adjustments to PostgreSQL tables.",
        footer = {
            "%nIt takes psql's or JDBC's parameters, variables such as PGSSLMODE, and the certificates in"
                    + " ~/.postgresql, and refuses by name what it cannot honour. If an upgrade adds to published"
                    + " tables, it prints what a logical subscriber needs.",
            "%nIn --window, write months as days. A size that you leave out later keeps its rows in the"
                    + " tables, but leaves the view.",
            "%nAfter a backfill, a tenant whose rows pass a 128th of the heap is merged in the temporary"
                    + " folder, which needs room for them.",
            "%nEach million windows in the table missed add about 0.1 s to queries of adjusted_totals for"
                    + " their size, and over 50 million fail them all."
        })
public final class PostgresCommand implements Callable<Integer> {
    @Option(
            names = "--database",
            paramLabel = "URL",
            required = true,
            description = "Such as postgresql://USER@HOST:5432/NAME. The password is in PGPASSWORD or ~/.pgpass.")
    private String database = "";

    @Option(names = "--schema", paramLabel = "NAME", description = "Made if it is missing. Default: ${DEFAULT-VALUE}.")
    private String schema = "switchyard";

    @Option(
            names = "--interval",
            paramLabel = "TIME",
            description = "The pause once caught up; each pass reads every changed window whole. Default: 5s.")
    private Duration interval = Duration.ofSeconds(5);

    @Option(
            names = "--window",
            paramLabel = "SIZE[=KEEP]",
            description =
                    "Copy only these sizes, and delete windows older than KEEP, as in 1m=7d,1h. The schema remembers it.")
    private List<String> windows = new ArrayList<>();

    @Option(names = "--once", description = "Stop once caught up.")
    private boolean once;

    @Mixin
    private Connection cluster = new Connection();

    @Mixin
    private Output out = new Output();

    @Override
    public Integer call() throws InterruptedException {
        DatabaseUrl url = new DatabaseUrl(database, System.getenv());
        if (url.trustsAnyServerByDefault()) {
            out.note("WARNING: the sink trusts whatever server answers, as psql does. Set sslmode=verify-full.");
        }
        Selection chosen = windows.isEmpty() ? null : Selection.typed(String.join(",", windows));
        ClusterApi api = cluster.api().onAmbiguousKey(words -> out.note("WARNING: " + Text.line(words) + "."));
        PostgresSink.Summary summary = new PostgresSink(api, url, schema, chosen).run(!once, interval);
        return out.result(
                summary,
                "Stored " + Text.count(summary.changes(), "change") + ", up to position " + summary.position()
                        + ", and " + Text.count(summary.adjustments(), "adjustment") + ".");
    }
}
