package dev.switchyard.cli.load;

import dev.switchyard.cli.Table;
import dev.switchyard.load.Figures;
import dev.switchyard.load.LoadReport;
import dev.switchyard.load.verify.EventCounts;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A load's figures and findings in words. */
final class Summaries {
    private Summaries() {}

    static String number(long number) {
        return String.format(Locale.ROOT, "%,d", number);
    }

    static String progress(Figures figures, LoadReport report) {
        return String.format(
                Locale.ROOT,
                "%,11d events/s, ack p99 %s, median %s, read p99 %s, final in %s,"
                        + " %,d reads checked, %,d windows sealed, %,d wrong",
                figures.eventsPerS(),
                ms(figures.ack(), Figures.Latency::p99Ms),
                ms(figures.ack(), Figures.Latency::p50Ms),
                ms(figures.tenantRead(), Figures.Latency::p99Ms),
                ms(figures.timeToFinal(), Figures.Latency::maxMs),
                report.readsChecked(),
                report.windowsSealed(),
                report.violations());
    }

    static String ms(Figures.@Nullable Latency latency, ToDoubleFunction<Figures.Latency> figure) {
        return latency == null ? "-" : figure.applyAsDouble(latency) + " ms";
    }

    static String latencies(Figures figures) {
        Table table = new Table("MILLISECONDS", "P50", "P99", "P99.9", "MAX", "SAMPLES");
        row(table, "ack", figures.ack());
        row(table, "of it, in the generator", figures.sendDelay());
        row(table, "end + grace to final", figures.timeToFinal());
        row(table, "read one tenant", figures.tenantRead());
        row(table, "read all tenants", figures.fullRead());
        return table.toString();
    }

    private static void row(Table table, String name, Figures.@Nullable Latency latency) {
        if (latency != null) {
            table.row(
                    name,
                    latency.p50Ms(),
                    latency.p99Ms(),
                    latency.p999Ms(),
                    latency.maxMs(),
                    number(latency.samples()));
        }
    }

    static String verdict(LoadReport report) {
        EventCounts events = report.events();
        StringBuilder text = new StringBuilder(String.format(
                Locale.ROOT,
                "%,d events accepted, %,d resends recognised, %,d refused for their time, %,d once in doubt, %,d unresolved.%n",
                events.accepted(),
                events.duplicates(),
                events.tooLate() + events.tooEarly(),
                events.inDoubt(),
                events.unresolved()));
        Table table = new Table("WINDOWS", "EVENTS VERIFIED", "BY OWNER");
        report.verified()
                .forEach((size, owners) -> table.row(
                        size,
                        number(owners.values().stream()
                                .mapToLong(Long::longValue)
                                .sum()),
                        byOwner(owners)));
        text.append(table)
                .append(String.format(
                        Locale.ROOT,
                        "%,d reads checked. Windows: %,d checked sealed, %,d checked final, %,d not finished.%n",
                        report.readsChecked(),
                        report.windowsSealed(),
                        report.windowsUnsealed(),
                        report.windowsUnchecked()));
        return text.append(
                        report.exact()
                                ? "Every checked total is exact."
                                : "NOT EXACT:\n" + String.join("\n", report.problems()))
                .toString();
    }

    static String byOwner(Map<String, Long> events) {
        return events.entrySet().stream()
                .map(owner -> owner.getKey() + " " + number(owner.getValue()))
                .collect(Collectors.joining(", "));
    }
}
