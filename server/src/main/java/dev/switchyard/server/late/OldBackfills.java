package dev.switchyard.server.late;

import dev.switchyard.core.backfill.late.FormerHomes;
import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.core.partition.Intake;
import dev.switchyard.core.partition.Vouchers;
import dev.switchyard.core.refusal.ListCheck;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Stands before a node's leaders, and gets vouchers for the backfills that they would refuse as too old to be sure of. */
public final class OldBackfills {
    public static final String SEARCHING =
            "it is older than the cluster's memory of identities, so the late list, the log and the"
                    + " archive are being searched for it; send it again later";

    /** With the time that a backfill itself may take, this is within a gateway's patience. */
    private static final long MOST_WAIT_MS = 1_500;

    private static final long LOOK_EVERY_MS = 250;

    /** An archive that lagged, or was out of reach, may have the span after all. */
    private static final long NO_RECORD_MS = 60_000;

    /** A second is needed only if the log has forgotten more during the first. */
    private static final int MOST_SEARCHES = 2;

    private final LateHost host;
    private final Settings settings;
    private final IdentityKey key;
    private final Vouchers vouchers;
    private final LatePeers peers;
    /** Apart, so that a listed event's few minutes never wait behind a search of days. */
    private final HistorySearches sinceLastProof;

    private final HistorySearches sinceOwnTime;

    public OldBackfills(LateHost host, Settings settings, IdentityKey key, Vouchers vouchers) {
        this.host = host;
        this.settings = settings;
        this.key = key;
        this.vouchers = vouchers;
        peers = new LatePeers(host);
        sinceLastProof = new HistorySearches(host, settings, vouchers);
        sinceOwnTime = new HistorySearches(host, settings, vouchers);
    }

    /** As {@link LateHost#submit}. An old event whose proof takes long is unknown, and the work on it goes on. */
    public CompletableFuture<Verdicts> judge(int log, Bytes events, Intake intake) {
        Routing known = host.timeline().routing();
        if (known.clusterVersion() < ClusterVersion.THIRD) {
            return host.submit(log, events, intake).thenCompose(verdicts -> unlessBehind(log, known, verdicts));
        }
        // A run has one log time, so it is submitted once, and its vouchers come first.
        return doubtfulThroughS(log, intake)
                .thenApply(throughS -> olderThan(throughS, events))
                .thenCompose(old -> old.isEmpty()
                        ? CompletableFuture.completedFuture(null)
                        : soon(vouch(log, old).thenCompose(own -> whileSought(old, MOST_WAIT_MS))))
                .thenCompose(ready -> host.submit(log, events, intake))
                .thenCompose(verdicts -> withoutHastyRefusals(log, events, verdicts));
    }

    /** It only chooses what to look into. */
    private CompletableFuture<Long> doubtfulThroughS(int log, Intake intake) {
        long forgottenS = host.forgottenThroughS(log);
        return intake != Intake.LATE_LIST
                ? CompletableFuture.completedFuture(forgottenS)
                : host.memory(log)
                        .thenApply(memory -> Vouchers.neededForListedThroughS(
                                forgottenS, memory.rememberedSinceS(), settings.latenessS()))
                        .exceptionally(failure -> forgottenS);
    }

    /** A node that has just started may lead a log before it has heard that the cluster keeps vouchers. */
    private CompletableFuture<Verdicts> unlessBehind(int log, Routing known, Verdicts verdicts) {
        return doubtsOf(verdicts).isEmpty()
                ? CompletableFuture.completedFuture(verdicts)
                : host.memory(log)
                        .handle((memory, failure) -> failure == null && memory.epoch() <= known.newestNumber()
                                ? verdicts
                                : Verdicts.of(Verdicts.Outcome.IN_DOUBT));
    }

