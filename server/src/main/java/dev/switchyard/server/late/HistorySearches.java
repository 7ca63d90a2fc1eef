package dev.switchyard.server.late;

import dev.switchyard.core.backfill.late.FormerHomes;
import dev.switchyard.core.backfill.late.LateMessages.SearchAnswer;
import dev.switchyard.core.partition.Vouchers;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Settings;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Searches the logs and the archive for copies of old events, and leaves what it finds in the vouchers. Reading costs the same for
 * one event as for thousands, so each log has one search at a time, and the events that come meanwhile share the next.
 */
final class HistorySearches {
    /** A search goes this far past what the log remembers, which moves on meanwhile. */
    private static final long OVERLAP_S = 120;

    private final LateHost host;
    private final Settings settings;
    private final Vouchers vouchers;
    private final LatePeers peers;
    /** By log that has a search under way, the next one. */
    private final Map<Integer, Gathered> next = new HashMap<>();

    /**
     * @param fromS copies from before this log time do not matter
     * @param before what was known until now
     */
    private record Sought(OldEvent event, long fromS, Vouchers.@Nullable Finding before) {}

    private static final class Gathered {
        final List<Sought> events = new ArrayList<>();
        final CompletableFuture<Void> done = new CompletableFuture<>();
        int bytes;
    }

    /** What all the logs have said so far. */
    private static final class Seen {
        final BitSet found = new BitSet();
        long reachedS;
        long keptFromS = Long.MIN_VALUE;
    }

    HistorySearches(LateHost host, Settings settings, Vouchers vouchers) {
        this.host = host;
        this.settings = settings;
        this.vouchers = vouchers;
        peers = new LatePeers(host);
    }

    /** Completes when their search has ended or failed. Events that do not fit into it are left out, and come again. */
    CompletableFuture<Void> search(int log, Map<OldEvent, Long> fromS) {
        Gathered joined;
        boolean idle;
        synchronized (this) {
            idle = !next.containsKey(log);
            joined = next.computeIfAbsent(log, none -> new Gathered());
            fromS.forEach((event, timeS) -> add(joined, event, timeS));
        }
        if (idle) {
            startNext(log);
        }
        return joined.done;
    }

    private void add(Gathered search, OldEvent event, long fromS) {
        Vouchers.Finding before = vouchers.get(event.key());
        int bytes = event.bytes().length();
        if (!(before instanceof Vouchers.Sought) && search.bytes + bytes <= EventFormat.MAX_RUN_BYTES) {
            search.events.add(new Sought(event, fromS, before));
            search.bytes += bytes;
            vouchers.put(event.key(), new Vouchers.Sought());
        }
    }

    private void startNext(int log) {
        Gathered search;
        synchronized (this) {
            search = next.remove(log);
            if (search != null && !search.events.isEmpty()) {
                next.put(log, new Gathered());
            }
        }
        if (search == null) {
            return;
        }
        if (search.events.isEmpty()) {
            search.done.complete(null);
            return;
        }
        var unused = CompletableFuture.completedFuture(log)
                .thenCompose(host::memory)
                .thenCompose(memory -> run(log, memory, search.events))
                .whenComplete((done, failure) -> {
                    search.events.stream()
                            .filter(each -> vouchers.get(each.event.key()) instanceof Vouchers.Sought)
                            .forEach(each -> vouchers.put(each.event.key(), each.before));
                    startNext(log);
                    search.done.complete(null);
                });
    }

    private CompletableFuture<Void> run(int log, LateHost.Memory memory, List<Sought> events) {
        Routing routing = host.timeline().routing();
        // A node that lags behind its log may not know where the events went before.
        if (events.isEmpty() || routing.newestNumber() < memory.epoch()) {
            return CompletableFuture.completedFuture(null);
        }
        Bytes run = OldEvent.run(events.stream().map(Sought::event).toList());
        long fromS = events.stream().mapToLong(Sought::fromS).min().orElseThrow();
        long neededS = Math.max(memory.rememberedSinceS(), routing.widths().sinceS() + 1);
        // Later copies may be in logs that a later split or widening gives the events to.
        long untilS = Math.min(Math.min(neededS, memory.timeS()) + OVERLAP_S, memory.timeS());
        long[] bornS = routing.bornS(settings);
        Seen seen = new Seen();
        seen.reachedS = untilS;
        CompletableFuture<Void> searched = CompletableFuture.completedFuture(null);
        for (int home :
                FormerHomes.andPresent(log, run, routing, settings).stream().toArray()) {
            searched = searched.thenCompose(earlier -> turns(home, run, Math.max(fromS, bornS[home]), untilS, seen));
        }
        return searched.thenCompose(all -> run(log, memory, record(events, seen)));
    }

    private CompletableFuture<Void> turns(int log, Bytes run, long fromS, long untilS, Seen seen) {
        if (seen.keptFromS != Long.MIN_VALUE) {
            return CompletableFuture.completedFuture(null);
        }
        return peers.search(log, run, fromS, untilS).thenCompose((SearchAnswer answer) -> {
            answer.getFoundList().forEach(seen.found::set);
            if (answer.hasKeptFromS()) {
                seen.keptFromS = answer.getKeptFromS();
            } else if (answer.getEnded()) {
                seen.reachedS = Math.min(seen.reachedS, answer.getReachedS());
            } else {
                return turns(log, run, answer.getReachedS(), untilS, seen);
            }
            return CompletableFuture.completedFuture(null);
        });
    }

    /** Returns those that a search with a later start can still answer for. */
    private List<Sought> record(List<Sought> events, Seen seen) {
        List<Sought> left = new ArrayList<>();
        for (int i = 0; i < events.size(); i++) {
            Sought each = events.get(i);
            if (seen.found.get(i)) {
                vouchers.put(each.event.key(), new Vouchers.Counted());
            } else if (seen.keptFromS == Long.MIN_VALUE) {
                vouchers.put(each.event.key(), new Vouchers.Clear(Math.max(each.fromS, seen.reachedS)));
            } else if (each.fromS < seen.keptFromS) {
                vouchers.put(each.event.key(), new Vouchers.NoRecord(each.fromS, host.nowMs()));
            } else {
                left.add(each);
            }
        }
        return left;
    }
}
