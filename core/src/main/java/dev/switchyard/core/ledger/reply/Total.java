package dev.switchyard.core.ledger.reply;

import dev.switchyard.core.rows.Row;
import java.math.BigDecimal;

/** One row of one window, with who computed it. */
public record Total(Row row, int bucket, String owner) {
    public String tenant() {
        return row.tenant();
    }

    public String meter() {
        return row.meter();
    }

    public long count() {
        return row.count();
    }

    public BigDecimal sum() {
        return row.sum();
    }
}
