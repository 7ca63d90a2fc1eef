package dev.switchyard.chaos.check;

import static dev.switchyard.chaos.check.Promise.ADJUSTMENTS;
import static java.util.stream.Collectors.groupingBy;

import dev.switchyard.chaos.history.Entry;
import dev.switchyard.chaos.history.Entry.AdjustmentsRead;
import dev.switchyard.chaos.history.Entry.Attempt;
import dev.switchyard.chaos.history.Entry.Event;
import dev.switchyard.chaos.history.Gauge;
import dev.switchyard.client.api.Adjustments.Adjustment;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Verdict;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Checks the adjustments against the backfilled events, each of which has a meter of its own. {@link MeterCheck} has the rows of gauges. */
final class AdjustmentCheck {
    private final Run run;
    private final Findings findings;

    AdjustmentCheck(Run run, Findings findings) {
        this.run = run;
        this.findings = findings;
    }

    /** Returns how many backfilled events were billed. */
    long check() {
        Map<String, List<Adjustment>> byMeter = listed().values().stream()
                .filter(each -> run.start.tenants().contains(each.tenant()))
                .filter(each -> !each.meter().startsWith(Gauge.METER_PREFIX))
                .filter(each -> each.reason().equals("backfill"))
                .collect(groupingBy(Adjustment::meter));
        long billed = byMeter.size();
        run.all(Entry.Backfill.class).stream()
                .flatMap(backfill -> backfill.attempts().stream())
                .collect(groupingBy(Attempt::event))
                .forEach((event, attempts) -> checkEvent(
                        event,
                        attempts,
                        Objects.requireNonNullElse(
                                byMeter.remove(event.identity().meter()), List.of())));
        findings.require(byMeter.isEmpty(), ADJUSTMENTS, "nobody backfilled these: %s", byMeter.values());
        return billed;
    }

    private Map<Long, Adjustment> listed() {
        Map<Long, Adjustment> byPosition = new TreeMap<>();
        for (AdjustmentsRead read : run.all(AdjustmentsRead.class)) {
            for (Adjustment adjustment : read.reply().adjustments()) {
                Adjustment before = byPosition.putIfAbsent(adjustment.position(), adjustment);
                findings.require(
                        before == null || before.equals(adjustment), ADJUSTMENTS, "%s became %s", before, adjustment);
            }
        }
        return byPosition;
    }

    private void checkEvent(Event event, List<Attempt> attempts, List<Adjustment> adjustments) {
        long adjusted = count(attempts, Verdict.ADJUSTED);
        long duplicate = count(attempts, Verdict.DUPLICATE);
        long unknown = count(attempts, Verdict.UNKNOWN);
        long forgotten = attempts.stream()
                .filter(each -> each.verdict() == Verdict.TOO_LATE && each.mayHaveCounted())
                .count();
        findings.require(
                adjusted <= 1
                        && adjusted + duplicate + unknown + forgotten == attempts.size()
                        && (duplicate == 0 || adjusted + unknown > 0),
                Promise.VERDICTS,
                "a backfill cannot get these verdicts: %s",
                attempts);
        findings.require(unknown < attempts.size(), Promise.RECOVERY, "%s never got a verdict", event);
        if (event.identity().meter().equals(Gauge.TYPE)) {
            return;
        }
        boolean right = adjustments.isEmpty()
                ? adjusted + duplicate == 0
                : adjusted + duplicate + unknown > 0 && billOnce(adjustments, event);
        findings.require(right, ADJUSTMENTS, "%s were followed by the adjustments %s", attempts, adjustments);
    }

    private boolean billOnce(List<Adjustment> adjustments, Event event) {
        List<Long> sizesS =
                adjustments.stream().map(AdjustmentCheck::sizeS).sorted().toList();
        return sizesS.equals(run.settings.windowsS()) && adjustments.stream().allMatch(each -> bills(each, event));
    }

    private boolean bills(Adjustment adjustment, Event event) {
        long sizeS = sizeS(adjustment);
        BigDecimal sum = event.value().multiply(run.scaleOf(adjustment.version()));
        return adjustment.tenant().equals(event.identity().tenant())
                && adjustment.start().getEpochSecond() == event.time().getEpochSecond() / sizeS * sizeS
                && adjustment.count() == 1
                && adjustment.sum().compareTo(sum) == 0;
    }

    private static long sizeS(Adjustment adjustment) {
        return Durations.parseSeconds(adjustment.window());
    }

    private static long count(List<Attempt> attempts, Verdict verdict) {
        return attempts.stream().filter(each -> each.verdict() == verdict).count();
    }
}
