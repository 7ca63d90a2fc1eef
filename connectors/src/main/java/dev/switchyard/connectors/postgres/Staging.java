package dev.switchyard.connectors.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.connectors.Line;
import dev.switchyard.protocol.Csv;
import dev.switchyard.protocol.Json;
import java.sql.SQLException;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyIn;

/**
 * A temporary table that rows stream into. It lasts for one transaction, since no vacuum can freeze it. It is filled before
 * any shared lock is taken, since the server has no timeout for a client that freezes during a copy.
 */
final class Staging {
    static final String LINE_COLUMNS = "tenant, meter, aggregate, dimensions, count, sum, without_value, value";
    /** Spelled out, since copying them from another table would lock that. */
    private static final String LINE_DEFINITIONS = """
            tenant text COLLATE "C", meter text COLLATE "C", aggregate text, dimensions jsonb,
            count bigint, sum numeric, without_value bigint, value numeric""";

    private static final int BUFFER_CHARS = 1 << 15;

    private final Sql sql;
    private final String table;
    private final String create;
    private final StringBuilder buffer = new StringBuilder();
    private @Nullable CopyIn copy;

    /** @param ownColumns with their types, those that come before a {@link Line}'s */
    Staging(Sql sql, String name, String ownColumns) {
        this.sql = sql;
        table = "pg_temp.incoming_" + name;
        create = "CREATE TEMPORARY TABLE %s (%s, %s) ON COMMIT DROP".formatted(table, ownColumns, LINE_DEFINITIONS);
    }

    /** PostgreSQL's text cannot hold NUL. Escaping it with a control character leaves every ordinary name as it is. */
    static String cell(String name) {
        return Csv.quote(escape(name));
    }

    /** @param ownCells in CSV */
    void add(String ownCells, Line line) {
        buffer.append(ownCells).append(',');
        buffer.append(cell(line.tenant()))
                .append(',')
                .append(cell(line.meter()))
                .append(',');
        buffer.append(cell(line.aggregate()))
                .append(',')
                .append(json(line.dimensions()))
                .append(',');
        buffer.append(line.count())
                .append(',')
                .append(line.sum().toPlainString())
                .append(',');
        buffer.append(line.withoutValue()).append(',').append(line.valueText()).append('\n');
        if (buffer.length() >= BUFFER_CHARS) {
            flush(false);
        }
    }

    /** Makes the rows readable, in this transaction. */
    void finish() {
        flush(true);
    }

    /** Drops the rows of a read that failed part way. */
    void discard() {
        buffer.setLength(0);
        if (copy != null) {
            finish();
            sql.commit();
        }
    }

    private void flush(boolean last) {
        byte[] bytes = buffer.toString().getBytes(UTF_8);
        buffer.setLength(0);
        try {
            CopyIn open = copy == null ? begin() : copy;
            copy = last ? null : open;
            open.writeToCopy(bytes, 0, bytes.length);
            if (last) {
                open.endCopy();
            }
        } catch (SQLException e) {
            throw new Sql.Failed(e);
        }
    }

    private CopyIn begin() throws SQLException {
        sql.update(create);
        return sql.copy("COPY " + table + " FROM STDIN (FORMAT csv)");
    }

    private static String json(Map<String, String> dimensions) {
        if (dimensions.isEmpty()) {
            return "{}";
        }
        Map<String, String> escaped = new TreeMap<>();
        dimensions.forEach((name, value) -> escaped.put(escape(name), escape(value)));
        return Csv.quote(Json.MAPPER.valueToTree(escaped).toString());
    }

    static String unescape(String stored) {
        return stored.replace("\1" + "0", "\0").replace("\1" + "1", "\1");
    }

    static String escape(String name) {
        return name.replace("\1", "\1" + "1").replace("\0", "\1" + "0");
    }
}
