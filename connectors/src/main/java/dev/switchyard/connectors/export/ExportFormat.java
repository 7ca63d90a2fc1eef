package dev.switchyard.connectors.export;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.switchyard.client.api.Adjustments.Adjustment;
import dev.switchyard.client.api.Row;
import dev.switchyard.connectors.Line;
import dev.switchyard.connectors.WindowText;
import dev.switchyard.protocol.Csv;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Json;
import java.time.Instant;
import java.util.Locale;
import java.util.TreeMap;

/** How an export spells a row: first what all rows of its window or period share, then its own part. */
public enum ExportFormat {
    CSV,
    JSONL;

    private static final String AMOUNT_COLUMNS = "count,sum,without_value,aggregate,dimensions,value";

    String windowHeader() {
        return pick(
                "window,start,version,sealed,as_of,tenant,meter,owner," + AMOUNT_COLUMNS + ",adjustment,reason\r\n",
                "");
    }

    String periodHeader() {
        return pick("from,to,tenant,meter," + AMOUNT_COLUMNS + "\r\n", "");
    }

    String windowPart(WindowText text) {
        return String.format(
                Locale.ROOT,
                pick(
                        "%s,%s,%d,%b,%s,",
                        "{\"window\":\"%s\",\"start\":\"%s\",\"version\":%d,\"sealed\":%b,\"as_of\":\"%s\","),
                Durations.format(text.window().sizeS()),
                text.start(),
                text.state().version(),
                text.state().sealed(),
                text.asOf());
    }

    String periodPart(Instant from, Instant to) {
        return String.format(pick("%s,%s,", "{\"from\":\"%s\",\"to\":\"%s\","), from, to);
    }

    String rowPart(Row row) {
        Line line = Line.of(row);
        return names(line) + text("owner", row.owner()) + ',' + amounts(line) + pick(",,\r\n", "}\n");
    }

    String adjustmentPart(Adjustment adjustment) {
        Line line = Line.of(adjustment);
        return names(line)
                + text("owner", adjustment.version())
                + ','
                + amounts(line)
                + pick(",", ",\"adjustment\":")
                + adjustment.position()
                + ','
                + text("reason", adjustment.reason())
                + pick("\r\n", "}\n");
    }

    /** Its keys' events may have had any owners. */
    String levelPart(Line line) {
        return names(line)
                + pick(",", "")
                + amounts(line)
                + pick(",,", ",")
                + text("reason", "level")
                + pick("\r\n", "}\n");
    }

    String sumPart(Line line) {
        return names(line) + amounts(line) + pick("\r\n", "}\n");
    }

    private String names(Line line) {
        return text("tenant", line.tenant()) + ',' + text("meter", line.meter()) + ',';
    }

    private String amounts(Line line) {
        String sum = line.sum().toPlainString();
        String dimensions = line.dimensions().isEmpty()
                ? ""
                : Json.MAPPER.valueToTree(new TreeMap<>(line.dimensions())).toString();
        if (this == CSV) {
            return line.count() + "," + sum + ',' + line.withoutValue() + ',' + line.aggregate() + ','
                    + (dimensions.isEmpty() ? "" : Csv.quote(dimensions)) + ','
                    + (line.aggregate().equals(Line.SUM) ? sum : line.valueText());
        }
        return "\"count\":" + line.count() + ",\"sum\":\"" + sum + "\",\"without_value\":" + line.withoutValue()
                + (line.aggregate().equals(Line.SUM) ? "" : ',' + text("aggregate", line.aggregate()))
                + (dimensions.isEmpty() ? "" : ",\"dimensions\":" + dimensions)
                + (line.value() == null ? "" : ',' + text("value", line.valueText()));
    }

    private String text(String name, String value) {
        return this == CSV
                ? Csv.quote(Csv.defuse(value))
                : '"' + name + "\":\""
                        + new String(JsonStringEncoder.getInstance().quoteAsString(value)) + '"';
    }

    private String pick(String csv, String jsonl) {
        return this == CSV ? csv : jsonl;
    }
}
