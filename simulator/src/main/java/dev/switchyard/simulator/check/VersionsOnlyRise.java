package dev.switchyard.simulator.check;

import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import org.jspecify.annotations.Nullable;

/** Promise 3: a version counts the ticks that amended the window, and no read is older than one that ended before it began. */
final class VersionsOnlyRise {
    private final Settings settings;
    private final Decisions decisions;
    private final Expected expected;

    VersionsOnlyRise(Settings settings, Decisions decisions, Expected expected) {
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
                && !decisions.builds.isChangedByRepair(decisions.epochOf(header.window()))
                && decisions.billAsEver(
                        decisions.epochOf(header.window()).owners().keySet())) {
            Window window = header.window();
            long version = 1 + expected.amendments(window, window.endS() + settings.graceS(), header.asOfS());
            Violation.unless(header.version() == version, "the version should be %d: %s", version, header);
        }
    }
}
