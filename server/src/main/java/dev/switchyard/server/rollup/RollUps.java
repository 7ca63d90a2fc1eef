package dev.switchyard.server.rollup;

import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import dev.switchyard.server.ledger.LedgerClient;
import dev.switchyard.server.ledger.RowSink;
import dev.switchyard.server.ledger.WindowRead;
import dev.switchyard.transport.Futures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A node's {@link RollUp}s, within a limit of memory. No read waits for one: it takes those that there are, and has the missing ones
 * fetched for later readers, for its own bucket and the neighbours. Any thread may call it.
 */
public final class RollUps {
    /** Smaller fetches got a twentieth of the ledger while readers who missed them took the rest. See journal/month-reads.md. */
    private static final int BUCKETS_A_FETCH = 256;

    private static final int NARROWING = 4;
    private static final int FETCHES_AT_ONCE = 4;
    private static final int MOST_WAITING = 4096;
    private static final int MOST_FETCH_BYTES = 8 << 20;
    /** One that was used since stays, and another finds no room. Otherwise readers of more than fits would do nothing but fetch. */
    private static final long IDLE_S = 60;

    /**
     * Some of a read's windows.
     *
     * @param rows null if the ledger must be asked; otherwise the tenant's sum over them
     */
    public record Piece(
            WindowRun run, List<WindowRead> heads, @Nullable Bytes rows) {
        public static Piece inLedger(WindowRun run) {
            return new Piece(run, List.of(), null);
        }
    }

    private record Fetch(RollUp into, int firstBucket, int buckets) {}

    private final LedgerClient ledger;
    private final Settings settings;
    private final long limitBytes;
    private final long fetchBytes;
    private final Map<Long, List<Long>> ladders;
    private final Map<WindowRun, RollUp> byRun = new ConcurrentHashMap<>();
    private final ArrayDeque<Fetch> waiting = new ArrayDeque<>();
    private int fetching;
    private long bytes;
    private long sweptS;
    private volatile long historyMark;

    public RollUps(LedgerClient ledger, Settings settings, long limitBytes) {
        this.ledger = ledger;
        this.settings = settings;
        this.limitBytes = limitBytes;
        fetchBytes = Math.min(MOST_FETCH_BYTES, limitBytes / 16);
        ladders = settings.windowsS().stream().collect(Collectors.toMap(sizeS -> sizeS, Ladder::lengthsS));
    }

    /** Before each read, with the ledger's {@link dev.switchyard.server.ledger.PeriodStanding#historyMark}. A new one voids all. */
    public void follow(long mark) {
        if (mark != historyMark) {
            startOver(mark);
        }
    }

    /** Fetches under way are for roll-ups that it no longer holds, so they add nothing. */
    private synchronized void startOver(long mark) {
        byRun.clear();
        bytes = 0;
        historyMark = mark;
    }

    /**
     * The whole run, in order.
     *
     * @param fixedThroughS see {@link dev.switchyard.server.ledger.PeriodStanding}
     * @param apart windows whose rows must not be added to others'
     */
    public List<Piece> divide(WindowRun run, String tenant, long fixedThroughS, Set<Window> apart) {
        Window first = run.window(0);
        long sealsAtS = settings.sealsAtS(first);
        long fixed = fixedThroughS < sealsAtS ? 0 : Math.min(run.count(), (fixedThroughS - sealsAtS) / run.sizeS() + 1);
        long fixedToS = run.fromS() + fixed * run.sizeS();
        Division division =
                new Division(Objects.requireNonNull(ladders.get(run.sizeS())), tenant, fixedThroughS, apart);
        for (WindowRun rung : Ladder.cover(new WindowRun(run.sizeS(), run.fromS(), fixedToS), division.lengthsS)) {
            division.take(rung, true);
        }
        division.leaveToLedger(new WindowRun(run.sizeS(), fixedToS, run.toS()));
        if (division.wants) {
            fetchMore();
        }
        return division.pieces;
    }

    private final class Division {
        final List<Long> lengthsS;
        final String tenant;
        final int bucket;
        final long nowS;
        final Set<Window> apart;
        final List<Piece> pieces = new ArrayList<>();
        boolean wants;

        Division(List<Long> lengthsS, String tenant, long nowS, Set<Window> apart) {
            this.lengthsS = lengthsS;
            this.tenant = tenant;
            bucket = Partitioner.bucket(tenant);
            this.nowS = nowS;
            this.apart = apart;
        }

        /** A run that has just sealed is read from its parts, which earlier readers have left, until it is there itself. */
        void take(WindowRun rung, boolean worthFetching) {
            boolean whole = rung.count() == 1 || apart.stream().noneMatch(window -> isIn(window, rung));
            RollUp held = whole ? byRun.get(rung) : null;
            Bytes rows = held == null ? null : held.rows(bucket);
            if (held != null && rows != null) {
                held.usedS = nowS;
                pieces.add(new Piece(rung, held.heads(), RowReader.rowsOf(tenant, rows)));
                return;
            }
            if (whole && worthFetching) {
                wants |= want(rung, bucket, nowS);
            }
            boolean isOld = nowS - settings.sealsAtS(rung.window(rung.count() - 1)) > rung.toS() - rung.fromS();
            if (rung.count() == 1 || (whole && isOld)) {
                leaveToLedger(rung);
            } else {
                Ladder.partsOf(rung, lengthsS).forEach(part -> take(part, !whole && part.count() > 1));
            }
        }

