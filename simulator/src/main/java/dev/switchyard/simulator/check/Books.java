package dev.switchyard.simulator.check;

import dev.switchyard.core.backup.Era;
import dev.switchyard.core.ledger.reply.WindowView;
import dev.switchyard.core.rows.RowKey;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.simulator.check.Expected.Series;
import dev.switchyard.simulator.check.Expected.Sum;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All that has happened in one cluster that bears on an invoice, and when. */
public final class Books {
    static final class Backfill {
        final Usage event;
        final long loggedMs;

        /** When its sender was told that it counts. */
        long confirmedMs = Long.MAX_VALUE;

        Backfill(Usage event, long loggedMs) {
            this.event = event;
            this.loggedMs = loggedMs;
        }
    }

    /**
     * What a cluster was restored from.
     *
     * @param eras the backup's own word on which windows it holds
     */
    public record Backup(Books books, During taken, List<Era> eras) {
        boolean holds(Window window) {
            return Era.thatSealed(window, eras, books.settings) != null;
        }
    }

    public final Restatements restatements;

    final Settings settings;
    final Recipes recipes;
    final @Nullable Backup restoredFrom;
    final Predicate<Window> isIncomplete;
    final BiPredicate<String, Window> hasFlaw;

    private final AcceptedEvents events;
    private final Map<String, List<Backfill>> backfills = new HashMap<>();

    /** As they sealed, which {@link FinalIsExact} has checked. */
    private final Map<Window, Map<Series, Sum>> sealedRows = new HashMap<>();

    /**
     * @param isIncomplete whether the cluster says so of a window
     * @param hasFlaw whether it says that a tenant's corrections there were given up or lost
     */
    Books(
            Settings settings,
            AcceptedEvents events,
            Recipes recipes,
            Restatements restatements,
            @Nullable Backup restoredFrom,
            Predicate<Window> isIncomplete,
            BiPredicate<String, Window> hasFlaw) {
        this.hasFlaw = hasFlaw;
        this.settings = settings;
        this.events = events;
        this.recipes = recipes;
        this.restatements = restatements;
        this.restoredFrom = restoredFrom;
        this.isIncomplete = isIncomplete;
    }

    void backfilled(Usage event, long nowMs) {
        backfills
                .computeIfAbsent(event.identity().tenant(), first -> new ArrayList<>())
                .add(new Backfill(event, nowMs));
    }

    void confirmed(Usage event, long nowMs) {
        backfills.getOrDefault(event.identity().tenant(), List.of()).stream()
                .filter(each ->
                        each.event.identity().equals(event.identity()) && each.event.timeNanos() == event.timeNanos())
                .forEach(each -> each.confirmedMs = Math.min(each.confirmedMs, nowMs));
    }

    /** Returns its stored rows, one for each member of a distinct meter. */
    Map<Series, Sum> sealed(WindowView view) {
        Map<Series, Sum> rows = new HashMap<>();
        for (RowReader row = new RowReader(view.totals().rows().block()); row.next(); ) {
            RowKey key = row.key();
            BigDecimal amount = row.sum().toBigDecimal();
            BigDecimal value = key.aggregate() == Aggregate.DISTINCT
                    ? BigDecimal.ONE
                    : row.sum().isAbsent() && key.aggregate() != Aggregate.SUM ? null : amount;
            long timeNanos = key.aggregate() == Aggregate.LATEST && value != null
                    ? row.state().timeNanos()
                    : 0;
            rows.put(
                    new Series(row.tenant(), key.meter(), key.aggregate(), key.dimensions(), key.member()),
                    new Sum(row.count(), row.withoutValue(), value, timeNanos));
        }
        sealedRows.put(view.window(), rows);
        return rows;
    }

    Map<Series, Sum> sealedRows(Window window) {
        return sealedRows.getOrDefault(window, Map.of());
    }

    Outcomes sealedRows(Window window, String tenant) {
        Map<Series, Sum> rows = new HashMap<>(sealedRows(window));
        rows.keySet().removeIf(series -> !series.tenant().equals(tenant));
        return Outcomes.exactly(rows);
    }

    /** Those that came in time. */
    List<Usage> eventsOf(Window window, String tenant) {
        return events.in(window, Long.MAX_VALUE).stream()
                .map(AcceptedEvents.Acceptance::event)
                .filter(event -> event.identity().tenant().equals(tenant))
                .toList();
    }

    List<Backfill> backfillsOf(Window window, String tenant) {
        return backfills.getOrDefault(tenant, List.of()).stream()
                .filter(each -> window.startS() <= each.event.timeS() && each.event.timeS() < window.endS())
                .toList();
    }

    /** Each that has an event, in time or not. */
    Stream<Window> windows() {
        return Stream.concat(
                events.windows().stream(),
                events.backfilled().stream()
                        .flatMap(each -> settings.windowsS().stream()
                                .map(sizeS ->
                                        Window.containing(sizeS, each.event().timeS()))));
    }

    boolean hasLevels() {
        return recipes.decisions().builds.anyHas("gauges") || (restoredFrom != null && restoredFrom.books.hasLevels());
    }

    boolean isInBackup(Window window) {
        return restoredFrom != null && restoredFrom.holds(window);
    }

    /**
     * Whether an earlier cluster accepted an event in time for the window, and no backup has brought it here.
     *
     * @param fromParts whether the smaller windows in it may stand for it
     */
    boolean hasLostEvents(Window window, String tenant, boolean fromParts) {
        if (restoredFrom == null || isInBackup(window)) {
            return restoredFrom != null && restoredFrom.books.hasLostEvents(window, tenant, fromParts);
        }
        return (fromParts && !parts(window).isEmpty())
                ? parts(window).stream().anyMatch(part -> hasLostEvents(part, tenant, true))
                : restoredFrom.books.hasEvents(window, tenant);
    }

    /** The windows of the next smaller size. */
    List<Window> parts(Window window) {
        int index = settings.windowsS().indexOf(window.sizeS());
        long sizeS = index == 0 ? Long.MAX_VALUE : settings.windowsS().get(index - 1);
        return LongStream.range(0, window.sizeS() / sizeS)
                .mapToObj(i -> new Window(sizeS, window.startS() + i * sizeS))
                .toList();
    }

    private boolean hasEvents(Window window, String tenant) {
        return !eventsOf(window, tenant).isEmpty()
                || (restoredFrom != null && restoredFrom.books.hasEvents(window, tenant));
    }
}
