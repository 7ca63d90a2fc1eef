package dev.switchyard.connectors.export;

import dev.switchyard.cli.Failure;
import dev.switchyard.client.api.Adjustments.Adjustment;
import dev.switchyard.client.api.Row;
import dev.switchyard.connectors.Line;
import dev.switchyard.protocol.Partitioner;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Rows and adjustments, added up for each tenant, meter and dimensions. */
final class Sums {
    /** Buckets come first, so that the order does not depend on how they were divided into ranges. */
    private static final Comparator<Key> ORDER = Comparator.comparingInt(Key::bucket)
            .thenComparing(Key::tenant)
            .thenComparing(Key::meter)
            .thenComparing(Key::aggregate)
            .thenComparing(key -> new TreeMap<>(key.dimensions()).toString());

    private final Map<Key, Line> lines = new HashMap<>();
    private long adjustments;

    private record Key(int bucket, String tenant, String meter, String aggregate, Map<String, String> dimensions) {}

    void add(Row row) {
        add(row.bucket(), Line.of(row));
    }

    void add(Adjustment adjustment) {
        add(Partitioner.bucket(adjustment.tenant()), Line.of(adjustment));
        adjustments++;
    }

    int size() {
        return lines.size();
    }

    long adjustments() {
        return adjustments;
    }

    List<Line> inOrder() {
        return lines.entrySet().stream()
                .sorted(Map.Entry.comparingByKey(ORDER))
                .map(Map.Entry::getValue)
                .toList();
    }

    private void add(int bucket, Line line) {
        if (!line.aggregate().equals(Line.SUM)) {
            throw Failure.refused("meter " + line.meter() + " is a " + line.aggregate()
                    + ", which a period cannot add up: export its windows, with --window");
        }
        lines.merge(
                new Key(bucket, line.tenant(), line.meter(), line.aggregate(), line.dimensions()), line, Sums::plus);
    }

    private static Line plus(Line a, Line b) {
        return new Line(
                a.tenant(),
                a.meter(),
                a.aggregate(),
                a.dimensions(),
                a.count() + b.count(),
                a.sum().add(b.sum()),
                a.withoutValue() + b.withoutValue(),
                null);
    }
}
