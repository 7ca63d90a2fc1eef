package dev.switchyard.server.ledger;

import dev.switchyard.core.Messages;
import dev.switchyard.core.adjustment.AdjustmentSlice;
import dev.switchyard.core.adjustment.AdjustmentView;
import dev.switchyard.core.backup.BackupFormat;
import dev.switchyard.core.backup.BackupRecord;
import dev.switchyard.core.ledger.LedgerReads;
import dev.switchyard.core.ledger.Offer;
import dev.switchyard.core.ledger.Quick;
import dev.switchyard.core.ledger.reply.AdjustmentSpan;
import dev.switchyard.core.revision.InvoiceStanding;
import dev.switchyard.core.revision.Revise;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.WindowRun;
import dev.switchyard.server.runtime.Readers;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** How the ledger's leader answers {@link RemoteAdjustments}. Adjustments are all in its root group. */
final class AdjustmentQuestions {

    private AdjustmentQuestions() {}

    static Map<Integer, Function<Decoder, Question>> byMethod() {
        return Map.of(
                LedgerWire.ADJUST,
                in -> adjust(AdjustmentSlice.read(in)),
                LedgerWire.ADJUSTMENT_PAGE,
                in -> page(in.getJson(RemoteAdjustments.PageQuery.class), in.getVarint()),
                LedgerWire.ADJUSTMENT_BLOCKS,
                in -> blocks(in.getJson(AdjustmentSpan.class)),
                LedgerWire.ADJUSTMENT_CUT,
                in -> cut().after(null),
                LedgerWire.REVISE,
                in -> cut().after(Offer.of(in.getJson(Revise.class))),
                LedgerWire.TICK_AFTER,
                in -> tickAfter(in.getVarint(), in.getVarint()),
                LedgerWire.INVOICE_STANDING,
                in -> standing(in.getJson(InvoiceStanding.Query.class)),
                LedgerWire.TENANT_STANDING,
                in -> standing(LedgerWire.TenantQuery.read(in)),
                LedgerWire.PERIOD_STANDING,
                in -> period(LedgerWire.TenantQuery.read(in)),
                LedgerWire.ADJUSTMENT_FRAMES,
                in -> frames(in.getVarint(), in.getVarint()));
    }

    private static Question adjust(AdjustmentSlice slice) {
        return Question.of(reads ->
                        Json.encode(reads.backfillStanding(slice.basis().partition())))
                .after(Offer.of(slice));
    }

    private static Question standing(InvoiceStanding.Query query) {
        return Question.of(reads -> Json.encode(reads.invoiceStanding(query))).after(null);
    }

    private static Question standing(LedgerWire.TenantQuery query) {
        return Question.inTwoParts(reads -> standingLater(query, reads, encoded -> encoded), Readers::prompt)
                .after(null);
    }

    private static Question period(LedgerWire.TenantQuery query) {
        return Question.inTwoParts(
                        reads -> {
                            long fixedThroughS =
                                    reads.keepsAll(query.runs()) ? reads.sealedThroughS() : PeriodStanding.NONE_FIXED;
                            long historyMark = reads.historyMark();
                            return standingLater(
                                    query,
                                    reads,
                                    encoded -> Messages.bytes(PeriodAnswer.newBuilder()
                                            .setStanding(Messages.wrap(encoded))
                                            .setFixedThroughS(fixedThroughS)
                                            .setHistoryMark(historyMark)
                                            .build()));
                        },
                        Readers::prompt)
                .after(null);
    }

    static PeriodStanding decodePeriod(Bytes reply) {
        PeriodAnswer answer = Messages.parse(PeriodAnswer.parser(), reply);
        return new PeriodStanding(
                decodeStanding(Messages.bytes(answer.getStanding())),
                answer.getFixedThroughS(),
                answer.getHistoryMark());
    }

    private static Supplier<Bytes> standingLater(
            LedgerWire.TenantQuery query, LedgerReads reads, UnaryOperator<Bytes> wrap) {
        InvoiceStanding standing = reads.tenantStanding(query.tenant(), query.runs());
        AdjustmentView view = reads.adjustments();
        return Quick.onlyIf(view.newest() == 0, () -> wrap.apply(encode(standing, isAdjusted(query, view))));
    }

    /** Nearly always there is no more to say than whether the windows are sealed, and that takes one byte. */
    private static Bytes encode(InvoiceStanding standing, boolean adjusted) {
        return adjusted || !standing.equals(flawless(standing.position(), standing.sealed()))
                ? Json.encode(standing)
                : new Encoder(1).putBoolean(standing.sealed()).bytes();
    }

    static InvoiceStanding decodeStanding(Bytes reply) {
        return reply.length() == 1
                ? flawless(0, new Decoder(reply).getBoolean())
                : Json.decode(reply, InvoiceStanding.class);
    }

    private static InvoiceStanding flawless(long position, boolean sealed) {
        return new InvoiceStanding(position, sealed, null, List.of());
    }

    /** It stops at the first, since the reader goes through them all anyway. */
    private static boolean isAdjusted(LedgerWire.TenantQuery query, AdjustmentView view) {
        boolean[] found = {false};
        for (WindowRun run : query.adjusted()) {
            view.visitFolded(run.window(0), 0, run.toS(), Partitioner.bucket(query.tenant()), block -> {
                found[0] |= !RowReader.rowsOf(query.tenant(), block.rows()).isEmpty();
                return !found[0];
            });
        }
        return found[0];
    }

    private static Question tickAfter(long timeS, long waitMs) {
        return Question.of(reads -> Bytes.EMPTY).waitingFor(reads -> reads.timeS() > timeS, waitMs);
    }

    private static Question cut() {
        return Question.of(reads -> Json.encode(reads.corrections()));
    }

    private static Question page(RemoteAdjustments.PageQuery query, long waitMs) {
        Question page = read(
                        view -> Json.encode(view.page(query.afterPosition(), query.tenant(), query.limit())),
                        Readers::prompt)
                .waitingFor(reads -> reads.adjustments().newest() > query.afterPosition(), waitMs);
        return ForeignPosition.refusedIn(page, reads -> reads.isForeignAdjustment(query.afterPosition()));
    }

    private static Question frames(long afterPosition, long throughPosition) {
        return read(
                view -> {
                    Encoder out = new Encoder();
                    view.through(throughPosition)
                            .blocksAfter(afterPosition)
                            .forEach(block -> BackupFormat.writeFrame(new BackupRecord.Adjusted(block), out));
                    return out.bytes();
                },
                Readers::bulk);
    }

    private static Question blocks(AdjustmentSpan span) {
        return read(view -> span.firstPage(view).encode(), threads -> threads.of(span.rows()));
    }

    private static Question read(Function<AdjustmentView, Bytes> answer, Function<Readers, Executor> threads) {
        return Question.inTwoParts(
                        reads -> {
                            AdjustmentView view = reads.adjustments();
                            return () -> answer.apply(view);
                        },
                        threads)
                .after(null);
    }
}
