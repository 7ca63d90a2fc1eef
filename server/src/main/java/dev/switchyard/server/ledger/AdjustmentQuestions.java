package dev.switchyard.server.ledger;

import dev.switchyard.core.adjustment.AdjustmentSlice;
import dev.switchyard.core.adjustment.AdjustmentSpan;
import dev.switchyard.core.adjustment.AdjustmentView;
import dev.switchyard.core.adjustment.Cut;
import dev.switchyard.core.adjustment.InvoiceStanding;
import dev.switchyard.core.adjustment.OlderRestaters;
import dev.switchyard.core.adjustment.RestateRuns;
import dev.switchyard.core.adjustment.RestatedSpan;
import dev.switchyard.core.adjustment.RestatedSpans;
import dev.switchyard.core.adjustment.Restaters;
import dev.switchyard.core.adjustment.StaleBackfills;
import dev.switchyard.core.adjustment.Unfinished;
import dev.switchyard.core.backup.BackupFormat;
import dev.switchyard.core.backup.BackupRecord;
import dev.switchyard.core.ledger.LedgerReads;
import dev.switchyard.core.ledger.Offer;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Json;
import dev.switchyard.server.runtime.Readers;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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
                in -> cut(),
                LedgerWire.TICK_AFTER,
                in -> tickAfter(in.getVarint(), in.getVarint()),
                LedgerWire.INVOICE_STANDING,
                in -> standing(in.getJson(InvoiceStanding.Query.class)),
                LedgerWire.ADJUSTMENT_FRAMES,
                in -> frames(in.getVarint(), in.getVarint()));
    }

    private static Question adjust(AdjustmentSlice slice) {
        return Question.of(reads ->
                        Json.encode(reads.adjustments().standing(slice.basis().partition())))
                .after(Offer.of(slice));
    }

    private static Question standing(InvoiceStanding.Query query) {
        return Question.of(reads -> Json.encode(reads.invoiceStanding(query))).after(null);
    }

    private static Question tickAfter(long timeS, long waitMs) {
        return Question.of(reads -> Bytes.EMPTY).waitingFor(reads -> reads.timeS() > timeS, waitMs);
    }

    private static Question cut() {
        return Question.of(reads -> Json.encode(cutOf(reads))).after(null);
    }

    /** A window that is due counts as a restatement that has not finished, so that exports wait for it. */
    private static Cut cutOf(LedgerReads reads) {
        AdjustmentView view = reads.adjustments();
        List<StaleBackfills.Stale> stale = reads.staleBackfills();
        List<StaleBackfills.Stale> due =
                stale.stream().filter(each -> reads.isSealed(each.window())).toList();
        Stream<RestatedSpan> unfinished = due.stream()
                .map(each ->
                        new RestatedSpan(each.window().startS(), each.window().endS(), 0, false));
        return new Cut(
                view.newest(),
                IntStream.range(0, reads.logs()).mapToObj(view::cursor).toList(),
                Stream.concat(new RestatedSpans(view.store()).all().stream(), unfinished)
                        .toList(),
                reads.leastBuilds(),
                due,
                reads.epoch(),
                Unfinished.in(view.store()),
                new RestateRuns(view.store()).all(),
                new Restaters(view.store()).all(),
                new OlderRestaters(view.store()).all(),
                reads.inheritedPosition());
    }

    private static Question page(RemoteAdjustments.PageQuery query, long waitMs) {
        Question page = read(
                        view -> Json.encode(view.page(query.afterPosition(), query.tenant(), query.limit())),
                        Readers::prompt)
                .waitingFor(reads -> reads.adjustments().newest() > query.afterPosition(), waitMs);
        return ForeignPosition.refusedIn(
                page, query.afterPosition(), reads -> reads.adjustments().newest());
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
