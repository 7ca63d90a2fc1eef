package dev.switchyard.simulator.check;

import dev.switchyard.core.adjustment.Adjustment;
import dev.switchyard.core.adjustment.AdjustmentSlice;
import dev.switchyard.core.adjustment.BackfillCursor;
import dev.switchyard.core.ledger.LedgerReads;
import dev.switchyard.core.ledger.LedgerState;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.worker.Build;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Every backfilled event is in the adjustments of each window size exactly once, as a version that may bill it computes
 * it, and no adjustment but a restated one comes from anything else. It follows the ledger's log a slice at a time.
 */
public final class AdjustmentsAreExact {
    private record Cell(Window window, String tenant) {}

    private final Settings settings;
    private final AcceptedEvents events;
    private final Decisions decisions;
    private final Restatements restatements;
    private final LedgerState ledger;
    private final OneBuildBills oneBuild;

    private final Set<AcceptedEvents.Backfilled> billed = new HashSet<>();

    AdjustmentsAreExact(
            Settings settings,
            AcceptedEvents events,
            Decisions decisions,
            Restatements restatements,
            LedgerState ledger,
            OneBuildBills oneBuild) {
        this.oneBuild = oneBuild;
        this.settings = settings;
        this.events = events;
        this.decisions = decisions;
        this.restatements = restatements;
        this.ledger = ledger;
    }

    /** Call it once the ledger has applied the slice. */
    void offered(AdjustmentSlice slice, long before) {
        Violation.unless(
                ledger.reads().adjustments().newest() == before
                        || !Build.isAnyOlder(
                                slice.basis().builds(), ledger.reads().leastBuilds()),
                "adjustments of %s were recorded, though a patch had replaced one of those builds",
                slice.basis().builds());
        int partition = slice.basis().partition();

        Map<Cell, List<Adjustment>> made =
                ledger.reads().adjustments().page(before, null, Integer.MAX_VALUE).adjustments().stream()
                        .collect(Collectors.groupingBy(each -> new Cell(
                                new Window(
                                        Durations.parseSeconds(each.window()),
                                        each.start().getEpochSecond()),
                                each.tenant())));
        newlyCovered(partition)
                .forEach((cell, usage) ->
                        check(cell, usage, slice, Objects.requireNonNullElse(made.remove(cell), List.of())));
        Violation.unless(made.isEmpty(), "adjustments with no new event behind them: %s", made.values());
    }

    private Map<Cell, List<Usage>> newlyCovered(int partition) {
        Map<Cell, List<Usage>> cells = new LinkedHashMap<>();
        BackfillCursor all = ledger.reads().adjustments().cursor(partition);
        for (AcceptedEvents.Backfilled each : events.backfilled()) {
            BackfillCursor cursor =
                    all.of(Partitioner.bucket(each.event().identity().tenant()));
            boolean covered = each.serial() <= cursor.serial() || each.place() < cursor.firstEventOf(each.serial());
            if (each.partition() == partition && covered && billed.add(each)) {
                decisions.builds.billed(each.event());
                for (long sizeS : settings.windowsS()) {
                    Cell cell = new Cell(
                            Window.containing(sizeS, each.event().timeS()),
                            each.event().identity().tenant());
                    cells.computeIfAbsent(cell, added -> new ArrayList<>()).add(each.event());
                }
            }
        }
        return cells;
    }

