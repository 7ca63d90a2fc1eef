package dev.switchyard.core.backfill;

import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.block.EventBlock;
import dev.switchyard.core.block.EventRange;
import dev.switchyard.core.revision.AbsentOwners;
import dev.switchyard.core.revision.Billers;
import dev.switchyard.core.revision.Head;
import dev.switchyard.core.revision.Target;
import dev.switchyard.core.revision.Tenants;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.DefinedLevels;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.Task;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who computes some backfilled events, and who bills them. Each window size has its own owner for an event, and so its own
 * adjustment. It never changes once it is made, which takes a pass over the events.
 */
final class BackfillPlan {
    /**
     * A version computing an owner's events: as that owner, in its place, or to be compared with it.
     *
     * @param head null for the version's present build
     */
    record Part(String owner, String version, @Nullable Head head) {}

    /** @param formerBases by level, the kept build that speaks for the base, which has lost it to a patch */
    record Guard(long number, Part base, Map<String, Part> formerBases) {
        Stream<Part> parts() {
            return Stream.concat(Stream.of(base), formerBases.values().stream()).distinct();
        }

        Part judgeOf(RowReader row) {
            return formerBases.isEmpty() ? base : formerBases.getOrDefault(row.meter(), base);
        }
    }

    /** Who computes some of an owner's tenants in a window, as decided when the plan was made. */
    record Billing(
            Window window,
            Tenants tenants,
            Part biller,
            @Nullable Guard guard,
            Predicate<RowReader> rows) {
        /** The biller, and then the guard's base. */
        List<Part> parts() {
            return guard == null
                    ? List.of(biller)
                    : Stream.concat(Stream.of(biller), guard.parts()).toList();
        }
    }

    private final Settings settings;
    private final Premises premises;
    private final Routing routing;
    private final List<Bytes> entries;
    private final EventRange events;

    private final Map<Window, Tenants> touched;
    private final List<Billing> billings = new ArrayList<>();
    /** By build, the head that stands for all of that build's, so that it runs once. */
    private final Map<String, Head> kept = new HashMap<>();

    private final Map<String, Map<String, List<String>>> leftByOwner = new HashMap<>();
    private final DefinedLevels defined;

    private boolean awaitsRecompute;

    /**
     * @param events which of each block's
     * @param computed it passes over the events of other buckets
     */
    BackfillPlan(Settings settings, Premises premises, List<EventBlock> blocks, EventRange events, BucketSet computed) {
        this.settings = settings;
        this.premises = premises;
        this.events = events;
        Routing all = premises.routing();
        Set<String> deployed = premises.deployed();
        defined = new DefinedLevels(all, settings);

        touched = touched(blocks, computed);
        routing = neededOf(all, touched.keySet());
        long latestS = touched.keySet().stream().mapToLong(Window::startS).max().orElse(0);
        entries = touched.isEmpty() ? List.of() : BackfillRun.logOf(blocks, routing, latestS, settings);
        touched.forEach((window, tenants) -> all.at(window.startS()).owners().forEach((owner, owned) -> {
            Tenants left = planHeads(window, owner, tenants.intersection(Tenants.of(owned)), premises.heads());
            if (left.any()) {
                Billers billers = Billers.of(window, owner, all, deployed, premises.keptBuilds());
                planOwner(window, owner, left, billers, all, deployed);
            }
        }));
    }

    /** By window, whose events it has. Those are whole buckets, but for the tenants that have a head of their own. */
    private Map<Window, Tenants> touched(List<EventBlock> blocks, BucketSet computed) {
        Tenants apart = new Tenants(
                BucketSet.NONE,
                premises.heads().stream()
                        .flatMap(head -> Stream.ofNullable(head.tenant()))
                        .collect(Collectors.toSet()));
        BucketSet withApart = apart.touchedBuckets();
        Map<Window, BitSet> buckets = new HashMap<>();
        Map<Window, Tenants> smallest = new HashMap<>();
        Window window = new Window(0, 0);
        BitSet inWindow = new BitSet();
        for (EventBlock block : blocks) {
            BlockReader event = events.of(BlockReader.alone(block));
            char[] bucketsBySeries = event.seriesNames().buckets();
            while (event.next()) {
                int bucket = bucketsBySeries[event.series()];
                if (!computed.contains(bucket)) {
                    continue;
                }
                long timeS = Math.floorDiv(event.timeNanos(), EventFormat.NANOS_PER_SECOND);
                if (timeS < window.startS() || timeS >= window.endS()) {
                    window = Window.containing(settings.smallestS(), timeS);
                    inWindow = buckets.computeIfAbsent(window, first -> new BitSet());
                }
                if (withApart.contains(bucket) && apart.contains(event.tenant())) {
                    smallest.merge(window, Tenants.named(event.tenant()), Tenants::union);
                } else {
                    inWindow.set(bucket);
                }
            }
        }
        buckets.forEach((each, some) ->
                smallest.merge(each, Tenants.of(BucketSet.of(some.stream())).minus(apart), Tenants::union));
        Map<Window, Tenants> found = new TreeMap<>();
        smallest.forEach((each, tenants) -> settings.windowsS()
                .forEach(sizeS -> found.merge(Window.containing(sizeS, each.startS()), tenants, Tenants::union)));
        return found;
    }

    private static Routing neededOf(Routing routing, Set<Window> windows) {
        LongSummaryStatistics numbers = windows.stream()
                .mapToLong(window -> routing.at(window.startS()).number())
                .summaryStatistics();
        return new Routing(routing.epochs().stream()
                .filter(epoch -> epoch.number() >= numbers.getMin() && epoch.number() <= numbers.getMax())
                .toList());
    }

