package dev.switchyard.chaos.check;

import static java.util.stream.Collectors.groupingBy;

import dev.switchyard.chaos.check.Additions.Addition;
import dev.switchyard.chaos.history.Entry;
import dev.switchyard.chaos.history.Entry.Read;
import dev.switchyard.chaos.history.Gauge;
import dev.switchyard.client.api.Row;
import dev.switchyard.client.api.Usage.MeterTotal;
import dev.switchyard.protocol.Window;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks the rows of {@link Gauge#DEFINITIONS} in each final read, and their totals over each span of windows, with and without backfills. */
final class MeterCheck {
    private record Place(Window window, String tenant) {}

    private record Key(String aggregate, Map<String, String> dimensions) {}

    private final Run run;
    private final Findings findings;
    private final Map<Place, List<Fate>> gauges = new HashMap<>();
    private long checkedRows;

    MeterCheck(Run run, List<Fate> fates, Findings findings) {
        this.run = run;
        this.findings = findings;
        for (long sizeS : run.settings.windowsS()) {
            gauges.putAll(fates.stream()
                    .filter(fate -> fate.event().identity().meter().equals(Gauge.TYPE))
                    .collect(groupingBy(fate -> new Place(
                            Window.containing(sizeS, fate.event().time().getEpochSecond()),
                            fate.event().identity().tenant()))));
        }
    }

    /** Returns how many rows and totals it checked. */
    long check() {
        for (Read read : run.reads.stream().filter(Read::isFinal).toList()) {
            for (String tenant : run.tenantsOf(read)) {
                List<MeterTotal> rows = read.rows().stream()
                        .filter(row -> row.tenant().equals(tenant))
                        .map(MeterCheck::asTotal)
                        .toList();
                compare(tenant, List.of(read), Stream.empty(), rows);
            }
        }
        BackfilledGauges backfilled = new BackfilledGauges(run);
        for (Entry.UsageRead usage : run.all(Entry.UsageRead.class)) {
            if (usage.reply().totals() != null) {
                compare(
                        usage.tenant(),
                        Run.partsOf(usage),
                        Stream.empty(),
                        usage.reply().totals());
            }
            if (usage.reply().sealed()
                    && usage.reply().adjustedTotals() != null
                    && run.restatementsOf(usage).isEmpty()) {
                compare(
                        usage.tenant(),
                        Run.partsOf(usage),
                        backfilled.in(usage),
                        usage.reply().adjustedTotals());
            }
        }
        return checkedRows;
    }

    private void compare(
            String tenant, List<Read> windows, Stream<BackfilledGauges.Billed> backfills, List<MeterTotal> totals) {
        Map<Key, Additions> expected = new HashMap<>();
        backfills.forEach(each -> add(expected, each.event(), each.scale(), each.certain()));
        boolean mayBeUnrepaired = false;
        for (Read read : windows) {
            List<Fate> fates = gauges.getOrDefault(new Place(read.window(), tenant), List.of());
            String owner = ownerOf(read, tenant).orElse("");
            fates.stream()
                    .filter(fate -> fate.mayCount(read.asOfS()))
                    .forEach(fate -> add(expected, fate.event(), run.scaleOf(owner), fate.mustCount(read.asOfS())));
            mayBeUnrepaired |= !read.sealed() && run.mayBeWrong(owner, fates);
        }
        for (MeterTotal total : totals) {
            if (total.meter().startsWith(Gauge.METER_PREFIX) && !total.meter().equals(Gauge.LEVEL)) {
                checkedRows++;
                Additions additions = expected.remove(new Key(total.aggregate(), total.dimensions()));
                require(additions != null && isRight(total, additions, mayBeUnrepaired), windows, total, additions);
            }
        }
        expected.forEach((key, additions) ->
                require(additions.allowCount(0), windows, "no row of " + tenant + " for " + key, additions));
    }

    private static boolean isRight(MeterTotal total, Additions additions, boolean mayBeUnrepaired) {
        BigDecimal sum = total.aggregate().equals("sum") ? total.value() : BigDecimal.ZERO;
        return total.meter().equals(Gauge.METER_PREFIX + total.aggregate())
                && total.sum().compareTo(sum) == 0
                && (mayBeUnrepaired
                        ? additions.allowCount(total.count())
                        : additions.allow(new Additions.Result(total.count(), total.withoutValue(), total.value())));
    }

    private void require(boolean right, List<Read> windows, Object found, @Nullable Additions expected) {
        if (!right) {
            findings.require(
                    false,
                    Promise.METERS,
                    "%s windows from %s have %s, not %s",
                    windows.size(),
                    Run.describe(windows.get(0)),
                    found,
                    String.valueOf(expected));
        }
    }

    private static void add(Map<Key, Additions> rows, Entry.Event event, BigDecimal scale, boolean certain) {
        Gauge gauge = Gauge.of(event);
        BigDecimal amount = gauge.level() == null ? null : gauge.level().multiply(scale);
        Map<String, String> byRegion = gauge.region() == null ? Map.of() : Map.of("region", gauge.region());
        for (Key key : List.of(
                new Key("sum", byRegion),
                new Key("max", byRegion),
                new Key("min", Map.of()),
                new Key("latest", Map.of()),
                new Key("distinct", byRegion))) {
            Object operand = key.aggregate.equals("distinct") ? gauge.user() : amount;
            rows.computeIfAbsent(key, unused -> new Additions(key.aggregate))
                    .add(new Addition(event.time(), operand), certain);
        }
    }

    private static Optional<String> ownerOf(Read read, String tenant) {
        return read.rows().stream()
                .filter(row -> row.tenant().equals(tenant))
                .map(Row::owner)
                .findFirst();
    }

    private static MeterTotal asTotal(Row row) {
        return new MeterTotal(
                row.meter(),
                row.count(),
                row.sum(),
                row.withoutValue(),
                row.aggregate(),
                row.value(),
                row.dimensions());
    }
}
