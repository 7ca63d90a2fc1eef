package dev.switchyard.simulator.check;

import dev.switchyard.core.adjustment.Adjustment;
import dev.switchyard.core.ledger.LedgerReads;
import dev.switchyard.core.ledger.reply.Total;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A reader that has followed a lost cluster to its end can go on with a restored one. No version goes back, or comes again with other
 * rows. No position means two things, and new ones lie above all old ones. Only a reader of lost adjustments is turned away.
 */
public final class ReadersGoOn {
    /** A window's own versions stay below this, and a restore adds a multiple of it. */
    private static final long JUMP = 1_000_000;

    private record Change(Window window, long version) {}

    private final Settings settings;
    private final OneVersionOneAnswer answers = new OneVersionOneAnswer();
    private final Map<Window, Long> versions = new HashMap<>();
    private final NavigableMap<Long, Change> changes = new TreeMap<>();
    private final NavigableMap<Long, Adjustment> adjustments = new TreeMap<>();

    /** The highest that the lost clusters showed. */
    private Map<Window, Long> lostVersions = Map.of();

    private long lostPosition;
    private long lostAdjustment;
    private long restoredAtS = Long.MIN_VALUE;

    ReadersGoOn(Settings settings) {
        this.settings = settings;
    }

    /** For a referee that goes through the past again. */
    ReadersGoOn replaying() {
        ReadersGoOn blank = new ReadersGoOn(settings);
        blank.restoredAtS = restoredAtS;
        return blank;
    }

    void read(WindowHeader header, List<Total> totals, @Nullable String tenant) {
        answers.read(header, totals, tenant);
        saw(header);
    }

    void saw(WindowHeader header) {
        long lost = lostVersions.getOrDefault(header.window(), 0L);
        Violation.unless(header.version() >= lost, "a lost cluster showed version %d of %s", lost, header);
        versions.merge(header.window(), header.version(), Math::max);
        if (header.position() > 0) {
            Change change = new Change(header.window(), header.version());
            Change before = changes.putIfAbsent(header.position(), change);
            Violation.unless(
                    before == null ? header.position() > lostPosition : before.equals(change),
                    "%s has a position that a lost cluster was past, or that meant %s",
                    header,
                    before);
        }
    }

    /** As if no cluster had been lost. Only a window that one can have shown may differ. */
    @Nullable
    WindowHeader withoutJump(@Nullable WindowHeader header) {
        return header == null || settings.closesAtS(header.window()) > restoredAtS
                ? header
                : header.after(-header.version() / JUMP * JUMP);
    }

    /** Call it once the cluster has stopped. */
    public void lose(LedgerReads last, long nowS) {
        follow(last);
        lostVersions = Map.copyOf(versions);
        lostPosition = changes.isEmpty() ? 0 : changes.lastKey();
        lostAdjustment = adjustments.isEmpty() ? 0 : adjustments.lastKey();
        restoredAtS = nowS + 1;
    }

    /** Reads both feeds from their start, and from wherever a reader of any cluster may stand. */
    public void follow(LedgerReads ledger) {
        ledger.changes(0, Integer.MAX_VALUE).forEach(header -> {
            saw(header);
            Violation.unless(
                    !ledger.isForeign(header.position(), ledger.position()), "a reader of %s is refused", header);
        });
        Set<Long> own = new HashSet<>();
        for (Adjustment made :
                ledger.adjustments().page(0, null, Integer.MAX_VALUE).adjustments()) {
            Adjustment before = adjustments.putIfAbsent(made.position(), made);
            Violation.unless(
                    before == null ? made.position() > lostAdjustment : before.equals(made),
                    "%s has a position that a lost cluster was past, or that meant %s",
                    made,
                    before);
            own.add(made.position());
        }
        adjustments.forEach((position, made) -> Violation.unless(
                ledger.isForeignAdjustment(position) != own.contains(position),
                own.contains(position) ? "a reader of %s is refused" : "a reader of %s is not told that it was lost",
                made));
    }
}
