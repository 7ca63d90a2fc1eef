package dev.switchyard.cli.operate;

import dev.switchyard.cli.Failure;
import dev.switchyard.cli.Table;
import dev.switchyard.cli.Text;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.core.control.TrailEntry;
import dev.switchyard.core.control.Words;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.core.ledger.reply.Comparison;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "diff",
        description =
                "Show where a candidate's totals differ from its base's: what the guard forbids first, then the largest.")
public final class DiffCommand extends ClusterCommand {
    private static final int WINDOWS_SHOWN = 10;
    private static final Duration AUDIT_TIMEOUT = Duration.ofMinutes(2);

    @Parameters(paramLabel = "VERSION", arity = "0..1", description = "The candidate or the base. Default: any.")
    private @Nullable String version;

    @Option(names = "--limit", paramLabel = "N", description = "How many differing rows to show. Default: 20.")
    private int limit = 20;

    @Option(names = "--meter", paramLabel = "METER", description = "Show only this meter's rows.")
    private @Nullable String meter;

    @Option(names = "--tenant", paramLabel = "TENANT", description = "Show only this tenant's rows.")
    private @Nullable String tenant;

    private record Reply(List<Comparison> comparisons) {}

    private record Trail(List<TrailEntry> entries) {}

    private record Audited(List<Comparison.Difference> differences) {}

    @Override
    public Integer call() {
        if (limit < 1) {
            throw Failure.wrongCall("--limit must be 1 or more");
        }
        Operator operator = connect();
        if (version != null
                && operator.status().versions().stream()
                        .noneMatch(known -> known.name().equals(version))) {
            throw Failure.refused(version + " is not deployed");
        }
        String path = "/v1/comparisons" + (version == null ? "" : "?version=" + ClusterApi.escape(version));
        List<Comparison> comparisons =
                narrowed(Operator.convert(operator.get(path), Reply.class).comparisons(), operator);
        return out.result(new Reply(comparisons), describe(comparisons, operator));
    }

    /** The ledger keeps only each window's largest differences. If none of those is wanted, an audit finds the rest. */
    private List<Comparison> narrowed(List<Comparison> all, Operator operator) {
        List<Comparison> narrowed = new ArrayList<>(
                all.stream().map(each -> each.narrowedTo(tenant, meter)).toList());
        if (narrowed.stream().allMatch(each -> each.largest().isEmpty())) {
            IntStream.range(0, all.size())
                    .filter(i -> all.get(i).differing() > all.get(i).largest().size())
                    .max()
                    .ifPresent(
                            i -> narrowed.set(i, audited(all.get(i), operator).narrowedTo(tenant, meter)));
        }
        return narrowed;
    }

    private Comparison audited(Comparison cut, Operator operator) {
        String path = ClusterApi.path(cut.window()) + "/audit?version=" + ClusterApi.escape(cut.version());
        try {
            return cut.listing(
                    operator.getOnce(path, AUDIT_TIMEOUT, Audited.class).differences());
        } catch (ApiException e) {
            out.note("Only the largest differences were searched, since %s cannot be computed again: %s"
                    .formatted(cut.window(), e.getMessage()));
            return cut;
        }
    }

    private String describe(List<Comparison> comparisons, Operator operator) {
        if (comparisons.isEmpty()) {
            return "No window has been compared yet. `ramp start` runs a candidate in shadow.";
        }
        NavigableSet<Long> ramps = firstEpochsOfRamps(operator);
        boolean uncompared = comparisons.stream().allMatch(each -> ramps.higher(each.epoch()) != null);
        return (uncompared ? "No window of the last ramp has been compared. These are from before it.\n" : "")
                + describe(comparisons, ramps, operator);
    }

    private String describe(List<Comparison> comparisons, NavigableSet<Long> plans, Operator operator) {
        Table windows = new Table("WINDOW", "AGAINST", "ROWS", "DIFFERING", "BY UP TO");
        for (Comparison each :
                comparisons.subList(Math.max(0, comparisons.size() - WINDOWS_SHOWN), comparisons.size())) {
            if (each.complete()) {
                windows.row(
                        each.window(),
                        each.version(),
                        each.rows(),
                        each.differing(),
                        Words.percent(100 * each.largestShare()));
            } else {
                windows.row(each.window(), each.version(), null, "not compared: too slow", null);
            }
        }
        List<Comparison> differing =
                comparisons.stream().filter(each -> !each.largest().isEmpty()).toList();
        if (differing.isEmpty()) {
            return windows + "\n"
                    + (tenant == null && meter == null
                            ? "No compared window differs."
                            : "No such row is known to differ.");
        }
        long newest = differing.stream().mapToLong(Comparison::epoch).max().orElseThrow();
        long since = Objects.requireNonNullElse(plans.floor(newest), 0L);
        boolean earlier = plans.higher(newest) != null;
        Status.Ramp ramp = operator.status().ramp();
        Comparison shown = mostTelling(
                differing.stream().filter(each -> each.epoch() >= since).toList(),
                earlier || (ramp != null && ramp.reason() != null));
        return windows + "\n" + (earlier ? "These rows are from before the last plan.\n" : "") + rows(shown);
    }

    /** A plan always begins a ramp, and a step by hand does if the last one had ended. */
    private static NavigableSet<Long> firstEpochsOfRamps(Operator operator) {
        NavigableSet<Long> first = new TreeSet<>();
        boolean ended = true;
        for (TrailEntry entry : Operator.convert(operator.get("/v1/trail?limit=10000"), Trail.class)
                .entries()) {
            if (entry.action().equals("ramp_start") || (ended && entry.action().equals("ramp_set"))) {
                first.add(Objects.requireNonNull(entry.epoch()));
                ended = false;
            }
            ended |= Set.of("ramp_complete", "ramp_stop", "rollback").contains(entry.action());
        }
        return first;
    }

    /** Allowed differences go on after a forbidden one, and the first forbidden one is what ends a ramp. */
    private static Comparison mostTelling(List<Comparison> ofPlan, boolean ended) {
        List<Comparison> forbidden = ofPlan.stream()
                .filter(each -> each.largest().stream().anyMatch(row -> !row.allowed()))
                .toList();
        if (forbidden.isEmpty()) {
            return ofPlan.get(ofPlan.size() - 1);
        }
        return forbidden.get(ended ? 0 : forbidden.size() - 1);
    }

    private String rows(Comparison comparison) {
        String shadow = comparison.version();
        Table rows = new Table("TENANT", "METER", "OWNER", "COUNT", "SUM", shadow + " COUNT", shadow + " SUM");
        List<Comparison.Difference> shown =
                comparison.largest().stream().limit(limit).toList();
        for (Comparison.Difference row : shown) {
            rows.row(
                    row.tenant(),
                    row.meter()
                            + (row.detail() == null ? "" : " (" + row.detail() + ")")
                            + (row.allowed() ? " (allowed)" : ""),
                    row.owner(),
                    row.ownerCount(),
                    row.ownerSum().toPlainString(),
                    row.otherCount(),
                    row.otherSum().toPlainString());
        }
        return "The largest " + shown.size() + " of " + Text.count(comparison.differing(), "difference") + " in "
                + comparison.window() + ":\n" + rows;
    }
}
