package dev.switchyard.server.api.reads;

import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.spill.RowFiles;
import dev.switchyard.core.spill.RowSorter;
import dev.switchyard.core.spill.Source;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.WindowRun;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.http.ReadLimiter;
import dev.switchyard.server.http.Request;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.http.Streamed;
import dev.switchyard.server.ledger.LedgerClient;
import dev.switchyard.server.ledger.PeriodStanding;
import dev.switchyard.server.ledger.RowSink;
import dev.switchyard.server.ledger.Tiling;
import dev.switchyard.server.ledger.WindowRead;
import dev.switchyard.server.rollup.RollUps;
import dev.switchyard.server.runtime.MemoryAccount;
import dev.switchyard.server.runtime.Pools;
import dev.switchyard.server.runtime.Readers;
import dev.switchyard.transport.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers with any number of rows in bounded memory. It first takes them all from the ledger and sorts them, in files
 * if they are many. Only then does the reply begin, at its reader's pace. So a slow reader holds nothing of the ledger,
 * and a failover gives a clean 503 and no reply that breaks off.
 */
public final class RowReads implements AutoCloseable {
    /** The most that one small read holds, with its rows in each of a reply's groups. */
    private static final int SMALL_READ_BYTES = 3 * RowSink.PAGE_BYTES;

    private static final ReadLimiter.Limits LARGE = new ReadLimiter.Limits(3, 2, 256, Duration.ofMinutes(2));
    /** For one tenant's reads of many windows, each of which keeps a thread of the ledger's node busy. */
    private static final int MOST_LENGTHY_TURNS = 5;

    private static final Duration ROOM_PATIENCE = Duration.ofSeconds(2);

    /** A reply's files count for so small a part of their size, which bounds the disk that replies take. */
    private static final int FILE_BYTES_PER_BYTE = 128;

    private static final int TRIES_WHILE_TORN = 5;
    private static final int WINDOW_BYTES = 400;
    private static final int TINY_READ_BYTES = 24 * 1024;

    /** @param scratch for the query's own use, until its {@link Query#sortRest} has ended */
    public record Turn(boolean large, RowSorter scratch) {}

    /** What to read, and how to spell it. It fetches nothing before its turn, since many may be waiting. */
    public interface Query {
        /** The first step of its turn. In a small one it may fail with {@link RowSink.TooLarge}. */
        default CompletableFuture<Void> prepare(Turn turn) {
            return CompletableFuture.completedFuture(null);
        }

        /** Their windows are numbered from 0, through all of them. */
        List<WindowRun> runs();

        Selection rows();

        /** One of its runs, divided into what this node has rolled up and what the ledger must be asked for. */
        default List<RollUps.Piece> pieces(WindowRun run, RollUps rollUps) {
            return List.of(RollUps.Piece.inLedger(run));
        }

        /** Its cost, before its turn: how many windows the ledger would have to read now. */
        default long windowsInLedger(RollUps rollUps) {
            return runs().stream().mapToLong(WindowRun::count).sum();
        }

        /** Files a block of one of the windows under the groups that the reply needs. */
        void sort(int window, Bytes block, RowSorter sorter);

        /** Files whatever must follow the windows' blocks. */
        default CompletableFuture<Void> sortRest(RowSorter sorter, Executor threads) {
            return CompletableFuture.completedFuture(null);
        }

        /** The reply's body in parts, none of them empty, and each good until the next but one is made. It may throw a {@link Problem} instead. */
        Source<Bytes> render(List<WindowRead> windows, RowSorter sorted);

        /** For a reply that says more of its levels than their values. */
        default Source<Bytes> render(List<WindowRead> windows, RowSorter sorted, LevelNotes levels) {
            return render(windows, sorted);
        }

        /** See {@link RowSink#addsWindowsUp}. It holds for each run by itself. */
        default boolean addsWindowsUp() {
            return false;
        }

        default String contentType() {
            return Response.JSON;
        }
    }

    /**
     * A body whose length is sent ahead. One that has no end mark of its own needs that: in HTTP/1.0, which proxies
     * speak, a node's crash otherwise looks like the end.
     */
    record Measured(Source<Bytes> parts, long bytes) implements Source<Bytes> {
        @Override
        public @Nullable Bytes next() {
            return parts.next();
        }
    }

    private final LedgerClient ledger;
    private final RowFiles files;
    private final ReadServices node;
    private final Readers renderers;
    private final ReadLimiter small;
    private final ReadLimiter lengthy;
    private final ReadLimiter large;
    private final RollUps rollUps;
    private final ReadLimiter room;

    public RowReads(ReadServices node) {
        this(node, Readers.start("http-render", Pools.THREADS));
    }

