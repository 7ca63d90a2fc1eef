package dev.switchyard.server.ledger;

import dev.switchyard.core.backup.RestoreSlice;
import dev.switchyard.core.ledger.LedgerReads;
import dev.switchyard.core.ledger.Offer;
import dev.switchyard.core.ledger.Quick;
import dev.switchyard.core.ledger.ShardReport;
import dev.switchyard.core.ledger.reply.GuardedSides;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.ledger.reply.WindowScan;
import dev.switchyard.core.level.LevelQuery;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.ledger.LedgerWire.ChangesQuery;
import dev.switchyard.server.ledger.LedgerWire.RowsQuery;
import dev.switchyard.server.ledger.LedgerWire.WindowsQuery;
import dev.switchyard.server.runtime.Readers;
import dev.switchyard.transport.RpcRegistry;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** What each of the ledger's methods asks of a group's leader. A node and the simulator differ only in how they ask it. */
public final class LedgerQuestions {
    /** Puts a question to this machine's replica of a group, and fails unless that leads. */
    @FunctionalInterface
    public interface Leaders {
        CompletableFuture<Bytes> ask(GroupId group, Question question);
    }

    private static final int MOST_QUICK_WINDOWS = 4;

    final PagedReplies pages = new PagedReplies();
    private final Leaders leaders;

    public LedgerQuestions(Leaders leaders) {
        this.leaders = leaders;
    }

    public void serve(RpcRegistry peerPort) {
        serve(peerPort, LedgerWire.COMMIT, LedgerQuestions::commit);
        AdjustmentQuestions.byMethod().forEach((method, parse) -> serve(peerPort, method, parse));
        serve(peerPort, RemoteWork.METHOD, RemoteWork::question);
        serve(peerPort, LedgerWire.REPORT, in -> report(in.getJson(ShardReport.class)));
        serve(peerPort, LedgerWire.WINDOWS, in -> windows(WindowsQuery.read(in)));
        serve(peerPort, LedgerWire.TENANT_WINDOW, TenantWindow::question);
        serve(peerPort, LedgerWire.SHARD_ROWS, in -> shardRows(in.getJson(RowsQuery.class)));
        serve(peerPort, LedgerWire.NEXT_PAGE, in -> nextPage(in.getFixed()));
        serve(peerPort, LedgerWire.CHANGES, in -> changes(in.getJson(ChangesQuery.class)));
        serve(peerPort, LedgerWire.OWNERS, in -> owners(in.getJson(Window.class)));
        serve(peerPort, LedgerWire.LEVELS, in -> levels(in.getJson(LevelQuery.class)));
        serve(peerPort, LedgerWire.GUARDED_SIDES, in -> sides(in.getJson(Window.class), in.getBytes()));
        serve(peerPort, LedgerWire.TRAFFIC, in -> json(LedgerReads::traffic));
        serve(peerPort, LedgerWire.SUMMARY, in -> json(LedgerReads::summary));
        serve(
                peerPort,
                LedgerWire.HISTORY,
                in -> json(reads -> reads.history().stream().toList()));
        serve(
                peerPort,
                LedgerWire.INHERITED,
                in -> json(reads -> reads.inheritedThroughS().stream().toList()));
        serve(peerPort, LedgerWire.STINTS, in -> json(LedgerReads::stints));
        serve(peerPort, LedgerWire.BACKUP_FRAMES, in -> backupFrames(in.getVarint(), in.getVarint()));
        serve(
                peerPort,
                LedgerWire.RESTORE,
                in -> json(LedgerReads::restoreProgress).after(Offer.of(RestoreSlice.read(in))));
    }

    private void serve(RpcRegistry port, int method, Function<Decoder, Question> parse) {
        port.register(method, body -> {
            Decoder in = new Decoder(body);
            GroupId group = LedgerWire.addressee(in);
            Bytes voucher = in.getBytes();
            return leaders.ask(group, parse.apply(in).vouchedBy(voucher));
        });
    }

    private static Question report(ShardReport report) {
        return Question.of(reads -> Json.encode(reads.standing(report.shard()))).after(Offer.of(report));
    }

