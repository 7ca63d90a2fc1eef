package dev.switchyard.cli.operate;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.cli.Failure;
import dev.switchyard.cli.Output;
import dev.switchyard.cli.Table;
import dev.switchyard.cli.Text;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.client.api.Owners;
import dev.switchyard.client.api.Row;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Durations;
import dev.switchyard.server.audit.AuditReport;
import dev.switchyard.server.audit.AuditReport.Difference;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "audit",
        description = {
            "Compute a final window again from the log or the archive, and show what differs.",
            "It also shows who computed the window, and when it was amended. The window does not change."
        })
public final class AuditCommand extends ClusterCommand {
    private static final Duration TIMEOUT = Duration.ofMinutes(20);

    @Parameters(index = "0", paramLabel = "SIZE", description = "The window's size, such as 1h.")
    private Duration size = Duration.ZERO;

    @Parameters(index = "1", paramLabel = "START", description = "Its start, such as 2027-01-04T10:00:00Z.")
    private String start = "";

    @Option(names = "--version", paramLabel = "VERSION", description = "Compute it with this one. Default: its owners.")
    private @Nullable String version;

    @Option(names = "--tenant", paramLabel = "TENANT", description = "Show this tenant's totals and differences.")
    private @Nullable String tenant;

    @Option(
            names = "--limit",
            paramLabel = "N",
            description = "Differences to print. Default: 20. JSON has all that the node lists.")
    private int limit = 20;

    @Option(names = "--no-wait", description = "Return once it has begun. `status` has its progress.")
    private boolean noWait;

    /** The part of a window's reply that says where it came from. */
    private record Provenance(long epoch, Map<String, List<String>> builds, List<Instant> amendedAt, JsonNode totals) {}

    /**
     * @param ownedBuckets by owner
     * @param builds by owner, those that made its commits
     * @param totals the tenant's rows in the ledger; null unless a tenant was named
     * @param rows how many were compared
     */
    private record Result(
            String window,
            Instant start,
            long version,
            boolean sealed,
            Instant asOf,
            long epoch,
            Map<String, Integer> ownedBuckets,
            Map<String, List<String>> builds,
            List<Instant> amendedAt,
            @Nullable JsonNode totals,
            Map<String, String> computedWith,
            int rows,
            int differing,
            List<Difference> differences) {}

    @Override
    public Integer call() {
        String path = "/v1/windows/" + Durations.format(size.toSeconds()) + "/" + parseStart();
        if (limit < 1) {
            throw Failure.wrongCall("--limit must be 1 or more");
        }
        Operator operator = connect();
        if (noWait) {
            WorkWatch.requireServedBy(operator, "--no-wait");
            return WorkWatch.started(out, start(operator, path), "");
        }
        return print(audit(operator, path), operator);
    }

    /** The result of one that was started earlier. */
    static int print(AuditReport report, @Nullable String tenant, Operator operator, Output out) {
        AuditCommand command = new AuditCommand();
        command.tenant = tenant;
        command.out = out;
        return command.print(report, operator);
    }

    private int print(AuditReport report, Operator operator) {
        String path = "/v1/windows/" + report.window() + "/" + report.start();
        String fewRows = tenant == null ? "?buckets=0-0" : "?tenant=" + ClusterApi.escape(tenant);
        Provenance provenance = Operator.convert(operator.get(path + fewRows), Provenance.class);
        Result result = combine(report, provenance, Operator.convert(operator.get(path + "/owners"), Owners.class));
        return out.result(result, origin(result) + totals(result) + "\n" + differences(result));
    }

    private JsonNode start(Operator operator, String window) {
        String query = "?no_wait=true"
                + (version == null ? "" : "&version=" + ClusterApi.escape(version))
                + (tenant == null ? "" : "&tenant=" + ClusterApi.escape(tenant));
        return operator.getOnce(window + "/audit" + query, TIMEOUT, JsonNode.class);
    }

    private AuditReport audit(Operator operator, String window) {
        if (WorkWatch.isServedBy(operator)) {
            String id = start(operator, window).path("id").asText();
            return Operator.convert(
                    new WorkWatch(cluster.api(), out, id).await().path("result"), AuditReport.class);
        }
        StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
        if (version != null) {
            query.add("version=" + ClusterApi.escape(version));
        }
        if (tenant != null && operator.get("/v1/status").path("cluster_version").asInt() >= ClusterVersion.SECOND) {
            query.add("tenant=" + ClusterApi.escape(tenant));
            return operator.getOnce(window + "/audit" + query, TIMEOUT, AuditReport.class);
        }
        AuditReport all = operator.getOnce(window + "/audit" + query, TIMEOUT, AuditReport.class);
        if (tenant != null && all.differing() > all.differences().size()) {
            throw Failure.refused(
                    "more rows differ than the node lists, so this tenant's are not known; run it again after `upgrade finalize`");
        }
        return all;
    }

