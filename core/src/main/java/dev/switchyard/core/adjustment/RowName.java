package dev.switchyard.core.adjustment;

import dev.switchyard.core.rows.Row;
import dev.switchyard.core.rows.RowKey;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.job.Aggregate;
import java.util.Map;

/** What tells one row that readers see from another. */
record RowName(String tenant, String meter, Aggregate aggregate, Map<String, String> dimensions) {
    static RowName of(RowReader row) {
        RowKey key = row.key();
        return new RowName(row.tenant(), key.meter(), key.aggregate(), key.dimensions());
    }

    static RowName of(Row row, Aggregate aggregate) {
        return new RowName(row.tenant(), row.meter(), aggregate, row.dimensions());
    }
}
