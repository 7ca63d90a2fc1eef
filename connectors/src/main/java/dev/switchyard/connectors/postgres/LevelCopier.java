package dev.switchyard.connectors.postgres;

import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.connectors.AdjustmentPages;
import dev.switchyard.connectors.WindowLevels;
import dev.switchyard.core.backup.BackupRecord;
import dev.switchyard.core.backup.Era;
import dev.switchyard.core.backup.History;
import dev.switchyard.core.level.Corrected;
import dev.switchyard.core.level.LevelHistory;
import dev.switchyard.core.revision.Head;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.time.Instant;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the table {@code levels} for one size of window. A level has a value in windows with no event, and a correction
 * changes every later one. So it follows no feed: it goes through the sealed windows in order, and after a correction
 * replaces those from there on. Each step counts only if {@code level_feed} is still as it was read.
 */
final class LevelCopier implements AutoCloseable {
    private static final int MOST_NAMED_TENANTS = 256;
    private static final int UNSEALED = 409;
    /** One backfill with a time of 1970 must not have the sink fill every window since. */
    private static final long MOST_WINDOWS_BEFORE_HISTORY = 100_000;

    private final ClusterApi api;
    private final Sql sql;
    private final long sizeS;
    private final BackupRecord.Start cluster;
    /** Rows of another cluster, founding or selection are made again. */
    private final String source;

    private final Staging staging;
    private final DoubtedLevels doubted;
    private final Corrected wanted;
    private final long firstS;
    private final long sinceS;

    private long untilS;
    private boolean overtaken;
    private Corrected stored;
    private @Nullable Replacement correction;

    /**
     * @param lackingFromS the windows from there until the others have expired
     * @param tenants null for all
     */
    private record Replacement(
            long lackingFromS, WindowRun windows, @Nullable Set<String> tenants, WindowLevels values) {}

    LevelCopier(ClusterApi api, Sql sql, Schema schema, BackupRecord.Start cluster, long sizeS, long throughPosition) {
        this.api = api;
        this.sql = sql;
        this.sizeS = sizeS;
        this.cluster = cluster;
        History history = cluster.history();
        source = cluster.clusterId() + " " + history.foundedS() + " " + schema.selection();
        staging = new Staging(sql, "levels_" + sizeS, "window_start timestamptz");
        wanted = new Corrected(
                throughPosition, Head.newestNumber(history.newest().heads().toList()));
        Instant firstKept = schema.selection()
                .firstKept(sizeS, Instant.ofEpochSecond(history.newest().timeS()));
        firstS = firstKept == null
                ? Long.MIN_VALUE
                : Window.containing(sizeS, firstKept.getEpochSecond() - 1).endS();
        schema.requireOwned();
        LevelHistory levels = new LevelHistory(history, cluster.settings());
        sinceS = Math.max(firstS, levels.sinceS());
        begin();
        doubted = new DoubtedLevels(
                sql,
                sizeS,
                levels.doubts(cluster.unfinished()),
                history.newest().timeS());
        doubted.add();
        String[] feed = sql.query(
                        "SELECT concat_ws(' ', extract(epoch FROM until)::bigint, position, restatements) FROM level_feed WHERE window_s = ?",
                        sizeS)
                .get(0)
                .split(" ", -1);
        sql.commit();
        untilS = Long.parseLong(feed[0]);
        stored = new Corrected(Long.parseLong(feed[1]), Long.parseLong(feed[2]));
    }

    /** With no correction, so that the first one finds the backfills from before the first window. What the cluster no longer has stays. */
    private void begin() {
        Instant keptFrom = keptFromS() == Long.MIN_VALUE ? null : Instant.ofEpochSecond(keptFromS());
        int begun = sql.update("""
                INSERT INTO level_feed VALUES (?, ?, ?, 0, 0) ON CONFLICT (window_s) DO UPDATE
                SET source = excluded.source, position = 0, restatements = 0,
                    until = greatest(excluded.until, least(level_feed.until, coalesce(?::timestamptz, '-infinity')))
                WHERE level_feed.source <> excluded.source""", sizeS, source, Instant.ofEpochSecond(sinceS), keptFrom);
        if (begun > 0) {
            sql.update(
                    "DELETE FROM levels WHERE window_s = ? AND window_start >= coalesce(?::timestamptz, '-infinity')",
                    sizeS,
                    keptFrom);
        }
    }

    private long keptFromS() {
        return cluster.history().keptFromS().getOrDefault(sizeS, Long.MIN_VALUE);
    }