    /** Returns the tenants that have no head. */
    private Tenants planHeads(Window window, String owner, Tenants tenants, List<Head> heads) {
        Tenants left = tenants;
        for (int i = heads.size() - 1; i >= 0 && left.any(); i--) {
            Head head = heads.get(i);
            Tenants own = left.intersection(head.tenantsIn(window));
            if (own.any()) {
                billings.add(new Billing(
                        window,
                        own,
                        new Part(owner, head.version(), kept.computeIfAbsent(head.build(), first -> head)),
                        null,
                        row -> true));
                left = left.minus(own);
            }
        }
        return left;
    }

    private void planOwner(
            Window window, String owner, Tenants tenants, Billers billers, Routing all, Set<String> deployed) {
        GuardTerms guard = billers.guard();
        Guard judges = guard == null ? null : guardBy(guard, window, all, deployed);
        Predicate<String> allowed = meter -> guard == null
                || guard.expectDiff().contains(meter)
                || (judges != null && judges.formerBases.containsKey(meter));
        // The rest stays with the biller, since the old build may have been put away for billing it wrongly.
        Map<String, List<String>> left = levelsLeft(window, owner, allowed, all, deployed);
        awaitsRecompute |= !left.isEmpty() && isBeingRecomputed(owner, all);
        List<String> allLeft = left.values().stream().flatMap(List::stream).toList();
        billings.add(new Billing(
                window,
                tenants,
                new Part(owner, billers.version(), null),
                judges,
                row -> allLeft.isEmpty() || !allLeft.contains(row.meter())));
        left.forEach((id, meters) -> {
            Head head = keptFor(window, owner, id);
            billings.add(new Billing(
                    window, tenants, new Part(owner, owner, head), null, row -> meters.contains(row.meter())));
        });
    }

    private Guard guardBy(GuardTerms terms, Window window, Routing all, Set<String> deployed) {
        String base = terms.base();
        Head last = deployed.contains(base) ? null : keptFor(window, base, Build.lastId(base));
        Map<String, Part> former = new TreeMap<>();
        AbsentOwners.levelsLostBy(base, all)
                .forEach((id, meters) -> meters.stream()
                        .filter(meter -> defined.include(meter, window, base)
                                && defined.include(meter, window, terms.candidate()))
                        .forEach(meter ->
                                former.put(meter, new Part(terms.candidate(), base, keptFor(window, base, id)))));
        return new Guard(terms.number(), new Part(terms.candidate(), base, last), former);
    }

    private Head keptFor(Window window, String version, String id) {
        Target large = Target.of(Window.containing(settings.largestS(), window.startS()));
        return kept.computeIfAbsent(id, first -> Head.ofAbsent(version, id, large));
    }

    /** By kept build. One that was replaced may fail, so it is asked only where its levels run, and no guard forbids them. */
    private Map<String, List<String>> levelsLeft(
            Window window, String owner, Predicate<String> allowed, Routing all, Set<String> deployed) {
        Map<String, List<String>> left = new TreeMap<>(
                leftByOwner.computeIfAbsent(owner, first -> AbsentOwners.levelsLeftTo(owner, all, deployed)));
        left.replaceAll((id, meters) -> meters.stream()
                .filter(meter -> id.equals(Build.lastId(owner)) || defined.include(meter, window, owner))
                .filter(allowed)
                .toList());
        left.values().removeIf(List::isEmpty);
        return left;
    }

    private static boolean isBeingRecomputed(String version, Routing all) {
        return all.epochs().stream()
                .flatMap(epoch -> Stream.ofNullable(epoch.order()))
                .filter(order -> order.concernsRecompute() && order.version().equals(version))
                .reduce((older, newer) -> newer)
                .filter(last -> last.kind() == LedgerOrder.Kind.HOLD)
                .isPresent();
    }

    /**
     * Whether it would bill a level that a recompute may yet take from its window. That mends only the backfills that are
     * recorded by its end, and no fence stops a kept build.
     */
    boolean awaitsRecompute() {
        return awaitsRecompute;
    }

    /** Each part runs its version's present build, which may lack a level that it was planned with. */
    boolean knowsLevelsOf(Routing now) {
        return now.epochs().stream()
                .noneMatch(epoch -> epoch.number() > premises.routing().newestNumber() && epoch.levels() != null);
    }

    /** That of its event, if it has just one. */
    int bucket() {
        return touched.values().iterator().next().touchedBuckets().stream()
                .min()
                .orElseThrow();
    }

    Premises premises() {
        return premises;
    }

    /** In the order of their windows. */
    List<Billing> billings() {
        return billings;
    }

    /** How many blocks of adjustments it makes, at the least. */
    int blocks() {
        return touched.values().stream()
                .mapToInt(tenants -> tenants.touchedBuckets().size())
                .sum();
    }

    /** Whether some guard allows a share of a row's total. */
    boolean needsTotals() {
        return billings.stream()
                .filter(billing -> billing.guard != null)
                .anyMatch(billing -> Objects.requireNonNull(
                                routing.at(billing.window.startS()).guard())
                        .allowsShares());
    }

    List<Part> parts() {
        return billings.stream()
                .flatMap(billing -> billing.parts().stream())
                .distinct()
                .toList();
    }

    BackfillRun run(Part part, int partition, long attempt, long mostRowBytes) {
        BucketSet computed = billings.stream()
                .filter(billing -> billing.parts().contains(part))
                .map(billing -> billing.tenants.touchedBuckets())
                .reduce(BucketSet.NONE, BucketSet::union);
        Task task = new Task(Lane.owner(part.owner), partition, 0, attempt, null, events, computed);
        return new BackfillRun(part.version, part.head, task, BackfillRun.startOf(routing), entries, mostRowBytes);
    }
}
