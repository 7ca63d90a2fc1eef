package dev.switchyard.chaos.check;

import dev.switchyard.chaos.history.Entry;
import dev.switchyard.chaos.history.Gauge;
import dev.switchyard.client.api.Usage;
import dev.switchyard.core.control.Command;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks each sealed span's levels against a plain integral over all of the tenant's gauges. Where a sender cannot know
 * whether an event counts, or which version billed it, the value must lie between the least and the most that are possible.
 */
final class LevelCheck {
    /** @param certain whether it, or another amount for the same event, counts */
    private record Level(Instant time, String region, BigDecimal amount, boolean certain, boolean onlyAmount) {
        static final Level NONE = new Level(Instant.MIN, "", BigDecimal.ZERO, true, true);

        BigDecimal amountIn(String wanted) {
            return region.equals(wanted) ? amount : BigDecimal.ZERO;
        }
    }

    private record Place(String tenant, Window window) {}

    private final Run run;
    private final Findings findings;
    private final BackfilledGauges backfilled;
    /** By tenant, key and time. */
    private final Map<String, Map<String, NavigableMap<Instant, List<Fate>>>> gauges = new HashMap<>();

    private final Map<Place, String> owners = new HashMap<>();
    /** Until then, a version may not have had the definitions. */
    private final long definedS;

    LevelCheck(Run run, List<Fate> fates, Findings findings) {
        this.run = run;
        this.findings = findings;
        backfilled = new BackfilledGauges(run);
        fates.stream()
                .filter(fate -> fate.event().identity().meter().equals(Gauge.TYPE))
                .forEach(this::index);
        run.reads.forEach(read ->
                read.rows().forEach(row -> owners.put(new Place(row.tenant(), read.window()), row.owner())));
        definedS = run.all(Entry.Order.class).stream()
                .filter(order -> order.command() instanceof Command.Patch patch
                        && patch.settings().containsValue(Gauge.DEFINITIONS))
                .mapToLong(order -> order.span().endS() + Run.CLOCK_SLACK_S)
                .reduce(run.start.atUs() / 1_000_000, Math::max);
    }

    private void index(Fate fate) {
        Gauge gauge = Gauge.of(fate.event());
        if (gauge.user() != null && gauge.level() != null) {
            gauges.computeIfAbsent(fate.event().identity().tenant(), first -> new HashMap<>())
                    .computeIfAbsent(gauge.user(), first -> new TreeMap<>())
                    .computeIfAbsent(fate.event().time(), first -> new ArrayList<>())
                    .add(fate);
        }
    }

    /** Returns how many rows it checked that had only one right value. */
    long check() {
        long exact = 0;
        for (Entry.UsageRead usage : run.all(Entry.UsageRead.class)) {
            if (usage.reply().sealed() && run.start.format() >= Entry.FIRST_FORMAT_WITH_LEVELS) {
                exact += compare(usage, false, usage.reply().totals())
                        + compare(usage, true, usage.reply().adjustedTotals());
            }
        }
        return exact;
    }

    private long compare(Entry.UsageRead usage, boolean adjusted, @Nullable List<Usage.MeterTotal> totals) {
        Map<String, BigDecimal> least = new HashMap<>();
        Map<String, BigDecimal> most = new HashMap<>();
        for (int index = 0; index < usage.windows(); index++) {
            Window window = Run.windowsOf(usage).window(index);
            levelsByKey(usage, window, adjusted).values().forEach(levels -> integrate(levels, window, least, most));
        }
        Map<String, BigDecimal> billed = new HashMap<>();
        Objects.requireNonNullElse(totals, List.<Usage.MeterTotal>of()).stream()
                .filter(total -> total.meter().equals(Gauge.LEVEL))
                .forEach(total -> billed.merge(
                        total.dimensions().getOrDefault("region", ""),
                        Objects.requireNonNull(total.value()),
                        BigDecimal::add));
        least.keySet().forEach(region -> billed.putIfAbsent(region, BigDecimal.ZERO));
        long exact = 0;
        for (Map.Entry<String, BigDecimal> row : billed.entrySet()) {
            BigDecimal low = least.getOrDefault(row.getKey(), BigDecimal.ZERO);
            BigDecimal high = most.getOrDefault(row.getKey(), BigDecimal.ZERO);
            exact += low.compareTo(high) == 0 && low.signum() != 0 ? 1 : 0;
            findings.require(
                    low.compareTo(row.getValue()) <= 0 && row.getValue().compareTo(high) <= 0,
                    Promise.METERS,
                    "%s of %s in %s have the level %s, and not from %s to %s",
                    adjusted ? "the adjusted totals" : "the totals",
                    usage.tenant(),
                    Run.windowsOf(usage),
                    row,
                    low,
                    high);
        }
        return exact;
    }

