package dev.switchyard.core.ledger.reply;

import java.util.Comparator;
import java.util.stream.Stream;

/** The figures of one ledger group that operators watch. No answer about a window depends on them. */
public record LedgerVitals(long ignoredCommits, long refusedCommits, LedgerSummary.Memory memory) {
    /** Sums the counts, and keeps the memory that is nearer to its limit. */
    public LedgerVitals plus(LedgerVitals other) {
        LedgerSummary.Memory fuller = Stream.of(memory, other.memory)
                .max(Comparator.comparing(LedgerSummary.Memory::holding)
                        .thenComparingDouble(each -> (double) each.bytes() / each.limitBytes()))
                .orElseThrow();
        return new LedgerVitals(ignoredCommits + other.ignoredCommits, refusedCommits + other.refusedCommits, fuller);
    }
}
