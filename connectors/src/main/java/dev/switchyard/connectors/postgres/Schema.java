package dev.switchyard.connectors.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.cli.Failure;
import dev.switchyard.core.backup.History;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The sink's tables, and its place in the cluster's two feeds. A position moves only after all before it is stored, and
 * storing anything twice changes nothing.
 */
final class Schema {
    private static final int FORMAT = 9;
    /** Key of the advisory lock under which sinks that start together make the tables once. */
    private static final long SETUP_LOCK = 0x5377697463687961L;

    private static final String REWIND = "position = 0, adjustment_position = 0, rewinds = rewinds + 1";

    private final Sql sql;
    private final String cluster;
    private final Selection selection;
    private final long rewinds;

    /** Each with its column in the table {@code feed}. */
    enum Position {
        WINDOWS("position"),
        ADJUSTMENTS("adjustment_position");

        private final String column;

        Position(String column) {
            this.column = column;
        }
    }

    /**
     * Makes or upgrades the tables. Refuses those of a later format or of an unrelated cluster.
     *
     * @param chosen null keeps the schema's own selection
     */
    Schema(Sql sql, String cluster, History history, @Nullable Selection chosen) {
        this.sql = sql;
        this.cluster = cluster;
        createOrUpgrade();
        String owner = feed("cluster");
        long foundedS = Long.parseLong(feed("founded_s"));
        boolean own = owner.equals(cluster) && (foundedS == 0 || foundedS == history.foundedS());
        int ownersEra = history.eras().stream()
                .map(era -> owner.equals(era.clusterId())
                        && (foundedS == 0 || era.foundedS() == 0 || foundedS == era.foundedS()))
                .toList()
                .indexOf(true);
        // A second founding from the owner's charter may have been restored from the backup that the first one was.
        boolean restoredFromOwner = ownersEra >= 0
                || (owner.equals(cluster)
                        && history.eras().stream()
                                .anyMatch(era -> era.clusterId() != null && !owner.equals(era.clusterId())));
        if (!own && !restoredFromOwner) {
            throw Failure.refused("schema " + sql.quotedSchema()
                    + " holds the totals of another cluster or founding, and this one was not"
                    + " restored from it: choose another --schema");
        }
        if (!own) {
            // Its backup may hold what an earlier takeover set aside.
            sql.update(
                    "UPDATE feed SET " + REWIND + ","
                            + " shared_eras = least(?, CASE WHEN taking_over THEN shared_eras END) WHERE cluster = ?",
                    Math.max(ownersEra, 0) + 1,
                    owner);
            // A sink of release 0.5 left no count of restatements, and no record of what was whole.
            sql.update("""
                    UPDATE sizes SET whole_before = NULL,
                        whole_spans = whole_spans || tstzrange(NULL, CASE WHEN restatements IS NOT NULL THEN whole_before END)
                    WHERE whole_before IS NOT NULL""");
        }
        if (!own || foundedS == 0) {
            sql.update(
                    "UPDATE feed SET cluster = ?, founded_s = ?, taking_over = taking_over OR ? WHERE cluster = ?",
                    cluster,
                    history.foundedS(),
                    !own,
                    owner);
        }
        selection = chosen == null ? Selection.stored(feed("windows")) : chosen;
        // What the last selection passed over may be wanted now.
        sql.update(
                "UPDATE feed SET windows = ?, " + REWIND + " WHERE windows <> ?",
                selection.toString(),
                selection.toString());
        rewinds = Long.parseLong(feed("rewinds"));
    }

    Selection selection() {
        return selection;
    }

    String cluster() {
        return cluster;
    }

    /** How many of the cluster's eras, oldest first, were in the past of the schema's rows too at the last takeover. */
    int sharedEras() {
        return Integer.parseInt(feed("shared_eras"));
    }

    long position(Position which) {
        return Long.parseLong(feed(which.column));
    }

