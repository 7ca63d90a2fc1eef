package dev.switchyard.simulator.check;

import dev.switchyard.core.rows.Row;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Window;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Works out totals from accepted events, with none of the system's arithmetic. */
final class Expected {
    /** Each member of a distinct meter has its own. */
    record Series(
            String tenant,
            String meter,
            Aggregate aggregate,
            Map<String, String> dimensions,
            @Nullable String member) {
        Series(String tenant, String meter) {
            this(tenant, meter, Aggregate.SUM, Map.of(), null);
        }

        static Series of(Row row) {
            return new Series(
                    row.tenant(),
                    row.meter(),
                    Objects.requireNonNullElse(row.aggregate(), Aggregate.SUM),
                    row.dimensions(),
                    null);
        }
    }

    /** The value has no trailing zeros, so that equal ones are equal. Only a latest amount has a time. */
    record Sum(long count, long withoutValue, @Nullable BigDecimal value, long timeNanos) {
        Sum {
            value = value == null ? null : value.stripTrailingZeros();
        }

        static Sum of(Row row) {
            return new Sum(row.count(), row.withoutValue(), row.value(), 0);
        }

        static Sum one(@Nullable BigDecimal value, long timeNanos) {
            return new Sum(1, value == null ? 1 : 0, value, value == null ? 0 : timeNanos);
        }

        /** A level's rows give no value. {@link LevelsAreIntegrals} checks that of a span. */
        Sum shownAs(Aggregate aggregate) {
            return new Sum(count, withoutValue, aggregate == Aggregate.LEVEL ? null : value, 0);
        }

        Sum plus(Sum other, Aggregate aggregate) {
            Sum kept = value == null ? other : other.value == null ? this : merge(aggregate, value, other.value, other);
            return new Sum(count + other.count, withoutValue + other.withoutValue, kept.value, kept.timeNanos);
        }

        private Sum merge(Aggregate aggregate, BigDecimal own, BigDecimal others, Sum other) {
            return switch (aggregate) {
                case SUM -> one(own.add(others), 0);
                case MAX, DISTINCT -> one(own.max(others), 0);
                case MIN, LEVEL -> one(own.min(others), 0);
                case LATEST ->
                    timeNanos == other.timeNanos
                            ? one(own.max(others), timeNanos)
                            : timeNanos > other.timeNanos ? this : other;
            };
        }
    }

    private final AcceptedEvents events;
    private final Decisions decisions;

    Expected(AcceptedEvents events, Decisions decisions) {
        this.events = events;
        this.decisions = decisions;
    }

    /** The window's rows if each bucket is computed by the version that the map names for it, if any. */
    Map<Series, Sum> rows(Window window, long asOfS, Map<String, BucketSet> versions) {
        return rows(window, asOfS, versions, decisions.builds::lifelong);
    }

    /** The same with given settings. It leaves out the buckets of versions that have none. */
    Map<Series, Sum> rows(
            Window window,
            long asOfS,
            Map<String, BucketSet> versions,
            Function<String, @Nullable Map<String, String>> settingsOf) {
        Map<BucketSet, Map<String, String>> jobs = jobs(versions, settingsOf);
        Map<Series, Sum> rows = new HashMap<>();
        for (AcceptedEvents.Acceptance accepted : events.in(window, asOfS)) {
            add(additions(accepted.event(), jobs), rows);
        }
        return rows;
    }

    /** The rows of some buckets, with settings for each event. Null if one has none. */
    @Nullable
    Map<Series, Sum> rowsByEvent(
            Window window,
            long asOfS,
            BucketSet buckets,
            Function<AcceptedEvents.Acceptance, @Nullable Map<String, String>> settingsOf) {
        Map<Series, Sum> rows = new HashMap<>();
        for (AcceptedEvents.Acceptance accepted : events.in(window, asOfS)) {
            if (buckets.contains(Partitioner.bucket(accepted.event().identity().tenant()))) {
                Map<String, String> settings = settingsOf.apply(accepted);
                if (settings == null) {
                    return null;
                }
                add(bill(accepted.event(), settings), rows);
            }
        }
        return rows;
    }

    private static void add(Map<Series, Sum> added, Map<Series, Sum> rows) {
        added.forEach((series, sum) -> rows.merge(series, sum, (one, other) -> one.plus(other, series.aggregate)));
    }

    static Map<Series, Sum> sum(Map<Series, Sum> some, Map<Series, Sum> others) {
        Map<Series, Sum> rows = new HashMap<>(some);
        add(others, rows);
        return rows;
    }

