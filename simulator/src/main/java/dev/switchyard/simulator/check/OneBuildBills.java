package dev.switchyard.simulator.check;

import dev.switchyard.core.adjustment.AdjustmentSlice;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.ledger.LedgerState;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Window;
import dev.switchyard.simulator.check.Expected.Series;
import dev.switchyard.simulator.check.Expected.Sum;
import dev.switchyard.simulator.node.ComputedPart;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A backfill's rows are its window's owner's, but for those that a guard forbids, which are the base's. No later waiver or
 * retirement changes that.
 */
final class OneBuildBills {
    /** What control knows of the ledger is no older. */
    private static final long STALE_S = 15;

    /** How things stood when a command was first sent: the tick by which windows had long sealed, and the count of backfills. */
    private record Sent(long sealedS, int backfills) {}

    private record Waiver(String candidate, long epoch, long sealedS) {}

    /** What was billed for some events, and what the base makes of them. */
    private record Sides(Map<Series, Sum> billed, Map<Series, Sum> base) {
        static final Sides NONE = new Sides(Map.of(), Map.of());

        Sides plus(Sides more) {
            return new Sides(Expected.sum(billed, more.billed), Expected.sum(base, more.base));
        }
    }

    private final Books books;
    private final AcceptedEvents events;
    private final Decisions decisions;
    private final LedgerState ledger;
    private final TreeMap<Long, Long> sealedByTickS = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));
    private final IdentityHashMap<Command, Sent> unanswered = new IdentityHashMap<>();
    private final List<Waiver> waivers = new ArrayList<>();
    private final Map<Usage, Long> sealedWhenLoggedS = new HashMap<>();
    private final Map<Long, List<ComputedPart>> partsByAttempt = new HashMap<>();
    /** By window and tenant; empty once a step's builds or guard were uncertain. */
    private final Map<List<?>, Optional<Sides>> earlier = new HashMap<>();

    OneBuildBills(Books books, AcceptedEvents events, Decisions decisions, LedgerState ledger) {
        this.books = books;
        this.events = events;
        this.decisions = decisions;
        this.ledger = ledger;
    }

    void tick() {
        sealedByTickS.put(decisions.timeS(), ledger.reads().sealedThroughS());
    }

    void logged(Usage backfill) {
        sealedWhenLoggedS.put(backfill, ledger.reads().sealedThroughS());
    }

    void offering(AdjustmentSlice slice, List<ComputedPart> parts) {
        partsByAttempt.put(slice.attempt(), parts);
    }

    void sent(Command command) {
        long sealedS = Objects.requireNonNull(sealedByTickS.floorEntry(decisions.timeS() - STALE_S))
                .getValue();
        unanswered.put(command, new Sent(sealedS, events.backfilled().size()));
    }

    void answered(Command command) {
        unanswered.remove(command);
    }

    void waived(String candidate, long epoch) {
        waivers.add(new Waiver(
                candidate,
                epoch,
                attempts(new Command.Waive(candidate))
                        .mapToLong(Sent::sealedS)
                        .min()
                        .orElse(0)));
    }

    void retired(String version, Predicate<AcceptedEvents.Backfilled> isBilled) {
        int before = attempts(new Command.Retire(version))
                .mapToInt(Sent::backfills)
                .min()
                .orElse(0);
        events.backfilled().stream().limit(before).filter(isBilled.negate()).forEach(waiting -> {
            for (long sizeS : books.settings.windowsS()) {
                Window window = Window.containing(sizeS, waiting.event().timeS());
                String owner = ownerOf(window, waiting.event());
                GuardTerms guard = guardOf(window, owner);
                Violation.unless(
                        !owner.equals(version)
                                && (guard == null || !guard.base().equals(version)),
                        "%s retired before it had computed %s",
                        version,
                        waiting);
            }
        });
    }

    private Stream<Sent> attempts(Command command) {
        return unanswered.entrySet().stream()
                .filter(each -> each.getKey().equals(command))
                .map(Map.Entry::getValue);
    }

    /**
     * Checks what one step made of one tenant's events, in a window that nobody has tried to restate.
     *
     * @param slice the step's last
     */
    void billed(Window window, List<Usage> usage, AdjustmentSlice slice, Map<Series, Sum> made) {
        List<?> cell = List.of(window, usage.get(0).identity().tenant());
        Optional<Sides> before = earlier.getOrDefault(cell, Optional.of(Sides.NONE));
        earlier.put(cell, Optional.empty());
        String owner = ownerOf(window, usage.get(0));
        GuardTerms guard = guardOf(window, owner);
        GuardTerms planned = decisions.epochOf(window).guard();
        Set<String> deployed = decisions.state().config().builds().keySet();
        boolean mayBeUnguarded = planned != null
                && planned.candidate().equals(owner)
                && (guard == null || !deployed.contains(guard.base()));
        if (!deployed.contains(owner) || mayBeUnguarded) {
            return; // It may have been computed before that command, or after.
        }
        Map<Series, Sum> own = rowsOf(owner, owner, slice, usage);
        Outcomes right = Outcomes.exactly(own);
        if (guard != null) {
            Allowed allowed = new Allowed(guard);
            Sides step = new Sides(own, rowsOf(guard.base(), owner, slice, usage));
            Optional<Sides> whole = before.flatMap(
                            backfills -> inTime(window, usage, guard).map(backfills::plus))
                    .map(step::plus);
            // With no share for its meter, a backfill is judged alone, though other events may hide the difference.
            Predicate<Series> passes =
                    row -> Stream.concat(Stream.of(step), whole.filter(sides -> allowed.byShare(row)).stream())
                            .anyMatch(sides -> allowed.test(row, sides.base, sides.billed));
            Map<Series, Sum> strict = chosen(step, passes);
            Map<Series, Sum> lenient = chosen(step, passes.or(row -> whole.isEmpty() && allowed.byShare(row)));
            right = Outcomes.exactly(strict).or(Outcomes.exactly(lenient));
            if (strict.equals(lenient) && isSettled(window, usage) && !books.recipes.mayBeRecomputed(window)) {
                earlier.put(cell, before.map(new Sides(strict, step.base)::plus));
            }
        }
        // A level that a patch took away stays with an earlier build.
        boolean keepsLevels = decisions.builds.jobsOf(owner, null).stream()
                        .map(job -> job.containsKey("gauges"))
                        .distinct()
                        .count()
                == 1;
        Predicate<Series> checked = series -> keepsLevels || series.aggregate() != Aggregate.LEVEL;
        Map<Series, Sum> rows = new HashMap<>(made);
        rows.keySet().removeIf(checked.negate());
        right.where(checked).objection(rows).ifPresent(wrong -> {
            throw new Violation("the wrong build billed a backfill of " + window + ": " + wrong);
        });
    }

    private static Map<Series, Sum> chosen(Sides step, Predicate<Series> passes) {
        Map<Series, Sum> rows = new HashMap<>(step.base);
        rows.keySet().removeIf(passes);
        step.billed.entrySet().stream()
                .filter(row -> passes.test(row.getKey()))
                .forEach(row -> rows.put(row.getKey(), row.getValue()));
        return rows;
    }

    /** The sealed rows, and what the base makes of the same events. Empty if either may have changed while the step read them. */
    private Optional<Sides> inTime(Window window, List<Usage> usage, GuardTerms guard) {
        return Optional.ofNullable(decisions.builds.lifelong(guard.base()))
                .filter(job -> isSettled(window, usage))
                .map(job -> new Sides(
                        books.sealedRows(window),
                        Expected.rowsOf(
                                books.eventsOf(window, usage.get(0).identity().tenant()), job)));
    }

    private boolean isSettled(Window window, List<Usage> usage) {
        return books.restoredFrom == null
                && decisions.epochOf(window).clusterVersion() >= ClusterVersion.SECOND
                && !ledger.reads().window(window, "").expired()
                && usage.stream()
                        .allMatch(
                                event -> sealedWhenLoggedS.getOrDefault(event, 0L) >= books.settings.sealsAtS(window));
    }

    private Map<Series, Sum> rowsOf(String version, String owner, AdjustmentSlice slice, List<Usage> usage) {
        StepBuilds step = new StepBuilds(
                partsByAttempt.getOrDefault(slice.attempt(), List.of()),
                slice.basis().builds());
        return Expected.rowsOf(usage, step.jobOf(version, owner, usage));
    }

    private String ownerOf(Window window, Usage event) {
        return decisions
                .epochOf(window)
                .owner(Partitioner.bucket(event.identity().tenant()));
    }

    /** Null unless the owner is guarded there, and any waiver came long after the window had sealed. */
    private @Nullable GuardTerms guardOf(Window window, String owner) {
        Epoch epoch = decisions.epochOf(window);
        GuardTerms guard = epoch.guard();
        boolean mayBeWaived = waivers.stream()
                .anyMatch(waiver -> waiver.candidate.equals(owner)
                        && waiver.epoch > epoch.number()
                        && waiver.sealedS < books.settings.sealsAtS(window));
        return guard == null || !guard.candidate().equals(owner) || mayBeWaived ? null : guard;
    }
}
