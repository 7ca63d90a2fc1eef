package dev.switchyard.server.api.reads;

import dev.switchyard.core.level.LevelFold;
import dev.switchyard.core.spill.RowSorter;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.server.ledger.RowSink;
import java.util.function.Supplier;

/** Puts the values that a fold makes into a reply, and has {@code status} name a tenant with very many keys. */
record LevelResults(WantedLevels wanted, RowSorter totals, LevelNotes notes, ReadServices node)
        implements LevelFold.Receiver {
    private static final long MANY_KEYS = 100_000;

    @Override
    public void bill(boolean adjusted, int cell, Bytes block) {
        Integer plainGroup = wanted.plainGroup();
        if (adjusted) {
            totals.add(wanted.adjustedGroup() + cell, block);
        } else if (plainGroup != null) {
            totals.add(plainGroup + cell, block);
        }
    }

    @Override
    public void count(String tenant, long keys) {
        if (keys > MANY_KEYS) {
            node.account()
                    .reachedLimit(
                            RowSink.PAGE_BYTES,
                            "The tenant '" + tenant + "' has " + keys
                                    + " keys of levels in one span, too many for a small read, so its own wait among the large ones.");
        }
    }

    @Override
    public void ambiguous(Supplier<String> words, boolean beforeOpening) {
        if (notes.addAmbiguous(words, beforeOpening)) {
            node.ambiguousKeys().note(words.get());
        }
    }
}