    /** What a build with these settings makes of some events. */
    static Map<Series, Sum> rowsOf(List<Usage> usage, Map<String, String> settings) {
        Map<Series, Sum> rows = new HashMap<>();
        usage.forEach(event -> add(bill(event, settings), rows));
        return rows;
    }

    /** As readers see them: without times, and with a distinct meter's members added up. */
    static Map<Series, Sum> shown(Map<Series, Sum> rows) {
        Map<Series, Sum> shown = new HashMap<>();
        rows.forEach((series, sum) -> shown.merge(
                new Series(series.tenant, series.meter, series.aggregate, series.dimensions, null),
                sum.shownAs(series.aggregate),
                (one, other) -> one.plus(other, Aggregate.SUM)));
        return shown;
    }

    /** The ticks, from the window's close on, after which an event that adds something was logged. */
    Set<Long> amendments(Window window, long closesAtS, long asOfS) {
        var owners = jobs(decisions.epochOf(window).owners(), decisions.builds::lifelong);
        return events.in(window, asOfS).stream()
                .filter(accepted -> accepted.loggedAtS() >= closesAtS
                        && !additions(accepted.event(), owners).isEmpty())
                .map(AcceptedEvents.Acceptance::loggedAtS)
                .collect(Collectors.toCollection(HashSet::new));
    }

    private static Map<BucketSet, Map<String, String>> jobs(
            Map<String, BucketSet> versions, Function<String, @Nullable Map<String, String>> settingsOf) {
        Map<BucketSet, Map<String, String>> jobs = new HashMap<>();
        versions.forEach((version, buckets) -> {
            Map<String, String> settings = settingsOf.apply(version);
            if (settings != null) {
                jobs.put(buckets, settings);
            }
        });
        return jobs;
    }

    private static Map<Series, Sum> additions(Usage event, Map<BucketSet, Map<String, String>> jobs) {
        int bucket = Partitioner.bucket(event.identity().tenant());
        for (Map.Entry<BucketSet, Map<String, String>> job : jobs.entrySet()) {
            if (job.getKey().contains(bucket)) {
                return bill(event, job.getValue());
            }
        }
        return Map.of();
    }

    private static Map<Series, Sum> bill(Usage event, Map<String, String> settings) {
        Usage.Identity name = event.identity();
        if (name.meter().equals(settings.get("free"))) {
            return Map.of();
        }
        BigDecimal scaled = event.valueOrZero().multiply(new BigDecimal(settings.getOrDefault("scale", "1")));
        Map<Series, Sum> added = new HashMap<>();
        added.put(new Series(name.tenant(), name.meter()), new Sum(1, event.value() == null ? 1 : 0, scaled, 0));
        String mark = settings.get("surcharge_on");
        if (mark != null && name.id().startsWith(mark)) {
            added.put(
                    new Series(name.tenant(), name.meter()),
                    new Sum(2, event.value() == null ? 1 : 0, scaled.add(BigDecimal.TEN), 0));
        }
        String fee = settings.get("fee");
        if (fee != null) {
            added.put(new Series(name.tenant(), "fees"), Sum.one(new BigDecimal(fee), 0));
        }
        String spelling = settings.get("users");
        if (spelling != null) {
            added.put(
                    new Series(name.tenant(), "users", Aggregate.DISTINCT, Map.of(), spelling + name.source()),
                    Sum.one(BigDecimal.ONE, 0));
        }
        if (settings.containsKey("gauges")) {
            addGauges(event, event.value() == null ? null : scaled, added);
        }
        return added;
    }

    private static void addGauges(Usage event, @Nullable BigDecimal value, Map<Series, Sum> added) {
        Usage.Identity name = event.identity();
        Map<String, String> bySource = Map.of("source", name.source());
        added.put(new Series(name.tenant(), "gauge", Aggregate.MAX, bySource, null), Sum.one(value, 0));
        added.put(new Series(name.tenant(), "gauge", Aggregate.MIN, Map.of(), null), Sum.one(value, 0));
        added.put(
                new Series(name.tenant(), "gauge", Aggregate.LATEST, Map.of(), null),
                Sum.one(value, event.timeNanos()));
        added.put(
                new Series(name.tenant(), "gauge", Aggregate.DISTINCT, bySource, name.meter()),
                Sum.one(BigDecimal.ONE, 0));
        int hash = name.id().hashCode();
        BigDecimal level = hash % 4 == 0 ? BigDecimal.ZERO : value;
        String change = level == null ? null : event.timeNanos() + (hash % 3 == 0 ? " 5 " : " 0 ") + name.meter();
        added.put(new Series(name.tenant(), "running", Aggregate.LEVEL, bySource, change), Sum.one(level, 0));
    }
}
