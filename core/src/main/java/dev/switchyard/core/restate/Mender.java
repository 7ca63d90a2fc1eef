package dev.switchyard.core.restate;

import dev.switchyard.core.adjustment.Cut;
import dev.switchyard.core.adjustment.StaleBackfills;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.LedgerOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;

/** Restates each window with {@link StaleBackfills} once it has sealed. Two nodes may do so at once, which only wastes work. */
public final class Mender {
    private static final long REST_MS = 10_000;

    private final RestateHost node;
    private boolean hasKeptOlderBuilds;
    private long mendedEpoch;
    private long restUntilMs = Long.MIN_VALUE;

    public Mender(RestateHost node) {
        this.node = node;
    }

    /** It asks nobody, so a cluster without recomputes pays for one look at its start. */
    public boolean isDue(long nowMs) {
        return !hasKeptOlderBuilds
                || (nowMs >= restUntilMs
                        && node.timeline().routing().epochs().stream()
                                .filter(epoch -> epoch.number() > mendedEpoch)
                                .map(Epoch::order)
                                .anyMatch(order -> order != null && order.kind() == LedgerOrder.Kind.REPLACE));
    }

    /** Returns why some mends failed; nothing if the ledger did not answer. */
    public Optional<List<String>> mendAll(LongSupplier nowMs) {
        try {
            if (!hasKeptOlderBuilds) {
                new KeptBuilds(node).keepThoseOfOlderReleases();
                hasKeptOlderBuilds = true;
            }
            List<String> failures = mend(node.cut());
            restUntilMs = failures.isEmpty() ? restUntilMs : nowMs.getAsLong() + REST_MS;
            return Optional.of(failures);
        } catch (Obstacle e) {
            return Optional.empty();
        }
    }

    private List<String> mend(Cut cut) {
        List<StaleBackfills.Stale> waiting = cut.unfinished().toMend();
        mendedEpoch = waiting.isEmpty() ? cut.epoch() : 0;
        List<String> failures = new ArrayList<>();
        for (StaleBackfills.Stale stale :
                waiting.stream().filter(cut.due()::contains).toList()) {
            try {
                Restatement.mend(node, stale);
            } catch (RuntimeException e) {
                failures.add(stale.window() + ": " + e.getMessage());
                node.offer(stale.mendFailed());
            }
        }
        return failures;
    }
}
