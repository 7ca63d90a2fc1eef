package dev.switchyard.cli.operate;

import dev.switchyard.cli.Table;
import dev.switchyard.cli.Text;
import dev.switchyard.core.impact.Impact;
import dev.switchyard.core.restate.RestateReport;
import java.util.List;

/** What restating has recorded, or would, for a terminal. */
final class RestateText {
    private static final int SHOWN = 20;

    private RestateText() {}

    static String of(RestateReport report) {
        List<Impact.Meter> meters = report.summary();
        List<Impact.Mover> movers = report.movers();
        return summary(report)
                + (meters == null || movers == null ? "" : ImpactText.of(new Impact(meters, movers)))
                + differences(report);
    }

    private static String summary(RestateReport report) {
        StringBuilder text =
                new StringBuilder("Computed again with %s (build %s):".formatted(report.version(), report.build()));
        report.windows()
                .forEach((size, count) -> text.append(
                        count > 0
                                ? "\n  " + Text.count(count, "window") + " of " + size
                                : "\n  No window of " + size + ", since none that is kept lies wholly in that span"));
        return text + (report.dryRun() ? "\nIt would record " : "\nRecorded ")
                + Text.count(report.adjustments(), "adjustment") + ".\n";
    }

    private static String differences(RestateReport report) {
        if (report.differences().isEmpty()) {
            return "";
        }
        Table table = new Table("WINDOW", "TENANT", "METER", "COUNT", "SUM", "NEW VALUE");
        report.differences().stream()
                .limit(SHOWN)
                .forEach(row -> table.row(
                        row.window() + "/" + row.start(),
                        row.tenant(),
                        row.meter(),
                        row.count(),
                        row.sum().toPlainString(),
                        row.value() == null ? null : row.value().toPlainString()));
        return table
                + (report.adjustments() > SHOWN
                        ? "These are the first. --json lists up to 1,000" + (report.dryRun() ? ", and --out all." : ".")
                        : "");
    }
}