    /** Has the leader look listed events up. {@code too_late} then says that no copy has counted. */
    CompletableFuture<Verdicts> checkListed(int log, Bytes events, List<Long> clearBeforeS) {
        List<OldEvent> all = OldEvent.of(events, key, any -> true);
        return host.memory(log).thenCompose(memory -> {
            // A new home that lags could take one as timely.
            if (clearBeforeS.stream().anyMatch(timeS -> timeS > memory.timeS())) {
                return CompletableFuture.completedFuture(Verdicts.of(Verdicts.Outcome.OVERLOADED));
            }
            all.forEach(event -> noteClear(event, clearBeforeS.get(event.index())));
            return host.submit(log, events, Intake.LATE_CHECK)
                    .thenCompose(first -> doubtsOf(first).isEmpty()
                            ? CompletableFuture.completedFuture(first)
                            : soon(searchWhileInDoubt(log, all, MOST_SEARCHES))
                                    .thenCompose(searched -> host.submit(log, events, Intake.LATE_CHECK)))
                    .thenCompose(verdicts -> withoutHastyRefusals(log, events, verdicts))
                    .thenApply(verdicts -> {
                        // The list keeps these itself, and a long one would push out what took minutes to find.
                        all.stream()
                                .filter(event -> verdicts.get(event.index()) != Verdict.UNKNOWN)
                                .forEach(event -> vouchers.put(event.key(), null));
                        return verdicts;
                    });
        });
    }

    private List<OldEvent> olderThan(long forgottenS, Bytes events) {
        try {
            BitSet old = new BitSet();
            EventReader event = new EventReader(events);
            for (int i = 0; event.next(); i++) {
                old.set(i, event.timeS() <= Math.min(forgottenS, host.timeline().timeS() - settings.latenessS() - 1));
            }
            return old.isEmpty() ? List.of() : OldEvent.of(events, key, old::get);
        } catch (MalformedException e) {
            return List.of(); // The leader says so.
        }
    }

    private CompletableFuture<Void> soon(CompletableFuture<Void> work) {
        return work.exceptionally(failure -> null).acceptEither(host.pause(MOST_WAIT_MS), first -> {});
    }

    /** An earlier attempt may have begun their search. */
    private CompletableFuture<Void> whileSought(List<OldEvent> events, long leftMs) {
        return leftMs > 0 && events.stream().anyMatch(event -> vouchers.get(event.key()) instanceof Vouchers.Sought)
                ? host.pause(LOOK_EVERY_MS).thenCompose(later -> whileSought(events, leftMs - LOOK_EVERY_MS))
                : CompletableFuture.completedFuture(null);
    }

    /** An event is refused only once there is nothing left to look into. */
    private CompletableFuture<Verdicts> withoutHastyRefusals(int log, Bytes events, Verdicts verdicts) {
        BitSet doubts = doubtsOf(verdicts);
        BitSet unknown = new BitSet();
        for (int i = 0; i < verdicts.codes().length; i++) {
            unknown.set(
                    i, verdicts.get(i) == Verdict.UNKNOWN && !verdicts.details().containsKey(i));
        }
        if (doubts.isEmpty() && unknown.isEmpty()) {
            return CompletableFuture.completedFuture(verdicts);
        }
        List<OldEvent> all = OldEvent.of(events, key, i -> doubts.get(i) || unknown.get(i));
        return host.memory(log)
                .thenApply(memory -> {
                    byte[] codes = verdicts.codes().clone();
                    Map<Integer, String> details = new HashMap<>(verdicts.details());
                    List<OldEvent> open = all.stream()
                            .filter(event -> doubts.get(event.index())
                                    ? mayBeProved(event, memory)
                                    : vouchers.get(event.key()) instanceof Vouchers.Sought)
                            .toList();
                    for (OldEvent event : open) {
                        codes[event.index()] = Verdict.UNKNOWN.code();
                        details.put(event.index(), SEARCHING);
                    }
                    var unused = vouch(
                            log,
                            open.stream()
                                    .filter(event -> doubts.get(event.index()))
                                    .toList());
                    return new Verdicts(verdicts.outcome(), verdicts.loggedAtS(), codes, details);
                })
                .exceptionally(failure -> Verdicts.of(Verdicts.Outcome.IN_DOUBT));
    }

    private static BitSet doubtsOf(Verdicts verdicts) {
        BitSet doubts = new BitSet();
        IntStream.range(0, verdicts.codes().length)
                .filter(verdicts::mayHaveCounted)
                .forEach(doubts::set);
        return doubts;
    }

    private boolean mayBeProved(OldEvent event, LateHost.Memory memory) {
        return event.key().timeS() > memory.inheritedThroughS()
                && !EventFormat.isUnset(event.key().timeNanos())
                && !(vouchers.get(event.key()) instanceof Vouchers.NoRecord none && isRecent(none));
    }