    private Instant parseStart() {
        try {
            return OffsetDateTime.parse(start.strip()).toInstant();
        } catch (DateTimeParseException e) {
            throw Failure.wrongCall("'" + start + "' is not a time with an offset, such as 2027-01-04T10:00:00Z");
        }
    }

    private Result combine(AuditReport report, Provenance provenance, Owners owners) {
        Map<String, Integer> ownedBuckets = new TreeMap<>();
        owners.owners().forEach((owner, buckets) -> ownedBuckets.put(owner, buckets.size()));
        List<Difference> differences = report.differences().stream()
                .filter(row -> tenant == null || row.tenant().equals(tenant))
                .toList();
        return new Result(
                report.window(),
                report.start(),
                report.version(),
                report.sealed(),
                report.asOf(),
                provenance.epoch(),
                ownedBuckets,
                provenance.builds(),
                provenance.amendedAt(),
                tenant == null ? null : provenance.totals(),
                report.builds(),
                report.rows(),
                differences.size() + report.differing() - report.differences().size(),
                differences);
    }

    private static String origin(Result result) {
        Table owners = new Table("OWNER", "BUCKETS", "BUILDS");
        result.ownedBuckets().forEach((owner, buckets) -> {
            List<String> builds = result.builds().get(owner);
            owners.row(owner, buckets, builds == null ? null : String.join(", ", builds));
        });
        List<Instant> amended = result.amendedAt();
        return "Window %s/%s: %s, version %d, as of %s, epoch %d.\n%s\n\n%s"
                .formatted(
                        result.window(),
                        result.start(),
                        result.sealed() ? "sealed" : "final",
                        result.version(),
                        result.asOf(),
                        result.epoch(),
                        amended.isEmpty()
                                ? "It was never amended."
                                : "Amended " + Text.count(amended.size(), "time") + ", last at "
                                        + amended.get(amended.size() - 1) + ".",
                        owners);
    }

    private static String totals(Result result) {
        if (result.totals() == null) {
            return "";
        }
        Table table = new Table("TENANT", "METER", "OWNER", "COUNT", "VALUE");
        for (Row row : Operator.convert(result.totals(), Row[].class)) {
            BigDecimal value = row.value();
            table.row(
                    row.tenant(),
                    meterOf(row),
                    row.owner(),
                    row.count(),
                    value == null ? "none" : value.toPlainString());
        }
        return "\n" + table;
    }

    private static String meterOf(Row row) {
        return row.meter()
                + (row.aggregate().equals("sum") ? "" : " " + row.aggregate())
                + (row.dimensions().isEmpty() ? "" : " " + row.dimensions())
                + (row.withoutValue() == 0 ? "" : " (" + row.withoutValue() + " without a value)");
    }

    private String differences(Result result) {
        String headline = "Computed again with "
                + result.computedWith().entrySet().stream()
                        .map(build -> build.getKey() + " (build " + build.getValue() + ")")
                        .collect(Collectors.joining(" and "))
                + ": " + Text.count(result.differing(), "difference")
                + (tenant == null ? " in " + Text.count(result.rows(), "row") : " for this tenant") + ".\n";
        if (result.differing() == 0) {
            return headline;
        }
        Table table = new Table("TENANT", "METER", "OWNER", "COUNT", "SUM", "NEW COUNT", "NEW SUM");
        result.differences().stream()
                .limit(limit)
                .forEach(row -> table.row(
                        row.tenant(),
                        row.meter() + (row.detail() == null ? "" : " (" + row.detail() + ")"),
                        row.owner(),
                        row.ownerCount(),
                        row.ownerSum(),
                        row.otherCount(),
                        row.otherSum()));
        int listed = result.differences().size();
        return headline
                + table
                + (result.differing() > Math.min(limit, listed)
                        ? "These are the largest. --json lists "
                                + (listed < result.differing()
                                        ? Text.count(listed, "difference") + ", and --tenant any tenant's."
                                        : "them all.")
                        : "");
    }
}