    private void check(Cell cell, List<Usage> usage, AdjustmentSlice slice, List<Adjustment> made) {
        String owner = decisions.epochOf(cell.window).owner(Partitioner.bucket(cell.tenant));
        Set<String> deployed = decisions.state().config().builds().keySet();
        Set<String> billers = new HashSet<>(deployed.contains(owner) ? Set.of() : decisions.bases());
        billers.add(owner);
        List<Restatements.Attempt> restating = restatements.touching(cell.window, cell.tenant, Long.MAX_VALUE);
        restating.forEach(attempt -> billers.add(attempt.version));
        GuardTerms guard = decisions.epochOf(cell.window).guard();
        if (guard != null && guard.candidate().equals(owner)) {
            billers.add(guard.base());
        }
        Map<Expected.Series, Expected.Sum> rows = new HashMap<>();
        // Only a level's changes are judged one by one, and so may come from two versions.
        Set<List<?>> recorded = new HashSet<>();
        for (Adjustment each : made) {
            Violation.unless(billers.contains(each.version()), "%s owns the window of %s", owner, each);
            Violation.unless(
                    recorded.add(List.of(seriesOf(each), "level".equals(each.aggregate()) ? each.version() : "")),
                    "%s was recorded twice",
                    each);
            rows.merge(seriesOf(each), sumOf(each), (one, other) -> one.plus(other, Aggregate.SUM));
        }

        if (restating.isEmpty()) {
            oneBuild.billed(cell.window, usage, slice, rows);
        }
        Violation.unless(isBilledBy(billers, usage, rows), "%s are not what %s make of %s", made, billers, usage);
        boolean mustMatch = restating.isEmpty()
                && guard != null
                && guard.equals(decisions.state().timeline().routing().guardOf(cell.window.startS()))
                && guard.candidate().equals(owner)
                && guard.tolerancePercent() == 0
                && deployed.containsAll(Set.of(owner, guard.base()));
        if (guard != null && mustMatch) {
            Predicate<Expected.Series> guarded = Recipes.mayDiffer(guard).negate();
            Violation.unless(
                    resultsOf(Set.of(guard.base()), usage).anyMatch(right -> agree(right, rows, guarded)),
                    "%s differ from the base's in a guarded window",
                    made);
        }
    }

    /** Under a guard, the meters that may differ can come from one version and the others from another. */
    private boolean isBilledBy(Set<String> billers, List<Usage> usage, Map<Expected.Series, Expected.Sum> rows) {
        List<Map<Expected.Series, Expected.Sum>> results =
                resultsOf(billers, usage).toList();
        return Stream.concat(Stream.of(rows), results.stream())
                .flatMap(each -> each.keySet().stream())
                .allMatch(series -> results.stream().anyMatch(right -> agree(right, rows, series::equals)));
    }

    private Stream<Map<Expected.Series, Expected.Sum>> resultsOf(Set<String> versions, List<Usage> usage) {
        return versions.stream()
                .flatMap(version -> decisions.builds.jobsOf(version, null).stream())
                .map(build -> Expected.shown(Expected.rowsOf(usage, build)));
    }

    private static boolean agree(
            Map<Expected.Series, Expected.Sum> one,
            Map<Expected.Series, Expected.Sum> other,
            Predicate<Expected.Series> which) {
        return Stream.concat(one.keySet().stream(), other.keySet().stream())
                .filter(which)
                .allMatch(series -> Objects.equals(one.get(series), other.get(series)));
    }

    private static Expected.Series seriesOf(Adjustment each) {
        String aggregate = Objects.requireNonNullElse(each.aggregate(), "sum");
        return new Expected.Series(
                each.tenant(),
                each.meter(),
                Aggregate.valueOf(aggregate.toUpperCase(Locale.ROOT)),
                Objects.requireNonNullElse(each.dimensions(), Map.of()),
                null);
    }

    private static Expected.Sum sumOf(Adjustment each) {
        return new Expected.Sum(
                each.count(), each.withoutValue(), each.aggregate() == null ? each.sum() : each.value(), 0);
    }

    public List<Window> awaitingBackfills() {
        return events.backfilled().stream()
                .filter(each -> !isBilled(each))
                .flatMap(each -> settings.windowsS().stream()
                        .map(sizeS -> Window.containing(sizeS, each.event().timeS())))
                .toList();
    }

    boolean isBilled(AcceptedEvents.Backfilled event) {
        return billed.contains(event);
    }

    public boolean areAllRecorded() {
        return billed.size() == events.backfilled().size();
    }

    /** A replica that has applied the whole log holds the same adjustments, at the same positions. */
    void checkHeldBy(LedgerReads replica) {
        Violation.unless(
                replica.adjustments()
                        .page(0, null, Integer.MAX_VALUE)
                        .equals(ledger.reads().adjustments().page(0, null, Integer.MAX_VALUE)),
                "a replica's adjustments differ from the log's");
    }
}
