package dev.switchyard.chaos.check;

import static java.util.stream.Collectors.groupingBy;

import dev.switchyard.chaos.history.Entry;
import dev.switchyard.chaos.history.Entry.Event;
import dev.switchyard.chaos.history.Gauge;
import dev.switchyard.client.api.Usage.MeterTotal;
import dev.switchyard.protocol.Verdict;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks the counts and sums of each sealed read that lies within a restated span. */
final class RestateCheck {
    /** @param certainFromUs when its sender was told that it counts; the greatest value if it never was */
    private record Sent(Event event, long certainFromUs) {}

    private final Run run;
    private final Findings findings;
    private final Map<String, List<Sent>> byTenant;
    private long checkedRows;

    RestateCheck(Run run, List<Fate> fates, Findings findings) {
        this.run = run;
        this.findings = findings;
        Map<Event, Long> backfills = new HashMap<>();
        for (Entry.Backfill call : run.all(Entry.Backfill.class)) {
            for (Entry.Attempt attempt : call.attempts()) {
                boolean counts = attempt.verdict() == Verdict.ADJUSTED || attempt.verdict() == Verdict.DUPLICATE;
                backfills.merge(attempt.event(), counts ? call.span().endUs() : Long.MAX_VALUE, Math::min);
            }
        }
        byTenant = Stream.concat(
                        fates.stream().map(fate -> new Sent(fate.event(), fate.certain() ? 0 : Long.MAX_VALUE)),
                        backfills.entrySet().stream().map(each -> new Sent(each.getKey(), each.getValue())))
                .filter(sent -> !sent.event.identity().meter().equals(Gauge.TYPE))
                .collect(groupingBy(sent -> sent.event.identity().tenant()));
    }

    /** Returns how many rows it checked. */
    long check() {
        for (Entry.UsageRead usage : run.all(Entry.UsageRead.class)) {
            List<Entry.Restate> tries = run.restatementsOf(usage);
            if (usage.reply().sealed() && !tries.isEmpty()) {
                check(usage, tries.get(tries.size() - 1));
            }
        }
        return checkedRows;
    }

    private void check(Entry.UsageRead usage, Entry.Restate last) {
        long fromS = usage.first().startS();
        long untilS = fromS + usage.windows() * usage.first().sizeS();
        if (last.result() != Entry.Result.DONE
                || last.span().endUs() >= usage.span().beginUs()
                || fromS < last.windows().startS()
                || untilS > last.windows().endS()) {
            return;
        }
        Map<String, MeterTotal> totals = new HashMap<>();
        Objects.requireNonNullElse(usage.reply().adjustedTotals(), List.<MeterTotal>of()).stream()
                .filter(total -> !total.meter().startsWith(Gauge.METER_PREFIX))
                .forEach(total -> totals.put(total.meter(), total));
        byTenant.getOrDefault(usage.tenant(), List.of()).stream()
                .filter(sent -> fromS <= sent.event.time().getEpochSecond()
                        && sent.event.time().getEpochSecond() < untilS)
                .collect(groupingBy(sent -> sent.event.identity().meter()))
                .forEach((meter, sent) -> checkRow(usage, last, totals.remove(meter), sent));
        findings.require(totals.isEmpty(), Promise.RESTATED, "%s has rows that nobody sent: %s", last, totals);
    }

    private void checkRow(Entry.UsageRead usage, Entry.Restate last, @Nullable MeterTotal total, List<Sent> sent) {
        BigDecimal scale = run.scaleOf(last.version());
        Additions right = new Additions("sum");
        sent.forEach(each -> right.add(
                new Additions.Addition(each.event.time(), each.event.value().multiply(scale)),
                each.certainFromUs < usage.span().beginUs()));
        Additions.Result got = total == null
                ? new Additions.Result(0, 0, BigDecimal.ZERO)
                : new Additions.Result(total.count(), 0, total.sum());
        checkedRows++;
        findings.require(
                right.allow(got),
                Promise.RESTATED,
                "after %s, %s has %s from %s, not %s",
                last,
                sent.get(0).event.identity(),
                got,
                usage.first(),
                right);
    }
}