    private Question shardRows(RowsQuery query) {
        return Question.inTwoParts(
                        reads -> {
                            List<Supplier<WindowScan>> rows = reads.shardRowsLater(query.windows(), query.rows());
                            return firstPage(List.of(), rows, query.summed(), query.manyPages());
                        },
                        threads ->
                                threads.of(query.manyPages() || query.windows().size() > RowSink.MOST_PROMPT_WINDOWS))
                .settledIf(reads -> true);
    }

    private Supplier<Bytes> firstPage(
            List<Optional<Epoch>> owners, List<Supplier<WindowScan>> rows, boolean summed, boolean manyPages) {
        return Quick.onlyIf(
                rows.size() <= MOST_QUICK_WINDOWS && rows.stream().allMatch(each -> each instanceof Quick),
                () -> pages.page(WindowItems.of(owners, summed ? WindowSums.inLast(rows) : rows), manyPages));
    }

    private static Question sides(Window window, Bytes wanted) {
        return Question.inTwoParts(
                        reads -> {
                            Supplier<GuardedSides> sides = reads.sidesLater(window, wanted);
                            return () -> sides.get().encode();
                        },
                        Readers::bulk)
                .after(null);
    }

    private Question nextPage(long ticket) {
        return Question.inTwoParts(reads -> () -> pages.next(ticket), Readers::bulk)
                .settledIf(reads -> true);
    }

    private static Question commit(Decoder in) {
        List<Integer> partitions = in.getList(Decoder::getInt);
        return Question.of(reads -> {
                    Encoder out = new Encoder();
                    return out.putList(
                                    partitions,
                                    partition -> reads.cursors(partition).write(out))
                            .bytes();
                })
                .after(Offer.of(in.getList(Commit::read)));
    }

    private Question windows(WindowsQuery query) {
        List<Window> windows = LongStream.range(0, query.count())
                .mapToObj(i -> new Window(
                        query.first().sizeS(),
                        query.first().startS() + i * query.first().sizeS()))
                .toList();
        Selection wanted = query.rows();
        return Question.inTwoParts(
                        reads -> {
                            List<Optional<Epoch>> owners =
                                    windows.stream().map(reads::owners).toList();
                            List<Supplier<WindowScan>> rows = windows.stream()
                                    .map(window -> reads.windowLater(window, wanted, query.count() == 1))
                                    .toList();
                            return firstPage(owners, rows, query.summed(), query.manyPages());
                        },
                        wanted.equals(Selection.NONE)
                                ? null
                                : threads ->
                                        threads.of(query.manyPages() || query.count() > RowSink.MOST_PROMPT_WINDOWS))
                .after(null)
                .settledIf(reads -> windows.stream().allMatch(reads::isSealed))
                .waitingFor(reads -> reads.isFinal(query.first()), query.waitMs());
    }

    private static Question changes(ChangesQuery query) {
        Question page = json(reads -> reads.changes(query.afterPosition(), query.limit()))
                .waitingFor(
                        reads -> reads.position() > query.afterPosition()
                                && !reads.changes(query.afterPosition(), 1).isEmpty(),
                        query.waitMs());
        return ForeignPosition.refusedIn(page, reads -> reads.isForeign(query.afterPosition(), reads.position()));
    }

    private static Question levels(LevelQuery query) {
        return Question.inTwoParts(
                        reads -> {
                            Supplier<Optional<LevelQuery.Answer>> answer = reads.levelsLater(query);
                            return () -> answer.get().map(Json::encode).orElse(Bytes.EMPTY);
                        },
                        threads -> threads.of(query.rows()))
                .after(null);
    }

    private static Question backupFrames(long afterPosition, long throughPosition) {
        return Question.inTwoParts(reads -> reads.backupFrames(afterPosition, throughPosition), Readers::bulk);
    }

    /** The value must never change, as another thread encodes it. */
    private static Question json(Function<LedgerReads, Object> value) {
        return Question.inTwoParts(value.andThen(taken -> () -> Json.encode(taken)), Readers::prompt);
    }

    private static Question owners(Window window) {
        return Question.of(reads -> Json.encode(reads.owners(window).stream().toList()))
                .settledIf(reads -> reads.owners(window).isPresent());
    }
}
