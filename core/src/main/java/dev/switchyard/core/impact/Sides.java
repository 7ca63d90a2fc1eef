package dev.switchyard.core.impact;

import dev.switchyard.core.rows.Row;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Window;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Some tenants' rows of one window, as they are and as they would be.
 *
 * @param changed a row of each series that differs, such as {@link RowDifference} gives
 */
public record Sides(Window window, Bytes before, Bytes after, Bytes changed) {
    /** A row that differs. A side that lacks it is null. */
    record Change(Row name, @Nullable Row before, @Nullable Row after) {}

    private record Name(String tenant, String meter, Aggregate aggregate, Map<String, String> dimensions) {
        static Name of(Row row) {
            return new Name(row.tenant(), row.meter(), aggregateOf(row), row.dimensions());
        }
    }

    /** Both sides as readers see them. */
    final class Read {
        private final Map<Name, Row> old = byName(before);
        private final Map<Name, Row> fresh = byName(after);

        /** A row of each series that either side has, with both of its sides. */
        Stream<Change> all() {
            return Stream.concat(
                            old.values().stream(),
                            fresh.values().stream().filter(row -> !old.containsKey(Name.of(row))))
                    .map(this::changeOf);
        }

        Stream<Change> differing() {
            return Row.merged(List.of(changed)).stream().map(this::changeOf);
        }

        private Change changeOf(Row row) {
            return new Change(row, old.get(Name.of(row)), fresh.get(Name.of(row)));
        }
    }

    Read read() {
        return new Read();
    }

    private static Map<Name, Row> byName(Bytes block) {
        Map<Name, Row> rows = new LinkedHashMap<>();
        Row.merged(List.of(block)).forEach(row -> rows.put(Name.of(row), row));
        return rows;
    }

    static Aggregate aggregateOf(Row row) {
        return Objects.requireNonNullElse(row.aggregate(), Aggregate.SUM);
    }
}