    /** It stays if it was set back by hand since the caller read it. */
    void advance(Position which, long from, long position) {
        String update = "UPDATE feed SET %1$s = CASE WHEN %1$s >= ? THEN greatest(%1$s, ?) ELSE %1$s END";
        sql.update(update.formatted(which.column), from, position);
        requireOwned(); // Two sinks that took its shared lock first would deadlock.
    }

    /** Until the next commit, it also makes a sink with another choice wait, which then copies everything again. */
    void requireOwned() {
        requireOwned(sql);
    }

    void requireOwned(Sql connection) {
        List<String> owned = connection.query(
                "SELECT rewinds FROM feed WHERE cluster = ? AND windows = ? FOR SHARE", cluster, selection.toString());
        if (owned.isEmpty()) {
            throw Failure.refused(
                    "a sink with another --window or cluster has taken over schema " + sql.quotedSchema());
        }
        if (Long.parseLong(owned.get(0)) != rewinds) {
            throw new Sql.Failed(Sql.outOfDate("another sink has begun the copy anew"));
        }
    }

    /** Deletes a window at a time, so that no transaction is long. */
    void prune(Instant logTime) {
        for (long sizeS : selection.keptS().keySet()) {
            Instant first = selection.firstKept(sizeS, logTime);
            while (first != null && pruneOldest(sizeS, first)) {
                sql.commit();
            }
        }
        sql.commit();
    }

    private boolean pruneOldest(long sizeS, Instant firstKept) {
        requireOwned();
        String oldest = sql.query("""
                        SELECT extract(epoch FROM least(
                            (SELECT min(window_start) FROM windows WHERE window_s = ?),
                            (SELECT min(window_start) FROM adjustments WHERE window_s = ?),
                            (SELECT min(window_start) FROM levels WHERE window_s = ?), ?))::bigint""", sizeS, sizeS, sizeS, firstKept).get(0);
        long startS = Long.parseLong(oldest);
        if (startS >= firstKept.getEpochSecond()) {
            return false;
        }
        for (String table : new String[] {"windows", "totals", "adjustments", "levels", "member_windows", "members"}) {
            sql.update(
                    "DELETE FROM " + table + " WHERE window_s = ? AND window_start = ?",
                    sizeS,
                    Instant.ofEpochSecond(startS));
        }
        return true;
    }

    private String feed(String column) {
        String value = sql.query("SELECT " + column + " FROM feed").get(0);
        sql.commit();
        return value;
    }

    private void createOrUpgrade() {
        sql.query("SELECT pg_advisory_xact_lock(?)", SETUP_LOCK);
        // IF NOT EXISTS would need the right to create, even when there is nothing to do.
        if (sql.query("SELECT 1 WHERE to_regnamespace(?) IS NOT NULL", sql.quotedSchema())
                .isEmpty()) {
            sql.update("CREATE SCHEMA " + sql.quotedSchema());
        }
        boolean fresh = sql.query("SELECT 1 WHERE to_regclass(?) IS NOT NULL", sql.quotedSchema() + ".feed")
                .isEmpty();
        if (fresh) {
            sql.update(script(1));
            sql.update("INSERT INTO feed VALUES (1, ?, 0)", cluster);
        }
        int format = Integer.parseInt(sql.query("SELECT format FROM feed").get(0));
        if (format > FORMAT) {
            throw Failure.refused("schema " + sql.quotedSchema() + " was written by another release of Switchyard");
        }
        PublishedColumns before = fresh || format == FORMAT ? null : PublishedColumns.of(sql);
        while (format < FORMAT) {
            sql.update(script(++format));
        }
        if (before != null) {
            PublishedColumns.of(sql).warnOfThoseAddedSince(before);
        }
        sql.commit();
    }

    /** What makes this format from the one before. */
    private static String script(int format) {
        try (InputStream in = Schema.class.getResourceAsStream("format-" + format + ".sql")) {
            return new String(Objects.requireNonNull(in).readAllBytes(), UTF_8)
                    .replace("RANDOM_MARK", UUID.randomUUID().toString());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