    /** Asks for what the corrections since the last pass have changed. */
    void fetchCorrection() {
        if (stored.equals(wanted)
                || stored.position() > wanted.position()
                || stored.restatements() > wanted.restatements()) {
            return;
        }
        Set<@Nullable String> tenants = new HashSet<>();
        long[] fromS = {untilS};
        ObjLongConsumer<@Nullable String> changed = (tenant, atS) -> {
            if (atS < untilS) {
                fromS[0] = Math.min(
                        fromS[0], Math.max(firstS, Window.containing(sizeS, atS).startS()));
                tenants.add(tenants.size() < MOST_NAMED_TENANTS ? tenant : null);
            }
        };
        AdjustmentPages.read(
                api,
                stored.position(),
                wanted.position(),
                null,
                page -> page.adjustments().stream()
                        .filter(each -> Aggregate.LEVEL.toString().equals(each.aggregate()))
                        .forEach(each ->
                                changed.accept(each.tenant(), each.start().getEpochSecond())));
        cluster.history()
                .newest()
                .heads()
                .filter(head -> head.number() > stored.restatements())
                .forEach(head -> changed.accept(head.tenant(), Math.max(head.fromS(), firstStoredS())));
        correction = fetch(
                fromS[0],
                untilS,
                tenants.contains(null)
                        ? null
                        : tenants.stream().map(Objects::requireNonNull).collect(Collectors.toSet()));
    }

    /** A restatement that makes no adjustment changes no level before this. */
    private long firstStoredS() {
        String first = sql.query(
                        "SELECT extract(epoch FROM least(min(window_start), ?))::bigint FROM levels WHERE window_s = ?",
                        Instant.ofEpochSecond(sinceS),
                        sizeS)
                .get(0);
        sql.commit();
        return Long.parseLong(first);
    }

    private Replacement fetch(long fromS, long toS, @Nullable Set<String> tenants) {
        long earliestS = Math.max(keptFromS(), sinceS - MOST_WINDOWS_BEFORE_HISTORY * sizeS);
        WindowRun kept = new WindowRun(sizeS, Math.min(toS, Math.max(fromS, earliestS)), toS);
        return new Replacement(fromS, kept, tenants, WindowLevels.fetch(api, kept, tenants, wanted, false));
    }

    /** The first step of the transaction that shows the correction, while that has no lock. */
    void stageCorrection() {
        if (correction != null) {
            stage(correction);
        }
    }

    /** Leaves the commit to its caller, so that a restatement's levels and adjustments show together. */
    void storeCorrection() {
        if (correction != null) {
            store(correction);
            close();
        }
    }

    /** Adds the windows that have sealed since the last pass. Returns false if another sink got in the way. */
    boolean extend() {
        Era own = cluster.history().newest();
        long delayS =
                Math.max(cluster.settings().latenessS(), cluster.settings().graceS());
        long sealedS = Window.containing(sizeS, Math.min(own.timeS(), own.sealedThroughS()) - delayS)
                .startS();
        while (!overtaken && stored.equals(wanted) && untilS + sizeS + delayS <= own.timeS()) {
            long fromS = Math.max(firstS, untilS);
            long toS = Math.max(
                    fromS + sizeS,
                    Math.min(sealedS, Math.max(fromS, keptFromS()) + sizeS * WindowLevels.WINDOWS_A_REQUEST));
            if (!extend(fromS, toS)) {
                break;
            }
        }
        boolean isUpToDate = !overtaken && stored.equals(wanted);
        if (isUpToDate) {
            doubted.dropOthers();
        }
        return isUpToDate;
    }

    /** Returns whether they have sealed. */
    private boolean extend(long fromS, long toS) {
        Replacement next;
        try {
            next = fetch(fromS, toS, null);
        } catch (ApiException e) {
            if (e.status() == UNSEALED) {
                return false;
            }
            throw e;
        }
        try (WindowLevels values = next.values) {
            stage(next);
            store(next);
            sql.commit();
            return true;
        }
    }

    private void stage(Replacement next) {
        next.values.forEach((start, line) -> staging.add(start.toString(), line));
        staging.finish();
    }

    private void store(Replacement next) {
        Instant from = Instant.ofEpochSecond(next.windows.fromS());
        Instant to = Instant.ofEpochSecond(next.windows.toS());
        if (sql.update(
                        """
                UPDATE level_feed SET until = ?, position = ?, restatements = ?
                WHERE window_s = ? AND source = ? AND until = ? AND position = ? AND restatements = ?""",
                        to,
                        wanted.position(),
                        wanted.restatements(),
                        sizeS,
                        source,
                        Instant.ofEpochSecond(untilS),
                        stored.position(),
                        stored.restatements())
                == 0) {
            overtaken = true;
            return;
        }
        if (next.lackingFromS < next.windows.fromS()) {
            sql.update("""
                    INSERT INTO missed VALUES (?, ?, ?, 'levels') ON CONFLICT (window_s, since, reason)
                    DO UPDATE SET until = greatest(missed.until, excluded.until)""", sizeS, Instant.ofEpochSecond(next.lackingFromS), from);
        }
        String tenants = next.tenants == null
                ? null
                : Json.MAPPER
                        .valueToTree(next.tenants.stream().map(Staging::escape).toList())
                        .toString();
        sql.update("""
                DELETE FROM levels WHERE window_s = ? AND window_start >= ? AND window_start < ?
                AND coalesce(?::jsonb @> to_jsonb(tenant), true)""", sizeS, from, to, tenants);
        sql.update(
                "INSERT INTO levels SELECT ?, window_start, tenant, meter, dimensions, value FROM pg_temp.incoming_levels_"
                        + sizeS,
                sizeS);
        untilS = next.windows.toS();
        stored = wanted;
    }

    @Override
    public void close() {
        if (correction != null) {
            correction.values.close();
            correction = null;
        }
    }
}
