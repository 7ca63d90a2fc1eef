package dev.switchyard.chaos.check;

import static java.util.stream.Collectors.groupingBy;

import dev.switchyard.chaos.history.Entry;
import dev.switchyard.chaos.history.Entry.Event;
import dev.switchyard.chaos.history.Gauge;
import dev.switchyard.client.api.Adjustments.Adjustment;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The gauges that were backfilled, and which of them a read's adjusted totals must or may hold. */
final class BackfilledGauges {
    record Billed(Event event, BigDecimal scale, boolean certain) {}

    private record Place(String tenant, Window window) {}

    private record Try(Entry.Span span, Entry.Attempt attempt) {}

    private final Run run;
    private final Map<String, Map<Event, List<Try>>> byTenant;
    /** No two are in one place. */
    private final Map<Place, String> versions = new HashMap<>();

    BackfilledGauges(Run run) {
        this.run = run;
        byTenant = run.all(Entry.Backfill.class).stream()
                .flatMap(call -> call.attempts().stream().map(attempt -> new Try(call.span(), attempt)))
                .filter(each -> each.attempt.event().identity().meter().equals(Gauge.TYPE))
                .collect(groupingBy(
                        each -> each.attempt.event().identity().tenant(), groupingBy(each -> each.attempt.event())));
        for (Entry.AdjustmentsRead read : run.all(Entry.AdjustmentsRead.class)) {
            for (Adjustment each : read.reply().adjustments()) {
                if (each.meter().startsWith(Gauge.METER_PREFIX) && each.reason().equals("backfill")) {
                    Window window = new Window(
                            Durations.parseSeconds(each.window()), each.start().getEpochSecond());
                    versions.putIfAbsent(new Place(each.tenant(), window), each.version());
                }
            }
        }
    }

    Stream<Billed> in(Entry.UsageRead usage) {
        return in(usage, Run.windowsOf(usage));
    }

    /** Those in some windows, which need not be the read's own. */
    Stream<Billed> in(Entry.UsageRead usage, WindowRun windows) {
        long sizeS = windows.sizeS();
        return byTenant.getOrDefault(usage.tenant(), Map.of()).entrySet().stream()
                .filter(each -> each.getValue().stream().anyMatch(one -> mayBeIn(one, usage)))
                .filter(each -> timeS(each.getKey()) >= windows.fromS() && timeS(each.getKey()) < windows.toS())
                .map(each -> {
                    Place place = new Place(usage.tenant(), Window.containing(sizeS, timeS(each.getKey())));
                    return new Billed(
                            each.getKey(),
                            run.scaleOf(versions.getOrDefault(place, "")),
                            each.getValue().stream().anyMatch(one -> mustBeIn(one, usage)));
                });
    }

    private static long timeS(Event event) {
        return event.time().getEpochSecond();
    }

    private static boolean mayBeIn(Try one, Entry.UsageRead usage) {
        return one.span.beginUs() < usage.span().endUs() && one.attempt.verdict() != Verdict.TOO_LATE;
    }

    private static boolean mustBeIn(Try one, Entry.UsageRead usage) {
        Verdict verdict = one.attempt.verdict();
        return one.span.endUs() < usage.span().beginUs()
                && (verdict == Verdict.ADJUSTED || verdict == Verdict.DUPLICATE);
    }
}