    /** From the window, and from the largest ones that fit before it. */
    private Map<String, List<Level>> levelsByKey(Entry.UsageRead usage, Window window, boolean adjusted) {
        List<WindowRun> runs = new ArrayList<>(WindowRun.tiles(0, window.startS(), run.settings.windowsS()));
        runs.add(WindowRun.of(window));
        Map<String, List<Level>> byKey = new HashMap<>();
        List<Fate> relevant = gauges.getOrDefault(usage.tenant(), Map.of()).values().stream()
                .flatMap(ofOneKey -> bearingOn(window, ofOneKey))
                .toList();
        for (WindowRun windows : runs) {
            Stream<BackfilledGauges.Billed> inTime = relevant.stream()
                    .filter(fate -> windows.fromS() <= timeS(fate.event()) && timeS(fate.event()) < windows.toS())
                    .map(fate -> new BackfilledGauges.Billed(
                            fate.event(),
                            run.scaleOf(owners.getOrDefault(
                                    new Place(usage.tenant(), windowOf(fate.event(), windows)), "")),
                            fate.certain()));
            Stream.concat(inTime, adjusted ? backfilled.in(usage, windows) : Stream.empty())
                    .forEach(each -> add(
                            each,
                            adjusted ? scales(each, usage, windowOf(each.event(), windows)) : Set.of(each.scale()),
                            byKey));
        }
        return byKey;
    }

    /** Nothing matters that came before the last certain one ahead of the window. */
    private Stream<Fate> bearingOn(Window window, NavigableMap<Instant, List<Fate>> ofOneKey) {
        Instant from = Instant.MIN;
        for (var tied : ofOneKey.headMap(Instant.ofEpochSecond(window.startS()), false)
                .descendingMap()
                .entrySet()) {
            if (tied.getKey().getEpochSecond() > definedS
                    && tied.getValue().stream().anyMatch(Fate::certain)) {
                from = tied.getKey();
                break;
            }
        }
        return ofOneKey.subMap(from, Instant.ofEpochSecond(window.endS())).values().stream()
                .flatMap(List::stream);
    }

    /** A restatement whose outcome is unknown may take effect at any later time. */
    private Set<BigDecimal> scales(BackfilledGauges.Billed billed, Entry.UsageRead usage, Window window) {
        BigDecimal last = billed.scale();
        Set<BigDecimal> scales = new TreeSet<>();
        for (Entry.Restate each : run.restatementsOf(usage, WindowRun.of(window))) {
            if (each.result() == Entry.Result.DONE
                    && each.span().endUs() < usage.span().beginUs()) {
                last = run.scaleOf(each.version());
            } else {
                scales.add(run.scaleOf(each.version()));
            }
        }
        scales.add(last);
        return scales;
    }

    private void add(BackfilledGauges.Billed billed, Set<BigDecimal> scales, Map<String, List<Level>> byKey) {
        Gauge gauge = Gauge.of(billed.event());
        if (gauge.user() != null && gauge.level() != null) {
            for (BigDecimal scale : scales) {
                byKey.computeIfAbsent(gauge.user(), first -> new ArrayList<>())
                        .add(new Level(
                                billed.event().time(),
                                Objects.toString(gauge.region(), ""),
                                gauge.level().multiply(scale),
                                billed.certain() && timeS(billed.event()) > definedS,
                                scales.size() == 1));
            }
        }
    }

    private static void integrate(
            List<Level> ofOneKey, Window window, Map<String, BigDecimal> least, Map<String, BigDecimal> most) {
        NavigableMap<Instant, List<Level>> byTime =
                ofOneKey.stream().collect(Collectors.groupingBy(Level::time, TreeMap::new, Collectors.toList()));
        Instant start = Instant.ofEpochSecond(window.startS());
        List<Level> possible = new ArrayList<>(List.of(Level.NONE));
        byTime.forEach((time, tied) -> {
            if (tied.stream().anyMatch(Level::certain)) {
                possible.clear();
            }
            boolean clear = tied.stream().allMatch(level -> level.certain && level.onlyAmount);
            possible.addAll(
                    clear
                            ? List.of(Collections.min(
                                    tied, Comparator.comparing(Level::amount).thenComparing(Level::region)))
                            : tied);
            Instant until = Objects.requireNonNullElse(byTime.higherKey(time), Instant.ofEpochSecond(window.endS()));
            if (until.isAfter(start)) {
                BigDecimal seconds = BigDecimal.valueOf(
                        Duration.between(time.isBefore(start) ? start : time, until)
                                .toNanos(),
                        9);
                possible.stream().map(Level::region).distinct().forEach(region -> {
                    List<BigDecimal> amounts = possible.stream()
                            .map(level -> level.amountIn(region))
                            .toList();
                    least.merge(region, Collections.min(amounts).multiply(seconds), BigDecimal::add);
                    most.merge(region, Collections.max(amounts).multiply(seconds), BigDecimal::add);
                });
            }
        });
    }

    private static Window windowOf(Entry.Event event, WindowRun windows) {
        return Window.containing(windows.sizeS(), timeS(event));
    }

    private static long timeS(Entry.Event event) {
        return event.time().getEpochSecond();
    }
}
