package dev.switchyard.server.ledger;

import dev.switchyard.core.ledger.LedgerReads;
import dev.switchyard.core.ledger.Offer;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.server.runtime.Readers;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A request to the ledger's leader.
 *
 * @param answer runs on the ledger's thread, and leaves what takes time to its result, which runs on another
 * @param offer what must be in the log before the answer, with every tick that the leader knows; null to write nothing
 * @param settled whether the answer can never change again, so that it needs no barrier
 * @param ready whether the answer is the one that the caller would wait for
 * @param finisher chooses where the answer's second part runs; null if that is too quick to be worth a thread
 * @param voucher from the caller's own replica, if it has one; it may save the barrier
 */
public record Question(
        Function<LedgerReads, Supplier<Bytes>> answer,
        @Nullable Offer offer,
        Predicate<LedgerReads> settled,
        Predicate<LedgerReads> ready,
        long waitMs,
        @Nullable Function<Readers, Executor> finisher,
        Bytes voucher) {

    static Question of(Function<LedgerReads, Bytes> answer) {
        return inTwoParts(
                reads -> {
                    Bytes bytes = answer.apply(reads);
                    return () -> bytes;
                },
                null);
    }

    static Question inTwoParts(
            Function<LedgerReads, Supplier<Bytes>> answer, @Nullable Function<Readers, Executor> finisher) {
        return new Question(answer, Offer.NOTHING, reads -> false, reads -> true, 0, finisher, Bytes.EMPTY);
    }

    Question after(@Nullable Offer offered) {
        return new Question(answer, offered, settled, ready, waitMs, finisher, voucher);
    }

    Question vouchedBy(Bytes callers) {
        return new Question(answer, offer, settled, ready, waitMs, finisher, callers);
    }

    Question settledIf(Predicate<LedgerReads> test) {
        return new Question(answer, offer, test, ready, waitMs, finisher, voucher);
    }

    Question waitingFor(Predicate<LedgerReads> test, long upToMs) {
        return new Question(answer, offer, settled, test, upToMs, finisher, voucher);
    }
}
