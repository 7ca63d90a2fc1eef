package dev.switchyard.chaos.check;

import dev.switchyard.chaos.history.Entry;
import dev.switchyard.chaos.history.Entry.OwnersRead;
import dev.switchyard.chaos.history.Entry.Read;
import dev.switchyard.chaos.history.Entry.StatusRead;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;

/** Checks a record against every {@link Promise}. It shares no code with the nodes that decides what is right. */
public final class Checker {
    private Checker() {}

    public static Report check(List<Entry> entries) {
        Run run = new Run(entries);
        Findings findings = new Findings();
        List<Fate> fates = VerdictCheck.fates(run, findings);
        new TotalsCheck(run, fates, findings).check();
        long meterRows = new MeterCheck(run, fates, findings).check() + new LevelCheck(run, fates, findings).check();
        new ReadCheck(run, findings).check();
        NavigableMap<Long, OwnersRead> owners = new OwnerCheck(run, findings).check();
        new CommandCheck(run, owners, findings).check();
        new FeedCheck(run, findings).check();
        long backfilled = new AdjustmentCheck(run, findings).check();
        long restatedRows = new RestateCheck(run, fates, findings).check();
        new RefusalCheck(run, findings).check();
        new ProgressCheck(run, findings).check();
        checkLogTime(run, findings);
        checkRecovery(run, owners.keySet(), findings);
        Report.Checked checked = new Report.Checked(
                fates.stream().filter(Fate::certain).count(),
                fates.stream()
                        .filter(fate -> fate.certain() && fate.earliestS() < fate.latestS())
                        .count(),
                run.all(Entry.Send.class).stream()
                        .flatMap(send -> send.attempts().stream())
                        .filter(attempt -> attempt.verdict() == Verdict.STORED)
                        .count(),
                fates.stream().filter(fate -> !fate.certain()).count(),
                backfilled,
                restatedRows,
                run.reads.stream().filter(Read::isFinal).count(),
                meterRows,
                run.all(OwnersRead.class).size(),
                run.all(Entry.Order.class).stream()
                        .filter(order -> order.result() == Entry.Result.DONE)
                        .count(),
                owners.values().stream().mapToLong(OwnersRead::epoch).distinct().count());
        findings.require(checked.events() > 0, Promise.RECOVERY, "no event was accepted");
        List<String> faults = run.all(Entry.Fault.class).stream()
                .map(fault -> Run.time(fault.span().beginUs()) + " " + fault.what())
                .toList();
        return new Report(
                findings.counts().isEmpty(), findings.counts(), findings.examples(), checked, Timings.of(run), faults);
    }

    /** A status that says it is degraded comes from one node's own copy, and may be old. */
    private static void checkLogTime(Run run, Findings findings) {
        List<StatusRead> statuses = run.all(StatusRead.class);
        Watermark logTime = new Watermark(statuses, status -> status.span().endUs(), StatusRead::logTimeS);
        for (StatusRead status : statuses) {
            long seenS = logTime.before(status.span().beginUs());
            findings.require(
                    (status.degraded() || status.logTimeS() >= seenS)
                            && status.logTimeS() <= status.span().endS() + Run.CLOCK_SLACK_S,
                    Promise.LOG_TIME,
                    "node %s gave the log time %s at %s, after a reader saw %s",
                    status.node(),
                    Instant.ofEpochSecond(status.logTimeS()),
                    Run.time(status.span().endUs()),
                    Instant.ofEpochSecond(seenS));
        }
    }

    private static void checkRecovery(Run run, Set<Long> fixedStartsS, Findings findings) {
        run.all(Entry.Surprise.class).forEach(surprise -> findings.require(false, Promise.RECOVERY, "%s", surprise));
        List<Entry.End> ends = run.all(Entry.End.class);
        findings.require(!ends.isEmpty(), Promise.RECOVERY, "the record has no end");
        Map<Window, Set<String>> sealed = new HashMap<>();
        run.reads.stream()
                .filter(Read::sealed)
                .forEach(read -> sealed.computeIfAbsent(read.window(), unused -> new HashSet<>())
                        .addAll(run.tenantsOf(read)));
        for (Entry.End end : ends) {
            for (long sizeS : run.settings.windowsS()) {
                for (long startS = end.fromS() / sizeS * sizeS; startS <= end.toS(); startS += sizeS) {
                    Window window = new Window(sizeS, startS);
                    findings.require(
                            sealed.getOrDefault(window, Set.of()).containsAll(run.start.tenants())
                                    && fixedStartsS.contains(startS),
                            Promise.RECOVERY,
                            "%s was never read sealed, with its owners",
                            window);
                }
            }
            findings.require(
                    run.all(StatusRead.class).stream()
                            .anyMatch(
                                    status -> status.caughtUp() && status.span().beginS() >= end.toS()),
                    Promise.RECOVERY,
                    "the replicas never caught up");
        }
    }
}
