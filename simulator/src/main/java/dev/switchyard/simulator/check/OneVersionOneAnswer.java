package dev.switchyard.simulator.check;

import dev.switchyard.core.ledger.reply.Total;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.protocol.Window;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One version of a window always means the same numbers, whichever builds made them. */
final class OneVersionOneAnswer {
    private record Version(Window window, long number) {}

    private final Map<Version, Map<Expected.Series, Expected.Sum>> seen = new HashMap<>();

    void read(WindowHeader header, List<Total> totals, @Nullable String tenant) {
        Map<Expected.Series, Expected.Sum> rows = totals.stream()
                .collect(Collectors.toMap(
                        total -> Expected.Series.of(total.row()), total -> Expected.Sum.of(total.row())));
        Version version = new Version(header.window(), header.version());
        Map<Expected.Series, Expected.Sum> first = tenant == null ? seen.putIfAbsent(version, rows) : seen.get(version);
        if (first != null) {
            Map<Expected.Series, Expected.Sum> right = new HashMap<>(first);
            right.keySet().removeIf(series -> tenant != null && !series.tenant().equals(tenant));
            Violation.unless(rows.equals(right), "%s has %s, and had %s", header, rows, right);
        }
    }
}