    /** It closes the renderers. */
    public RowReads(ReadServices node, Readers renderers) {
        this.renderers = renderers;
        this.node = node;
        ledger = node.ledger();
        files = node.files();
        MemoryAccount account = node.account();
        long turns = Math.max(3, Math.min(24, account.limitBytes() / SMALL_READ_BYTES));
        small = turns(turns, renderers);
        lengthy = turns(Math.min(turns, MOST_LENGTHY_TURNS), renderers);
        rollUps = new RollUps(ledger, node.settings(), account.limitBytes());
        large = new ReadLimiter(LARGE, reader -> refusal(account, reader, "large reads waiting"), renderers.prompt());
        room = new ReadLimiter(
                new ReadLimiter.Limits(account.limitBytes(), account.limitBytes() / 2, 64, ROOM_PATIENCE),
                reader -> refusal(account, reader, "large replies that have not been read"),
                renderers.prompt());
        account.watch(room::taken);
    }

    private static ReadLimiter turns(long count, Readers renderers) {
        return new ReadLimiter(
                new ReadLimiter.Limits(count, count * 2 / 3, 20_000, Duration.ofSeconds(5)),
                reader -> new Problem(503, "this node's earlier reads still wait for the ledger"),
                renderers.prompt());
    }

    private static Problem refusal(MemoryAccount account, String reader, String what) {
        account.reachedLimit("Reads with the token '" + reader + "' get 429: there are too many " + what + ".");
        return new Problem(429, "this node has too many " + what + "; ask again, or ask for less");
    }

    /** The leader's word on a tenant's windows. Before the third cluster version it fixes none, so no roll-up is used. */
    CompletableFuture<PeriodStanding> standing(String tenant, Tiling tiling) {
        return node.clusterVersion().getAsInt() >= ClusterVersion.THIRD
                ? ledger.periodStanding(tenant, tiling.runs(), tiling.adjusted())
                        .thenApply(said -> {
                            rollUps.follow(said.historyMark());
                            return said;
                        })
                : ledger.invoiceStanding(tenant, tiling.runs(), tiling.adjusted())
                        .thenApply(standing -> new PeriodStanding(standing, PeriodStanding.NONE_FIXED, 0));
    }

    /** For one try at a reply that adds them to its windows' rows. */
    SpanAdjustments adjustments(Tiling tiling, Selection rows, long throughPosition) {
        return new SpanAdjustments(span -> node.adjustmentsToAdd(span, tiling), tiling, rows, throughPosition);
    }

    /** For other small answers too. */
    public Readers renderers() {
        return renderers;
    }

    /** The bytes of replies that wait for their readers. */
    public ReadLimiter room() {
        return room;
    }

    <T> CompletableFuture<T> inSmallTurn(Request request, Supplier<CompletableFuture<T>> read) {
        return small.run(request.grant().name(), read);
    }

    /** For a query that keeps no state. */
    public CompletableFuture<Response> answer(Request request, Query query) {
        return answer(request, () -> query);
    }

    /** One tenant's read is tried as a small one first, which waits for no large one. Each try gets a new query. */
    public CompletableFuture<Response> answer(Request request, Supplier<Query> queries) {
        return answer(request, null, queries);
    }

    /** With the values of levels too. */
    CompletableFuture<Response> answer(Request request, @Nullable WantedLevels wanted, Supplier<Query> queries) {
        return answer(request, wanted, queries, TRIES_WHILE_TORN);
    }

    private CompletableFuture<Response> answer(
            Request request, @Nullable WantedLevels wanted, Supplier<Query> queries, int tries) {
        return answerOnce(request, wanted, queries).exceptionallyCompose(failure -> {
            if (!(Futures.cause(failure) instanceof LevelNotes.Torn torn)) {
                return CompletableFuture.failedFuture(failure);
            }
            return tries > 1
                    ? answer(request, wanted, queries, tries - 1)
                    : CompletableFuture.failedFuture(new Problem(503, String.valueOf(torn.getMessage())));
        });
    }

    private CompletableFuture<Response> answerOnce(
            Request request, @Nullable WantedLevels wanted, Supplier<Query> queries) {
        String reader = request.grant().name();
        Query query = queries.get();
        if (query.rows().tenant() == null) {
            return inLargeTurn(reader, query, wanted);
        }
        boolean isLengthy = query.windowsInLedger(rollUps) > RowSink.MOST_PROMPT_WINDOWS;
        return (isLengthy ? lengthy : small)
                .run(reader, () -> read(reader, query, wanted, RowSink.PAGE_BYTES, renderers.of(isLengthy)))
                .exceptionallyCompose(failure -> Futures.cause(failure) instanceof RowSink.TooLarge
                        ? inLargeTurn(reader, queries.get(), wanted)
                        : CompletableFuture.failedFuture(failure));
    }

    /** For a reader inside the node. */
    public CompletableFuture<Response> inLargeTurn(String reader, Query query) {
        return inLargeTurn(reader, query, null);
    }

    private CompletableFuture<Response> inLargeTurn(String reader, Query query, @Nullable WantedLevels wanted) {
        return large.run(reader, () -> read(reader, query, wanted, Long.MAX_VALUE, renderers.bulk()));
    }