    private boolean isRecent(Vouchers.NoRecord none) {
        return host.nowMs() - none.atMs() < NO_RECORD_MS;
    }

    private CompletableFuture<Void> vouch(int log, List<OldEvent> events) {
        return inDoubt(log, events)
                .thenCompose(open -> open.isEmpty()
                        ? CompletableFuture.completedFuture(null)
                        : askLists(log, open).thenCompose(asked -> searchWhileInDoubt(log, open, MOST_SEARCHES)));
    }

    /** Those that the leader would refuse now, and for which there is hope. */
    private CompletableFuture<List<OldEvent>> inDoubt(int log, List<OldEvent> events) {
        if (events.isEmpty()) {
            return CompletableFuture.completedFuture(events);
        }
        return host.memory(log).thenCompose(memory -> {
            List<OldEvent> asked = events.stream()
                    .filter(event ->
                            mayBeProved(event, memory) && event.key().timeS() < memory.timeS() - settings.latenessS())
                    .toList();
            return asked.isEmpty()
                    ? CompletableFuture.completedFuture(asked)
                    : host.submit(log, OldEvent.run(asked), Intake.LATE_CHECK)
                            .thenApply(verdicts -> doubtsOf(verdicts).stream()
                                    .mapToObj(asked::get)
                                    .toList());
        });
    }

    private CompletableFuture<Void> askLists(int log, List<OldEvent> events) {
        Bytes run = OldEvent.run(events);
        Timeline timeline = host.timeline();
        long trustedFromS = LateSweep.trustedFromS(timeline.routing());
        return CompletableFuture.allOf(FormerHomes.andPresent(log, run, timeline.routing(), settings).stream()
                .mapToObj(home -> peers.askList(home, run).thenAccept(timesS -> {
                    for (int i = 0; i < events.size(); i++) {
                        if (timesS.get(i) != ListCheck.UNKNOWN_S && timesS.get(i) >= trustedFromS) {
                            noteClear(events.get(i), timesS.get(i));
                        }
                    }
                }))
                .toArray(CompletableFuture<?>[]::new));
    }

    private void noteClear(OldEvent event, long beforeS) {
        synchronized (vouchers) {
            Vouchers.Finding known = vouchers.get(event.key());
            if (known == null
                    || (known instanceof Vouchers.NoRecord none && (none.fromS() < beforeS || !isRecent(none)))
                    || (known instanceof Vouchers.Clear clear && clear.beforeS() < beforeS)) {
                vouchers.put(event.key(), new Vouchers.Clear(beforeS));
            }
        }
    }

    private CompletableFuture<Void> searchWhileInDoubt(int log, List<OldEvent> events, int searches) {
        if (searches == 0) {
            return CompletableFuture.completedFuture(null);
        }
        return inDoubt(log, events).thenCompose(open -> {
            Map<OldEvent, Long> proved = new LinkedHashMap<>();
            Map<OldEvent, Long> unproved = new LinkedHashMap<>();
            for (OldEvent event : open) {
                if (vouchers.get(event.key()) instanceof Vouchers.Clear clear) {
                    proved.put(event, clear.beforeS());
                } else {
                    unproved.put(event, firstCopyS(event));
                }
            }
            return CompletableFuture.allOf(
                            proved.isEmpty()
                                    ? CompletableFuture.completedFuture(null)
                                    : sinceLastProof.search(log, proved),
                            unproved.isEmpty()
                                    ? CompletableFuture.completedFuture(null)
                                    : sinceOwnTime.search(log, unproved))
                    .thenCompose(searched -> searchWhileInDoubt(log, open, searches - 1));
        });
    }

    /**
     * The log time of the earliest copy that matters. The event may be a resend with a new time, and have been told
     * {@code duplicate} for a copy of one {@code --remember} earlier. Outages do not count toward that.
     */
    private long firstCopyS(OldEvent event) {
        long timeS = event.key().timeS() - settings.maxFutureS() - 1;
        long spanS = host.rememberS() + settings.maxFutureS() + settings.flushS();
        return Math.max(0, host.timeline().ticksBeforeS(timeS, spanS));
    }
}
