package dev.switchyard.simulator.check;

import dev.switchyard.core.ledger.reply.Sealing;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Window;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Which builds may bill a backfill into a window that has not been restated, by the manual's rules and control's log alone. */
record Recipes(Decisions decisions) {
    /** What these builds make of an event; at least one. */
    static Outcomes billed(Usage event, Collection<Map<String, String>> jobs) {
        return jobs.stream()
                .map(job -> Outcomes.exactly(Expected.rowsOf(List.of(event), job)))
                .reduce(Outcomes::or)
                .orElseThrow();
    }

    /**
     * What one of a tenant's backfills may add to a window.
     *
     * @param all the tenant's backfills there, which a mend judges together
     * @param byMs recomputes that the ledger had reached by then must have put it right
     */
    Outcomes backfill(Usage event, List<Usage> all, Window window, long byMs) {
        Epoch epoch = decisions.epochOf(window);
        String owner = epoch.owner(Partitioner.bucket(event.identity().tenant()));
        Set<Map<String, String>> own =
                ownersJobs(owner, window, byMs, decisions.builds.jobsFor(event, owner)::contains);
        if (isRetired(owner)) {
            decisions.bases().forEach(base -> own.addAll(decisions.builds.jobsOf(base, null)));
        }
        GuardTerms guard = epoch.guard();
        if (guard == null || !guard.candidate().equals(owner)) {
            return billed(event, own);
        }
        List<Map<String, String>> ofBase = decisions.builds.jobsOf(guard.base(), null);
        Outcomes base = billed(event, ofBase);
        Outcomes either = base.or(billed(event, own));
        if (decisions.builds.guardOf(epoch) == null || isRetired(guard.base()) || isRetired(owner)) {
            return either;
        }
        Allowed allowed = new Allowed(guard);
        Predicate<Expected.Series> passes = row -> guard.expectDiff().contains(row.meter())
                || (allowed.byShare(row) && alwaysPasses(row, all, allowed, ofBase, own));
        Predicate<Expected.Series> mayPass = passes.or(allowed::byShare);
        return billed(event, own)
                .where(passes)
                .plus(either.where(mayPass.and(passes.negate())))
                .plus(base.where(mayPass.negate()));
    }

    /** A sum with no credits stays within any share that each of its events is within, however they are grouped. */
    private static boolean alwaysPasses(
            Expected.Series row,
            List<Usage> all,
            Allowed allowed,
            Collection<Map<String, String>> ofBase,
            Collection<Map<String, String>> own) {
        List<Usage> added = all.stream()
                .filter(event -> event.identity().meter().equals(row.meter()))
                .toList();
        return !added.isEmpty()
                && added.stream()
                        .allMatch(event -> event.valueOrZero().signum() >= 0
                                && ofBase.stream()
                                        .allMatch(baseJob -> own.stream()
                                                .allMatch(job -> allowed.test(
                                                        row,
                                                        Expected.rowsOf(List.of(event), baseJob),
                                                        Expected.rowsOf(List.of(event), job)))));
    }

    static Predicate<Expected.Series> mayDiffer(GuardTerms guard) {
        return series ->
                guard.expectDiff().contains(series.meter()) || guard.bounds().containsKey(series.meter());
    }

    /** Those that may have computed the tenant's events that came in time. */
    Set<Map<String, String>> ownersJobsFor(String tenant, Window window, long byMs) {
        return ownersJobs(decisions.epochOf(window).owner(Partitioner.bucket(tenant)), window, byMs, any -> true);
    }

    /** Its builds from the window's last recompute on, and those that stand in for them. */
    private Set<Map<String, String>> ownersJobs(
            String owner, Window window, long byMs, Predicate<Map<String, String>> mayBill) {
        LedgerOrder last = recomputes(owner, window)
                .filter(each -> each.replacedAtMs < byMs && !each.cutShort)
                .map(each -> each.order)
                .filter(order -> order.reach() != null && (order.reach().whole() || order.replays(window.startS())))
                .filter(order -> !order.repairsOnly())
                // A window that had no event at the hold is not among those that it missed.
                .filter(order -> !Sealing.covers(
                        order.sealedS(), window, decisions.state().timeline().routing(), decisions.state().settings))
                .reduce((older, newer) -> newer)
                .orElse(null);
        Set<Map<String, String>> jobs =
                new HashSet<>(decisions.builds.jobsOf(owner, last == null ? null : last.build()));
        jobs.removeIf(mayBill.negate());
        recomputes(owner, window)
                .flatMap(each -> Stream.ofNullable(each.order.like()))
                .forEach(model -> jobs.addAll(decisions.builds.jobsOf(model, null)));

        return jobs;
    }

    boolean mayBeRecomputed(Window window) {
        return decisions.epochOf(window).owners().keySet().stream()
                .anyMatch(owner -> recomputes(owner, window).findAny().isPresent());
    }

    private Stream<Recompute> recomputes(String owner, Window window) {
        return decisions.builds.history().stream()
                .filter(each -> each.order.kind() == LedgerOrder.Kind.REPLACE
                        && each.order.version().equals(owner)
                        && each.missed != null
                        && !each.missed.contains(window));
    }

    private boolean isRetired(String version) {
        return !decisions.state().config().builds().containsKey(version);
    }
}
