package dev.switchyard.simulator.check;

import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Promise 3: a version counts the ticks that amended the window, and no read is older than one that ended before it began. */
final class VersionsOnlyRise {
    private final Settings settings;
    private final Decisions decisions;
    private final Expected expected;
    private final Repairs repairs;

    VersionsOnlyRise(Settings settings, Decisions decisions, Expected expected, Repairs repairs) {
        this.repairs = repairs;
        this.decisions = decisions;
        this.settings = settings;
        this.expected = expected;
    }

    /** Either header is null for a pending window. */
    void read(@Nullable WindowHeader before, @Nullable WindowHeader header) {
        if (before != null) {
            boolean rose = header != null && header.version() >= before.version() && header.asOfS() >= before.asOfS();
            Violation.unless(before.sealed() ? before.equals(header) : rose, "read %s after %s", header, before);
        }
        // A recompute that changes the rows is one more amendment.
        if (header != null
                && decisions.billAsEver(
                        decisions.epochOf(header.window()).owners().keySet())) {
            Window window = header.window();
            Set<Long> ticksS = expected.amendments(window, window.endS() + settings.graceS(), header.asOfS());
            Repairs.Amendments repaired = repairs.amendments(header);
            ticksS.addAll(repaired.certainS());
            long least = 1L + ticksS.size();
            ticksS.addAll(repaired.possibleS());
            long most = 1L + ticksS.size();
            Violation.unless(
                    least <= header.version() && header.version() <= most,
                    "the version should be from %d to %d: %s",
                    least,
                    most,
                    header);
        }
    }
}
