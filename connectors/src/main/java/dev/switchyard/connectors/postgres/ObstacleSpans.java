package dev.switchyard.connectors.postgres;

import dev.switchyard.core.backup.BackupRecord;
import dev.switchyard.core.invoice.Obstacle;
import dev.switchyard.core.invoice.Obstacle.Kind;
import dev.switchyard.core.invoice.Obstacles;
import dev.switchyard.core.revision.Cells;
import dev.switchyard.core.revision.Flaw;
import dev.switchyard.core.revision.Tenants;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's obstacles to invoices, as the schema holds them: those that last in the table {@code missed}, and those
 * that pass in {@code sizes.awaited}.
 *
 * @param timeS the log time at which the cluster had them
 */
record ObstacleSpans(List<Obstacle> obstacles, List<Flaw> flaws, long timeS) {
    /** Ends a statement that lists a span. If one with the same start is there, the row then covers both. */
    static final String OR_WIDEN = """
             ON CONFLICT (window_s, since, reason) DO UPDATE
            SET until = greatest(missed.until, excluded.until), seen_at = greatest(missed.seen_at, excluded.seen_at),
                tenants = CASE WHEN missed.tenants @> excluded.tenants THEN missed.tenants ELSE missed.tenants || excluded.tenants END""";

    private record Awaited(
            long sinceS, long untilS, @Nullable List<Object> tenants, String why) {}

    static ObstacleSpans of(BackupRecord.Start cluster) {
        return new ObstacleSpans(
                Obstacles.of(cluster),
                cluster.unfinished().flaws(),
                cluster.history().newest().timeS());
    }

    /** Call it before the rows that they spoil are stored. */
    void list(Sql sql) {
        list(sql, flaws.stream().filter(flaw -> !flaw.awaitsWord()).map(Flaw::cells), "uncorrected");
        list(sql, flaws.stream().filter(Flaw::awaitsWord).map(Flaw::cells), "unconfirmed");
        list(sql, ofKind(Kind.LEVELS_IN_DOUBT).map(Obstacle::cells), "levels_in_doubt");
    }

    /** Call it once the corrections are stored that have ended others. It spares what another sink has heard since. */
    void listOnly(Sql sql) {
        sql.update(
                "DELETE FROM missed WHERE reason IN ('uncorrected', 'unconfirmed', 'levels_in_doubt') AND coalesce(seen_at <= ?, true)",
                Instant.ofEpochSecond(timeS));
        list(sql);
    }

    List<String> warnings() {
        return Stream.of(Kind.FLAWED, Kind.LEVELS_IN_DOUBT)
                .flatMap(this::ofKind)
                .map(Obstacle::words)
                .toList();
    }

    String awaited(long sizeS) {
        return json(ofKind(Kind.AWAITED)
                .flatMap(obstacle -> obstacle.cells().stretches().stream()
                        .filter(stretch -> stretch.windows().sizeS() == sizeS)
                        .map(stretch -> new Awaited(
                                stretch.windows().fromS(),
                                stretch.windows().toS(),
                                members(stretch.tenants()),
                                Staging.escape(obstacle.words()))))
                .toList());
    }

    static String allAwaited(String why) {
        return json(List.of(new Awaited(Long.MIN_VALUE, Long.MAX_VALUE, null, why)));
    }

    static @Nullable String tenants(Tenants tenants) {
        List<Object> members = members(tenants);
        return members == null ? null : json(members);
    }

    /** An open doubt grows with each pass, since the view pays for each listed window. */
    private void list(Sql sql, Stream<Cells> spoiled, String reason) {
        Cells all = spoiled.reduce(Cells.NONE, Cells::union);
        for (Cells.Stretch stretch : all.stretches()) {
            WindowRun run = stretch.windows();
            long untilS =
                    Math.min(run.toS(), Window.containing(run.sizeS(), timeS).endS());
            if (run.fromS() < untilS) {
                sql.update(
                        "INSERT INTO missed VALUES (?, ?, ?, ?, ?::jsonb, ?)" + OR_WIDEN,
                        run.sizeS(),
                        Instant.ofEpochSecond(run.fromS()),
                        Instant.ofEpochSecond(untilS),
                        reason,
                        tenants(stretch.tenants()),
                        Instant.ofEpochSecond(timeS));
            }
        }
    }

    private Stream<Obstacle> ofKind(Kind kind) {
        return obstacles.stream().filter(obstacle -> obstacle.kind() == kind);
    }

    /** Buckets and names, or null for all. It has every tenant of a bucket, even one that the set excepts. */
    private static @Nullable List<Object> members(Tenants tenants) {
        return tenants.buckets().equals(BucketSet.ALL)
                ? null
                : Stream.<Object>concat(
                                tenants.buckets().stream().boxed(),
                                tenants.exceptions().stream()
                                        .filter(tenants::contains)
                                        .map(Staging::escape))
                        .toList();
    }

    private static String json(Object value) {
        return Json.MAPPER.valueToTree(value).toString();
    }
}
