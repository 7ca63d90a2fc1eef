package dev.switchyard.connectors.postgres;

import java.util.List;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The columns of a schema that logical subscribers get. PostgreSQL does not replicate an upgrade's new ones, and a subscriber
 * stops at the first row that has one.
 *
 * @param columns for each, the statement that gives it to a subscriber
 */
record PublishedColumns(List<String> tables, List<String> columns) {
    private static final Logger LOG = LoggerFactory.getLogger(PublishedColumns.class);

    private static final String PUBLISHED = """
            WITH published AS (
                SELECT DISTINCT format('%I.%I', schemaname, tablename) AS name FROM pg_publication_tables
                WHERE schemaname = current_schema())
            """;
    private static final String TABLES = PUBLISHED + "SELECT name FROM published ORDER BY 1";
    private static final String COLUMNS = PUBLISHED + """
            SELECT format('ALTER TABLE %s ADD IF NOT EXISTS %I %s%s;', name, attname, format_type(atttypid, atttypmod),
                ' DEFAULT ' || pg_get_expr(adbin, adrelid))
            FROM published JOIN pg_attribute ON attrelid = name::regclass
            LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
            WHERE attnum > 0 AND NOT attisdropped ORDER BY name, attnum""";

    static PublishedColumns of(Sql sql) {
        return new PublishedColumns(sql.query(TABLES), sql.query(COLUMNS));
    }

    void warnOfThoseAddedSince(PublishedColumns before) {
        List<String> newTables =
                tables.stream().filter(table -> !before.tables.contains(table)).toList();
        String alterations = columns.stream()
                .filter(column -> !before.columns.contains(column))
                .filter(column ->
                        newTables.stream().noneMatch(table -> column.startsWith("ALTER TABLE " + table + " ")))
                .collect(Collectors.joining(" "));
        if (!alterations.isEmpty()) {
            LOG.warn("The upgrade has added columns. A logical subscriber stops until you run there: {}", alterations);
        }
        if (!newTables.isEmpty()) {
            LOG.warn(
                    "The upgrade has added {}. A logical subscriber stops until you give it those with pg_dump --schema-only,"
                            + " and refresh its subscription",
                    String.join(", ", newTables));
        }
    }
}
