package dev.switchyard.chaos.check;

import static dev.switchyard.chaos.check.Promise.EXACTLY_ONCE;

import dev.switchyard.chaos.history.Entry;
import dev.switchyard.chaos.history.Entry.Read;
import dev.switchyard.chaos.history.Gauge;
import dev.switchyard.client.api.Row;
import dev.switchyard.client.api.Usage;
import dev.switchyard.protocol.Window;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Checks each final read against the events that its senders were told about. {@link MeterCheck} does so for gauges. */
final class TotalsCheck {
    /** With more events in doubt in one row, its sum is checked against the least and the most that they can add. */
    private static final int MAX_SEARCHED = 14;

    private record Key(Window window, String tenant) {}

    private final Run run;
    private final Findings findings;
    private final Map<Key, Map<String, List<Fate>>> byMeter = new HashMap<>();

    TotalsCheck(Run run, List<Fate> fates, Findings findings) {
        this.run = run;
        this.findings = findings;
        for (Fate fate : fates) {
            Entry.Identity identity = fate.event().identity();
            if (identity.meter().equals(Gauge.TYPE)) {
                continue;
            }
            long timeS = fate.event().time().getEpochSecond();
            for (long sizeS : run.settings.windowsS()) {
                byMeter.computeIfAbsent(
                                new Key(new Window(sizeS, timeS / sizeS * sizeS), identity.tenant()),
                                unused -> new HashMap<>())
                        .computeIfAbsent(identity.meter(), unused -> new ArrayList<>())
                        .add(fate);
            }
        }
    }

    void check() {
        run.reads.stream().filter(Read::isFinal).forEach(this::checkRead);
        run.all(Entry.UsageRead.class).forEach(this::checkOverall);
    }

    private void checkRead(Read read) {
        Map<List<String>, Row> rows = new HashMap<>();
        for (Row row : read.rows()) {
            if (row.meter().startsWith(Gauge.METER_PREFIX)) {
                continue;
            }
            findings.require(
                    rows.put(List.of(row.tenant(), row.meter()), row) == null,
                    EXACTLY_ONCE,
                    "%s is listed twice in %s",
                    row,
                    read.window());
        }
        for (String tenant : run.tenantsOf(read)) {
            byMeter.getOrDefault(new Key(read.window(), tenant), Map.of())
                    .forEach((meter, fates) -> checkRow(read, rows.remove(List.of(tenant, meter)), fates));
        }
        findings.require(
                rows.isEmpty(), EXACTLY_ONCE, "%s has rows that nobody sent: %s", read.window(), rows.values());
    }

    private void checkRow(Read read, @Nullable Row row, List<Fate> fates) {
        BigDecimal scale = row == null ? BigDecimal.ONE : run.scaleOf(row.owner());
        boolean atRisk = row != null && run.mayBeWrong(row.owner(), fates);
        long count = 0;
        BigDecimal sum = BigDecimal.ZERO;
        List<BigDecimal> doubtful = new ArrayList<>();
        for (Fate fate : fates) {
            BigDecimal value = fate.event().value().multiply(scale);
            if (fate.mustCount(read.asOfS())) {
                count++;
                sum = sum.add(value);
            } else if (fate.mayCount(read.asOfS())) {
                doubtful.add(value);
            }
        }
        Collections.sort(doubtful);
        if (row != null && atRisk && !read.sealed() && row.count() >= count && row.count() <= count + doubtful.size()) {
            return; // Its sum may be wrong until the guard has repaired it.
        }
        if (row == null
                ? count > 0
                : !someAddUp(doubtful, row.count() - count, row.sum().subtract(sum))) {
            findings.require(
                    false,
                    atRisk && read.sealed() ? Promise.GUARD : EXACTLY_ONCE,
                    "%s has %s for %s, not a count of %s and a sum of %s, with %s more in doubt",
                    Run.describe(read),
                    row == null ? "no row" : row,
                    fates.get(0).event().identity().tenant(),
                    count,
                    sum,
                    doubtful.size());
        }
    }

    /** Whether exactly {@code count} of the sorted values add up to the sum. */
    private static boolean someAddUp(List<BigDecimal> values, long count, BigDecimal sum) {
        int size = values.size();
        if (count < 0
                || count > size
                || sum.compareTo(total(values.subList(0, (int) count))) < 0
                || sum.compareTo(total(values.subList(size - (int) count, size))) > 0) {
            return false;
        }
        if (count == 0 || count == size || size > MAX_SEARCHED) {
            return true;
        }
        List<BigDecimal> rest = values.subList(1, size);
        return someAddUp(rest, count - 1, sum.subtract(values.get(0))) || someAddUp(rest, count, sum);
    }

    private static BigDecimal total(List<BigDecimal> values) {
        return values.stream().reduce(BigDecimal.ZERO, BigDecimal::add);
    }

    private void checkOverall(Entry.UsageRead usage) {
        Usage reply = usage.reply();
        boolean allFinal =
                reply.windows().stream().allMatch(part -> part.status().equals("final"));
        findings.require(
                reply.windows().size() == usage.windows()
                        && allFinal == (reply.totals() != null)
                        && reply.sealed() == reply.windows().stream().allMatch(Usage.Part::sealed),
                Promise.FINAL_IN_TIME,
                "a usage reply disagrees with its windows: %s",
                usage);
        if (reply.totals() != null) {
            Map<String, BigDecimal> rest = new HashMap<>();
            for (Usage.Part part : reply.windows()) {
                Objects.requireNonNullElse(part.totals(), List.<Row>of())
                        .forEach(row -> add(rest, row.meter(), row.count(), row.sum()));
            }
            reply.totals()
                    .forEach(total ->
                            add(rest, total.meter(), -total.count(), total.sum().negate()));
            findings.require(
                    rest.values().stream().allMatch(left -> left.signum() == 0),
                    EXACTLY_ONCE,
                    "the usage of %s from %s is not the sum of its windows",
                    usage.tenant(),
                    usage.first());
        }
    }

    private static void add(Map<String, BigDecimal> totals, String meter, long count, BigDecimal sum) {
        totals.merge("count " + meter, BigDecimal.valueOf(count), BigDecimal::add);
        totals.merge("sum " + meter, sum, BigDecimal::add);
    }
}
