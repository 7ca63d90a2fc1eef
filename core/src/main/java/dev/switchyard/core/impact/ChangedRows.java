package dev.switchyard.core.impact;

import dev.switchyard.core.rows.Row;
import dev.switchyard.protocol.Csv;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Json;
import java.time.Instant;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes the rows that differ as CSV, in which users' names stay text for a spreadsheet. */
public final class ChangedRows {
    public static final String HEADER =
            "window,start,tenant,meter,dimensions,aggregate,count_before,count_after,before,after\r\n";

    private ChangedRows() {}

    public static void write(Sides sides, Consumer<String> lines) {
        String window = Durations.format(sides.window().sizeS()) + ","
                + Instant.ofEpochSecond(sides.window().startS());
        sides.read().differing().forEach(change -> {
            Row row = change.name();
            lines.accept(String.join(
                            ",",
                            window,
                            text(row.tenant()),
                            text(row.meter()),
                            row.dimensions().isEmpty()
                                    ? ""
                                    : text(Json.MAPPER
                                            .valueToTree(row.dimensions())
                                            .toString()),
                            Sides.aggregateOf(row).toString(),
                            count(change.before()),
                            count(change.after()),
                            amount(change.before()),
                            amount(change.after()))
                    + "\r\n");
        });
    }

    private static String text(String name) {
        return Csv.quote(Csv.defuse(name));
    }

    private static String count(@Nullable Row row) {
        return row == null ? "0" : Long.toString(row.count());
    }

    private static String amount(@Nullable Row row) {
        return row == null || row.value() == null
                ? ""
                : row.value().stripTrailingZeros().toPlainString();
    }
}