        void leaveToLedger(WindowRun run) {
            Piece last = pieces.isEmpty() ? null : pieces.get(pieces.size() - 1);
            if (last != null && last.rows == null) {
                pieces.set(pieces.size() - 1, Piece.inLedger(new WindowRun(run.sizeS(), last.run.fromS(), run.toS())));
            } else if (run.count() > 0) {
                pieces.add(Piece.inLedger(run));
            }
        }
    }

    private static boolean isIn(Window window, WindowRun run) {
        return window.sizeS() == run.sizeS() && run.fromS() <= window.startS() && window.startS() < run.toS();
    }

    /** Returns whether that is news. */
    private synchronized boolean want(WindowRun run, int bucket, long nowS) {
        RollUp known = byRun.get(run);
        if ((known != null && known.asked.get(bucket)) || waiting.size() >= MOST_WAITING || !makeRoom(nowS)) {
            return false;
        }
        RollUp into = byRun.computeIfAbsent(run, this::begin);
        into.usedS = nowS;
        int first = bucket - bucket % BUCKETS_A_FETCH;
        into.asked.set(first, first + BUCKETS_A_FETCH);
        waiting.add(new Fetch(into, first, BUCKETS_A_FETCH));
        return true;
    }

    private RollUp begin(WindowRun run) {
        RollUp begun = new RollUp(run);
        bytes += begun.bytes();
        return begun;
    }

    private boolean hasRoom() {
        return bytes + FETCHES_AT_ONCE * fetchBytes <= limitBytes;
    }

    private boolean makeRoom(long nowS) {
        if (!hasRoom() && nowS != sweptS) {
            sweptS = nowS;
            // Readers change the times meanwhile, which a sort must not see.
            List<Map.Entry<RollUp, Long>> idle = byRun.values().stream()
                    .map(each -> Map.entry(each, each.usedS))
                    .filter(each -> each.getValue() < nowS - IDLE_S)
                    .sorted(Map.Entry.comparingByValue())
                    .toList();
            for (int i = 0; i < idle.size() && bytes > limitBytes / 2; i++) {
                byRun.remove(idle.get(i).getKey().run);
                bytes -= idle.get(i).getKey().bytes();
            }
        }
        return hasRoom();
    }

    private void fetchMore() {
        for (Fetch next = nextFetch(); next != null; next = nextFetch()) {
            start(next);
        }
    }

    private synchronized @Nullable Fetch nextFetch() {
        while (fetching < FETCHES_AT_ONCE && !waiting.isEmpty()) {
            Fetch next = waiting.remove();
            if (isHeld(next.into) && hasRoom()) {
                fetching++;
                return next;
            }
            giveUp(next);
        }
        return null;
    }

    private boolean isHeld(RollUp rollUp) {
        return rollUp.equals(byRun.get(rollUp.run));
    }

    /** The next reader asks again. */
    private static void giveUp(Fetch fetch) {
        fetch.into.asked.clear(fetch.firstBucket, fetch.firstBucket + fetch.buckets);
    }

    private void start(Fetch fetch) {
        WindowRun run = fetch.into.run;
        BucketSet buckets = BucketSet.of(IntStream.range(fetch.firstBucket, fetch.firstBucket + fetch.buckets));
        Sum sum = new Sum(new RowTable(), fetchBytes);
        var unused = ledger.read(run.window(0), (int) run.count(), new Selection(null, buckets), sum)
                .whenComplete((windows, failure) -> {
                    ended(fetch, buckets, failure == null ? windows : List.of(), sum.table, failure);
                    fetchMore();
                });
    }

    private synchronized void ended(
            Fetch fetch, BucketSet buckets, List<WindowRead> windows, RowTable sum, @Nullable Throwable failure) {
        fetching--;
        if (failure != null && Futures.cause(failure) instanceof RowSink.TooLarge) {
            int narrower = fetch.buckets / NARROWING;
            for (int part = 0; narrower > 0 && part < NARROWING; part++) {
                waiting.add(new Fetch(fetch.into, fetch.firstBucket + part * narrower, narrower));
            }
        } else if (failure == null && isHeld(fetch.into) && windows.stream().allMatch(RollUps::isSealed)) {
            bytes += fetch.into.put(windows, buckets, sum);
        } else {
            giveUp(fetch);
        }
    }

    /** Whatever its due time, a window is hidden while a restore is awaited, and may have expired since a reader asked for it. */
    private static boolean isSealed(WindowRead window) {
        WindowHeader header = window.rows().header();
        return header != null && header.sealed();
    }

    public synchronized long bytes() {
        return bytes;
    }

    private record Sum(RowTable table, long mostBytes) implements RowSink {
        @Override
        public void add(int window, Bytes block) {
            table.addAll(block);
            if (table.memoryBytes() > mostBytes) {
                throw new TooLarge();
            }
        }

        @Override
        public long limitBytes() {
            return Long.MAX_VALUE;
        }

        @Override
        public boolean addsWindowsUp() {
            return true;
        }
    }
}
