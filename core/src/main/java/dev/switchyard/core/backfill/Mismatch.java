package dev.switchyard.core.backfill;

import dev.switchyard.core.ledger.reply.Comparison;
import dev.switchyard.core.ledger.reply.Differences;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Window;

/** What a candidate and its guard's base make of some events that were backfilled into one window. */
record Mismatch(Window window, Epoch epoch, GuardTerms guard, RowTable own, RowTable base) {
    /** Both sides' versions of the rows in which they differ. */
    Bytes rows() {
        Encoder out = new Encoder();
        addDiffering(own, base, out);
        addDiffering(base, own, out);
        return out.bytes();
    }

    private static void addDiffering(RowTable one, RowTable other, Encoder out) {
        one.forEach(row -> {
            if (!one.isEqual(row, other, other.find(one, row))) {
                one.write(row, out);
            }
        });
    }

    Comparison alone() {
        return compare(own, base);
    }

    /** A tolerance is a share of a whole row, of which a backfill may be a tiny part. */
    Comparison onTopOf(Bytes totals) {
        return compare(sum(totals, own), sum(totals, base));
    }

    private Comparison compare(RowTable candidates, RowTable bases) {
        return Differences.between(window, epoch, guard.base(), 0, candidates, bases, 1);
    }

    private static RowTable sum(Bytes totals, RowTable added) {
        RowTable sum = new RowTable();
        sum.addAll(totals);
        sum.addAll(added.encode());
        return sum;
    }
}
