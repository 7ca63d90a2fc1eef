package dev.switchyard.chaos.check;

import static dev.switchyard.chaos.check.Promise.FINAL_IN_TIME;

import dev.switchyard.chaos.history.Entry.Read;
import dev.switchyard.client.api.Row;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks the reads of one window against each other, across nodes and in real-time order. */
record ReadCheck(Run run, Findings findings) {
    private record Numbers(long version, String tenant) {}

    void check() {
        run.reads.forEach(this::checkAlone);
        for (List<Read> reads :
                run.reads.stream().collect(Collectors.groupingBy(Read::window)).values()) {
            checkOrder(reads);
            List<Read> finals = reads.stream()
                    .filter(Read::isFinal)
                    .sorted(Comparator.comparingLong(Read::asOfS)
                            .thenComparingLong(Read::version)
                            .thenComparing(Read::sealed))
                    .toList();
            checkVersions(finals);
            checkNumbers(finals);
        }
    }

    private void checkAlone(Read read) {
        if (!read.isFinal()) {
            findings.require(
                    read.rows().isEmpty() && read.version() == 0 && !read.sealed(),
                    FINAL_IN_TIME,
                    "a pending reply has numbers: %s",
                    read);
            return;
        }
        long endS = read.window().startS() + read.window().sizeS();
        long dueS = endS + Math.max(run.settings.graceS(), read.sealed() ? run.settings.latenessS() : 0);
        findings.require(
                read.version() >= 1 && read.asOfS() >= dueS, FINAL_IN_TIME, "%s is too soon", Run.describe(read));
        findings.require(
                read.asOfS() <= read.span().endS() + Run.CLOCK_SLACK_S,
                Promise.LOG_TIME,
                "%s is from the future",
                Run.describe(read));
    }

    private void checkOrder(List<Read> reads) {
        Watermark version = new Watermark(reads, read -> read.span().endUs(), Read::version);
        Watermark sealed = new Watermark(reads, read -> read.span().endUs(), read -> read.sealed() ? 1 : 0);
        for (Read read : reads) {
            long beginUs = read.span().beginUs();
            findings.require(
                    read.version() >= version.before(beginUs) && (read.sealed() || sealed.before(beginUs) == 0),
                    Promise.NO_BACKWARD_READ,
                    "%s began after a reader saw version %s%s",
                    Run.describe(read),
                    version.before(beginUs),
                    sealed.before(beginUs) > 0 ? ", sealed" : "");
        }
    }

    private void checkVersions(List<Read> byAsOf) {
        for (int i = 1; i < byAsOf.size(); i++) {
            Read earlier = byAsOf.get(i - 1);
            Read later = byAsOf.get(i);
            boolean sameMoment = earlier.asOfS() == later.asOfS();
            boolean sameVersion = earlier.version() == later.version();
            // A window that is kept from sealing stays at its last as_of while it is recomputed.
            boolean held =
                    earlier.asOfS() == run.settings.sealsAtS(earlier.window()) && !earlier.sealed() && run.mayRecompute;
            findings.require(
                    sameVersion || ((!sameMoment || held) && earlier.version() < later.version()),
                    Promise.ONE_VERSION,
                    "%s and %s are out of order",
                    Run.describe(earlier),
                    Run.describe(later));
            findings.require(
                    !earlier.sealed() || (sameMoment && sameVersion),
                    Promise.SEALED,
                    "%s became %s",
                    Run.describe(earlier),
                    Run.describe(later));
        }
    }

    private void checkNumbers(List<Read> finals) {
        Map<Numbers, Set<Row>> seen = new HashMap<>();
        for (Read read : finals) {
            Map<String, Set<Row>> byTenant =
                    read.rows().stream().collect(Collectors.groupingBy(Row::tenant, Collectors.toSet()));
            for (String tenant : run.tenantsOf(read)) {
                Set<Row> rows = byTenant.getOrDefault(tenant, Set.of());
                Set<Row> first = seen.computeIfAbsent(new Numbers(read.version(), tenant), unused -> rows);
                if (!first.equals(rows)) {
                    findings.require(
                            false,
                            Promise.ONE_VERSION,
                            "%s has %s, and another read had %s",
                            Run.describe(read),
                            rows,
                            first);
                }
            }
        }
    }
}
