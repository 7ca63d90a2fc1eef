package dev.switchyard.chaos.check;

import dev.switchyard.chaos.history.Entry;
import dev.switchyard.chaos.history.Entry.Read;
import dev.switchyard.chaos.history.Entry.Send;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Holds the cluster to its word that work goes on through some faults. The machine that runs this may be crowded, so it asks
 * whether things were done before the fault ended, and leaves how soon to {@link Timings}.
 */
final class ProgressCheck {
    /** What the manual lets such a fault cost. */
    private static final long COST_US = 2_000_000;

    /** Whatever was begun later is not asked to have ended with the fault. */
    private static final long SLACK_US = 2 * COST_US;

    private final Run run;
    private final Findings findings;

    ProgressCheck(Run run, Findings findings) {
        this.run = run;
        this.findings = findings;
    }

    void check() {
        for (Entry.Bearable fault : run.all(Entry.Bearable.class)) {
            checkSenders(fault);
            checkReaders(fault);
            checkWindows(fault);
        }
    }

    /** Through each node, and through the Java client. An event from the future may have to wait. */
    private void checkSenders(Entry.Bearable fault) {
        run.all(Send.class).stream()
                .filter(send -> beganWithin(send.span(), fault))
                .filter(send -> !send.attempts()
                        .get(0)
                        .event()
                        .time()
                        .isAfter(Run.time(send.span().beginUs())))
                .collect(Collectors.groupingBy(Send::via))
                .forEach((via, sends) -> {
                    long judged = sends.stream()
                            .filter(send -> send.span().endUs() < fault.span().endUs())
                            .filter(send ->
                                    send.attempts().stream().noneMatch(each -> each.verdict() == Verdict.UNKNOWN))
                            .count();
                    require(
                            4 * judged >= 3L * sends.size(),
                            fault,
                            judged + " of " + sends.size() + " batches through " + via + " got their verdicts");
                });
    }

    private void checkReaders(Entry.Bearable fault) {
        for (int node : run.reads.stream().map(Read::node).collect(Collectors.toSet())) {
            boolean answered = during(fault).stream()
                    .anyMatch(read -> read.node() == node && !read.sealed() && beganWithin(read.span(), fault));
            require(answered, fault, "node " + node + " answered no read of an unsealed window");
        }
    }

    private void checkWindows(Entry.Bearable fault) {
        long sizeS = run.settings.smallestS();
        long dueByS = (fault.span().endUs() - SLACK_US) / 1_000_000;
        Window last = Window.containing(sizeS, dueByS - run.settings.graceS() - sizeS);
        boolean turnedFinal = during(fault).stream()
                .anyMatch(read -> read.isFinal() && read.window().endS() >= last.endS());
        require(turnedFinal, fault, last + " did not turn final");
    }

    private List<Read> during(Entry.Bearable fault) {
        return run.reads.stream()
                .filter(read -> read.span().endUs() < fault.span().endUs())
                .toList();
    }

    private static boolean beganWithin(Entry.Span call, Entry.Bearable fault) {
        return call.beginUs() >= fault.span().beginUs() + COST_US
                && call.beginUs() <= fault.span().endUs() - SLACK_US;
    }

    private void require(boolean holds, Entry.Bearable fault, String problem) {
        findings.require(
                holds,
                Promise.PROGRESS,
                "%s while %s, from %s",
                problem,
                fault.what(),
                Run.time(fault.span().beginUs()));
    }
}
