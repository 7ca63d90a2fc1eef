package dev.switchyard.core.rows;

import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Bytes;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A row as readers see it. It holds results only: to merge rows, add their blocks to a {@link RowTable}.
 *
 * @param aggregate null for a plain count and sum
 * @param withoutValue how many of the {@code count} had no amount
 * @param value the aggregate's result; null for a largest, smallest or latest amount of none, and for a level in a window's own rows
 */
public record Row(
        String tenant,
        String meter,
        @Nullable Aggregate aggregate,
        Map<String, String> dimensions,
        long count,
        long withoutValue,
        @Nullable BigDecimal value) {
    /** Merges any rows, such as those of many windows, and gives them in order. */
    public static List<Row> merged(Iterable<Bytes> blocks) {
        RowTable table = new RowTable();
        blocks.forEach(table::addAll);
        SortedRows sorted = new SortedRows(List.of(table.encode()));
        List<Row> rows = new ArrayList<>();
        sorted.fold(0, sorted.size(), rows::add);
        return rows;
    }

    /** Zero for other aggregates, so that nobody who adds up sums adds up peaks. */
    public BigDecimal sum() {
        return value != null && (aggregate == null || aggregate == Aggregate.SUM) ? value : BigDecimal.ZERO;
    }
}
