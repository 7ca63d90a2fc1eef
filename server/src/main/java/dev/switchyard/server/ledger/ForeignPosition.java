package dev.switchyard.server.ledger;

import dev.switchyard.core.ledger.LedgerReads;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.server.http.Problem;
import java.util.function.Predicate;

/**
 * The reader of a position that comes from another cluster could miss all that this one numbers lower.
 * The ledger answers it with no bytes.
 */
final class ForeignPosition {
    private ForeignPosition() {}

    static Question refusedIn(Question page, Predicate<LedgerReads> foreign) {
        return new Question(
                reads -> foreign.test(reads) ? () -> Bytes.EMPTY : page.answer().apply(reads),
                page.offer(),
                page.settled(),
                foreign.or(page.ready()),
                page.waitMs(),
                page.finisher(),
                page.voucher());
    }

    static Bytes checked(Bytes reply, long position) {
        if (reply.length() == 0) {
            throw new Problem(
                    409,
                    "position " + position + " is not in this cluster's feed, so it is from another cluster,"
                            + " an earlier founding, or entries that were lost or given up; read again from 0");
        }
        return reply;
    }
}