    private CompletableFuture<Response> read(
            String reader, Query query, @Nullable WantedLevels wanted, long limitBytes, Executor threads) {
        boolean isLarge = limitBytes > RowSink.PAGE_BYTES;
        RowSorter scratch = new RowSorter(files, isLarge);
        return query.prepare(new Turn(isLarge, scratch))
                .thenCompose(prepared -> readPrepared(reader, query, wanted, limitBytes, threads))
                .whenComplete((response, failure) -> scratch.close());
    }

    private CompletableFuture<Response> readPrepared(
            String reader, Query query, @Nullable WantedLevels wanted, long limitBytes, Executor threads) {
        RowSorter sorter = new RowSorter(files, limitBytes > RowSink.PAGE_BYTES);
        LevelNotes notes = new LevelNotes();
        return (wanted == null
                        ? gather(query, sorter, limitBytes, null)
                        : gatherWithLevels(
                                query,
                                new LevelRead(node, wanted, query.rows(), limitBytes, threads, notes),
                                sorter,
                                limitBytes))
                .thenCompose(windows -> CompletableFuture.completedFuture(sorter)
                        .thenComposeAsync(
                                filled -> query.sortRest(filled, threads)
                                        .thenCompose(done -> reply(reader, query, windows, filled, notes, threads)),
                                isTiny(windows, sorter, limitBytes) ? Runnable::run : threads))
                .whenComplete((response, failure) -> {
                    if (response == null || response.rest() == null) {
                        sorter.close();
                    }
                });
    }

    /** Whether spelling the reply takes less time than waking a thread for it would. */
    private static boolean isTiny(List<WindowRead> windows, RowSorter sorter, long limitBytes) {
        return limitBytes <= RowSink.PAGE_BYTES
                && (long) WINDOW_BYTES * windows.size() + sorter.memoryBytes() <= TINY_READ_BYTES;
    }

    private CompletableFuture<List<WindowRead>> gatherWithLevels(
            Query query, LevelRead read, RowSorter sorter, long limitBytes) {
        return gather(query, sorter, limitBytes, read)
                .thenCompose(windows -> read.foldInto(sorter, windows).thenApply(done -> windows))
                .whenComplete((windows, failure) -> read.close());
    }

    private CompletableFuture<List<WindowRead>> gather(
            Query query, RowSorter sorter, long limitBytes, @Nullable LevelRead changes) {
        List<WindowRead> windows = new ArrayList<>();
        List<RollUps.Piece> pieces = query.runs().stream()
                .flatMap(run -> query.pieces(run, rollUps).stream())
                .toList();
        if (pieces.stream()
                        .map(RollUps.Piece::rows)
                        .filter(Objects::nonNull)
                        .mapToLong(Bytes::length)
                        .sum()
                > limitBytes) {
            return CompletableFuture.failedFuture(new RowSink.TooLarge());
        }
        return LevelPlan.inTurn(pieces, piece -> {
                    WindowRun run = piece.run();
                    Sink sink = new Sink(query, windows.size(), sorter, limitBytes, run.sizeS(), changes);
                    Bytes rolledUp = piece.rows();
                    if (rolledUp == null) {
                        return ledger.read(run.window(0), Math.toIntExact(run.count()), query.rows(), sink)
                                .thenAccept(windows::addAll);
                    }
                    if (!rolledUp.isEmpty()) {
                        sink.add(0, rolledUp);
                    }
                    windows.addAll(piece.heads());
                    return CompletableFuture.completedFuture(null);
                })
                .thenApply(done -> windows);
    }

    private CompletableFuture<Response> reply(
            String reader,
            Query query,
            List<WindowRead> windows,
            RowSorter sorter,
            LevelNotes notes,
            Executor threads) {
        Source<Bytes> parts = query.render(windows, sorter, notes);
        Bytes first = Streamed.orEmpty(parts.next());
        Bytes second = parts.next();
        if (second == null) {
            return CompletableFuture.completedFuture(new Response(200, query.contentType(), first, notes.headers()));
        }
        long heldBytes = 6L * first.length()
                + (long) WINDOW_BYTES * windows.size()
                + sorter.memoryBytes()
                + sorter.fileBytes() / FILE_BYTES_PER_BYTE;
        return room.take(reader, heldBytes).thenApply(release -> {
            Streamed rest = new Streamed(Source.<Bytes>of(List.of(second)).then(() -> parts), threads, () -> {
                sorter.close();
                release.run();
            });
            Map<String, String> headers = new HashMap<>(notes.headers());
            if (parts instanceof Measured measured) {
                headers.put("Content-Length", "" + measured.bytes());
            }
            return new Response(200, query.contentType(), first, headers, rest);
        });
    }

    @Override
    public void close() {
        renderers.close();
    }

    private record Sink(
            Query query,
            int firstWindow,
            RowSorter sorter,
            long limitBytes,
            long sizeS,
            @Nullable LevelRead changes) implements RowSink {
        @Override
        public boolean addsWindowsUp() {
            return query.addsWindowsUp();
        }

        @Override
        public void add(int window, Bytes block) {
            query.sort(firstWindow + window, block, sorter);
            if (changes != null) {
                changes.add(sizeS, block);
            }
        }
    }
}
