package dev.switchyard.server.late;

import dev.switchyard.core.backfill.late.LateMessages.CheckAnswer;
import dev.switchyard.core.refusal.ListCheck;
import dev.switchyard.core.refusal.Refusal;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.server.late.LateHost.ListPage;
import dev.switchyard.server.late.LateHost.Listed;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Looks one log's listed late events up again, well before a copy that has counted could be forgotten. It strikes off those that
 * have one, and writes a {@link ListCheck} for the rest. So no ordinary event is ever compared with the list.
 */
public final class LateSweep {
    /** Well within the shortest log that is kept by default, which bridges the gap if {@code --remember} is cut at a stroke. */
    private static final long USUAL_PERIOD_MS = 120_000;

    /** A long list is swept for one part of the time in so many. */
    private static final int REST_FACTOR = 20;

    private static final int SWEEPS_IN_MEMORY = 4;
    private static final long RETRY_MS = 1_000;

    private final LateHost host;
    private final Settings settings;
    private final int log;
    private final Function<Refusal, byte[]> keyInList;
    private final LatePeers peers;

    private volatile boolean busy;
    private long notBeforeMs = Long.MIN_VALUE;
    private @Nullable Round last;
    /** Null between rounds. One that fails goes on where it was. */
    private @Nullable Round round;

    private static final class Round {
        long beganMs;
        long tookMs;
        long position;
        long end = Long.MAX_VALUE;
        long clearBeforeS = Long.MAX_VALUE;
        long certainFromS;
        /** Whether a check would tell anything new. */
        boolean hasNews;
    }

    public LateSweep(LateHost host, Settings settings, int log, Function<Refusal, byte[]> keyInList) {
        this.host = host;
        this.settings = settings;
        this.log = log;
        this.keyInList = keyInList;
        peers = new LatePeers(host);
    }

    /** Before cluster version 2, a refusal could lack its flag though a copy had counted. */
    static long trustedFromS(Routing routing) {
        return routing.epochs().stream()
                .filter(epoch -> epoch.clusterVersion() >= ClusterVersion.SECOND)
                .mapToLong(Epoch::effectiveFromS)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    /** One thread calls it, every second or so while its node leads the log. */
    public void poll() {
        Routing routing = host.timeline().routing();
        if (busy || routing.clusterVersion() < ClusterVersion.THIRD || !isDue()) {
            return;
        }
        if (round == null) {
            round = new Round();
            round.beganMs = host.nowMs();
            round.certainFromS = trustedFromS(routing);
        }
        busy = true;
        Round current = round;
        var unused = CompletableFuture.completedFuture(current)
                .thenCompose(this::sweep)
                .whenComplete((done, failure) -> {
                    if (failure == null) {
                        current.tookMs = host.nowMs() - current.beganMs;
                        last = current;
                        round = null;
                    }
                    notBeforeMs = host.nowMs() + RETRY_MS;
                    busy = false;
                });
    }

    private boolean isDue() {
        if (host.nowMs() < notBeforeMs || last == null) {
            return host.nowMs() >= notBeforeMs;
        }
        long restfulMs = Math.max(USUAL_PERIOD_MS, REST_FACTOR * last.tookMs);
        return host.nowMs() - last.beganMs >= Math.min(restfulMs, 1000 * host.rememberS() / SWEEPS_IN_MEMORY);
    }

    private CompletableFuture<Void> sweep(Round current) {
        return host.listFrom(log, current.position).thenCompose(page -> {
            // What is listed from now on waits for the next round, or a flood would keep this one from ending.
            current.end = Math.min(current.end, page.end());
            current.certainFromS = Math.max(current.certainFromS, page.check().certainFromS());
            return check(page, current).thenCompose(checked -> {
                current.position = page.next();
                return current.position < current.end ? sweep(current) : finish(current);
            });
        });
    }

    private CompletableFuture<Void> finish(Round done) {
        long clearBeforeS = done.clearBeforeS == Long.MAX_VALUE ? ListCheck.UNKNOWN_S : done.clearBeforeS;
        return done.hasNews
                ? host.appendToList(log, List.of(new ListCheck(clearBeforeS, done.certainFromS, done.end).toRecord()))
                : CompletableFuture.completedFuture(null);
    }

    /** After a split or a widening, an event's home is another log than the one that lists it. */
    private CompletableFuture<Void> check(ListPage page, Round current) {
        Routing routing = host.timeline().routing();
        Partitioner partitioner = routing.newest().partitioner(settings);
        Map<Integer, List<Listed>> byHome = new TreeMap<>();
        for (Listed event : page.events()) {
            if (event.late().atS() < trustedFromS(routing)) {
                current.hasNews = true;
            } else {
                byHome.computeIfAbsent(partitioner.log(event.late().decoded()), none -> new ArrayList<>())
                        .add(event);
            }
        }
        CompletableFuture<Void> checked = CompletableFuture.completedFuture(null);
        for (Map.Entry<Integer, List<Listed>> some : byHome.entrySet()) {
            List<Listed> events = some.getValue();
            List<Long> clearBeforeS = events.stream().map(Listed::clearBeforeS).toList();
            checked = checked.thenCompose(earlier -> peers.check(some.getKey(), runOf(events), clearBeforeS))
                    .thenCompose(answer -> settle(events, answer, current));
        }
        return checked;
    }

    private static Bytes runOf(List<Listed> events) {
        Encoder run = new Encoder();
        events.forEach(event -> run.putRaw(event.late().event()));
        return run.bytes();
    }

    private CompletableFuture<Void> settle(List<Listed> events, CheckAnswer answer, Round current) {
        byte[] codes = answer.getCodes().toByteArray();
        boolean whole = codes.length == events.size();
        List<Refusal> settlements = new ArrayList<>();
        for (int i = 0; i < codes.length; i++) {
            Listed event = events.get(i);
            if (Verdict.of(codes[i]).isCounted()) {
                long atS = Math.max(event.late().atS(), answer.getLoggedAtS());
                settlements.add(Refusal.settled(atS, keyInList.apply(event.late())));
            } else if (codes[i] == Verdict.MAY_HAVE_COUNTED) {
                current.certainFromS =
                        Math.max(current.certainFromS, event.late().atS() + 1);
                current.hasNews = true;
            } else if (codes[i] == Verdict.TOO_LATE.code()) {
                current.clearBeforeS = Math.min(current.clearBeforeS, answer.getLoggedAtS());
                current.hasNews = true;
            } else {
                whole = false;
            }
        }
        CompletableFuture<Void> settled = host.appendToList(log, settlements);
        return whole
                ? settled
                : settled.thenCompose(done -> CompletableFuture.failedFuture(
                        new IllegalStateException("some listed events have no verdict yet")));
    }
}
