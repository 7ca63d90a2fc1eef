package dev.switchyard.core.ledger;

import dev.switchyard.core.ledger.table.RowSpace;
import dev.switchyard.core.ledger.table.Share;
import dev.switchyard.core.ledger.table.SpillTable;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Window;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One version's recomputed rows, while they are gathered. */
final class Replacement {
    /** The hold's epoch. */
    final long number;
    /** The hold, and later the order to replace. */
    LedgerOrder order;
    /** The first tick after the order to replace, at which readers see the new rows; 0 until there is one. */
    long shownAtS;
    /** Whether this group has put its rows in place. */
    boolean done;

    private final Lane replayLane;
    private final RowSpace space;
    private final Map<Window, SpillTable> replayed = new TreeMap<>();
    /** What the owner has since added to windows that had not closed, where it cannot be told from the old rows. */
    private final Map<Window, SpillTable> added = new TreeMap<>();

    Replacement(long number, LedgerOrder order, RowSpace space) {
        this.number = number;
        this.order = order;
        this.space = space;
        replayLane = order.replayLane(number);
    }

    boolean isOrdered() {
        return order.kind() == LedgerOrder.Kind.REPLACE;
    }

    Lane replayLane() {
        return replayLane;
    }

    /** Whether the replay sees all of the window's events. */
    boolean replays(Window window) {
        return order.replays(window.startS());
    }

    /** Whether a commit is of a tick that is not replaced. */
    boolean isLater(Commit commit) {
        return isOrdered() && commit.toS() > order.atS();
    }

    void addReplayed(Window window, Share rows) {
        replayed.computeIfAbsent(window, absent -> space.shadowTable()).add(rows);
    }

    void addLater(Window window, Share rows) {
        added.computeIfAbsent(window, absent -> space.shadowTable()).add(rows);
    }

    Set<Window> replayedWindows() {
        return replayed.keySet();
    }

    SpillTable takeReplayed(Window window) {
        SpillTable rows = replayed.remove(window);
        return rows != null ? rows : space.shadowTable();
    }

    @Nullable
    SpillTable takeLater(Window window) {
        return added.remove(window);
    }

    void discard() {
        replayed.values().forEach(SpillTable::discard);
        added.values().forEach(SpillTable::discard);
        replayed.clear();
        added.clear();
    }

    void write(Encoder out) {
        out.putVarint(number).putJson(order).putVarint(shownAtS).putBoolean(done);
        out.putList(replayed.entrySet(), rows -> rows.getValue().write(out.putJson(rows.getKey())));
        out.putList(added.entrySet(), rows -> rows.getValue().write(out.putJson(rows.getKey())));
    }

    static Replacement read(Decoder in, RowSpace space) {
        Replacement read = new Replacement(in.getVarint(), in.getJson(LedgerOrder.class), space);
        read.shownAtS = in.getVarint();
        read.done = in.getBoolean();
        read.readTables(in, read.replayed);
        read.readTables(in, read.added);
        return read;
    }

    private void readTables(Decoder in, Map<Window, SpillTable> tables) {
        for (int left = in.getInt(); left > 0; left--) {
            tables.put(in.getJson(Window.class), space.shadowTable().read(in));
        }
    }
}
