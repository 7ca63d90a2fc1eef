package dev.switchyard.chaos.check;

import static dev.switchyard.chaos.check.Promise.COMMANDS;

import dev.switchyard.chaos.history.Entry.Order;
import dev.switchyard.chaos.history.Entry.OwnersRead;
import dev.switchyard.chaos.history.Entry.Result;
import dev.switchyard.core.control.Command;
import java.util.List;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** Checks the owners that windows got against the commands that the operator was told were done. */
record CommandCheck(Run run, NavigableMap<Long, OwnersRead> owners, Findings findings) {
    /** A command that got no answer may sit in a frozen node, and land this much later. */
    private static final long LINGERS_US = 120_000_000;

    void check() {
        List<Order> routing =
                run.all(Order.class).stream().filter(CommandCheck::mayRoute).toList();
        long doubtUntilUs = 0;
        String candidate = null;
        for (int i = 0; i < routing.size(); i++) {
            Order order = routing.get(i);
            if (order.result() == Result.UNKNOWN) {
                doubtUntilUs = order.span().endUs() + LINGERS_US;
            }
            boolean alone = order.span().beginUs() > doubtUntilUs;
            if (order.epoch() > 0) {
                long nextUs = i + 1 < routing.size() ? routing.get(i + 1).span().beginUs() : Long.MAX_VALUE;
                boolean lasts = alone && !(order.command() instanceof Command.RampStart);
                checkEpoch(order, lasts ? run.asOf.before(nextUs) : 0, alone ? candidate : null);
            }
            if (order.result() == Result.UNKNOWN || order.command() instanceof Command.RampStart) {
                candidate = null;
            } else if (order.command() instanceof Command.RampSet step && step.percent() < 100) {
                candidate = step.version();
            } else if (order.command() instanceof Command.RampSet) {
                candidate = null;
            }
        }
    }

    private static boolean mayRoute(Order order) {
        Command command = order.command();
        return order.result() != Result.REFUSED
                && (command instanceof Command.RampSet
                        || command instanceof Command.RampStart
                        || command instanceof Command.Rollback);
    }

    /**
     * @param lastsUntilS windows that start by then opened before any further command
     * @param candidate of the ramp that a rollback ends, if that is known
     */
    private void checkEpoch(Order order, long lastsUntilS, @Nullable String candidate) {
        long fromS = order.effectiveFromS();
        long smallestS = run.settings.smallestS();
        findings.require(
                fromS % smallestS == 0 && fromS <= order.span().endS() + Run.CLOCK_SLACK_S + smallestS,
                COMMANDS,
                "%s is not for the next boundary",
                order);
        for (OwnersRead window : owners.values()) {
            long startS = window.window().startS();
            // A recompute makes epochs too, which must keep the owners as they were asked for.
            boolean kept =
                    startS >= fromS && startS <= lastsUntilS && window.epoch() > order.epoch() && run.mayRecompute;
            boolean right = startS < fromS
                    ? window.epoch() < order.epoch()
                    : window.epoch() == order.epoch()
                            || kept
                            || (window.epoch() > order.epoch() && startS > lastsUntilS);
            findings.require(right, COMMANDS, "%s has epoch %s after %s", window.window(), window.epoch(), order);
            if (window.epoch() == order.epoch() || kept) {
                findings.require(
                        isAsAsked(order.command(), window, candidate),
                        COMMANDS,
                        "the owners of %s are not those of %s",
                        window.window(),
                        order);
            }
        }
    }

    private boolean isAsAsked(Command command, OwnersRead window, @Nullable String candidate) {
        if (command instanceof Command.RampStart) {
            // Its first epoch starts the shadow, and moves no bucket.
            return owners.values().stream()
                    .filter(before -> before.epoch() == window.epoch() - 1)
                    .allMatch(before -> before.buckets().equals(window.buckets()));
        }
        if (command instanceof Command.RampSet step) {
            double share = window.bucketsOf(step.version()).cardinality() - step.percent() * OwnerCheck.BUCKETS / 100;
            if (step.percent() == 100) {
                return share == 0;
            }
            // A higher step keeps the buckets of a lower one, which may have been more if it went by traffic.
            return step.by() == Command.By.TRAFFIC || share > -1;
        }
        return window.buckets().keySet().stream()
                .anyMatch(version ->
                        !version.equals(candidate) && window.bucketsOf(version).cardinality() == OwnerCheck.BUCKETS);
    }
}
