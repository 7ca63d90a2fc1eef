package dev.switchyard.server.ingest.refused;

import dev.switchyard.core.backfill.late.FormerHomes;
import dev.switchyard.core.block.PackedRun;
import dev.switchyard.core.refusal.Refusal;
import dev.switchyard.core.refusal.RefusalList;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.protocol.cloudevents.InvalidEvent;
import dev.switchyard.routing.PartitionIngress;
import dev.switchyard.server.NodeConfig;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.http.ClusterMark;
import dev.switchyard.transport.GroupCaller;
import dev.switchyard.transport.Rpc;
import dev.switchyard.transport.RpcRegistry;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A node's part in the lists: it sends the logs what their leaders do not list by themselves, and serves those that it leads. */
public final class Refusals implements AutoCloseable {
    /** Past this a verdict goes out, while what it says is still on its way to the list. */
    private static final long MAX_WAIT_MS = 1_000;

    private static final long MAX_WAITING_BYTES =
            Math.min(32L << 20, Runtime.getRuntime().maxMemory() / 32);

    /** A node keeps its invalid events in so many logs, or it would come to call every leader. */
    private static final int MOST_LOGS = 12;

    private final ClusterLink link;
    private final int firstLog;
    private final IntSupplier logs;
    private final Settings settings;
    private final RemoteLists remote;
    private final ListService service;
    private final OldLists oldLists;
    private final RefusalListing listing;
    private final AtomicLong waitingBytes = new AtomicLong();
    private final AtomicLong settlingBytes = new AtomicLong();

    /** Invalid events that were not kept, and that no log has been told of yet. */
    private final AtomicLong skipped = new AtomicLong();

    public Refusals(NodeConfig config, Rpc peers, GroupCaller caller, ClusterLink link, LedLists led) {
        this.link = link;
        firstLog = ThreadLocalRandom.current().nextInt(Settings.MAX_PARTITIONS);
        logs = () -> link.timeline().routing().logs(config.charter().settings());
        settings = config.charter().settings();
        remote = new RemoteLists(caller);
        service = new ListService(led);
        oldLists = new OldLists(config, peers, link::members, remote, logs);
        listing = new RefusalListing(
                remote, link, ClusterMark.of(config.charter().clusterId()), logs, oldLists, skipped::get);
    }

    public void serve(RpcRegistry peerPort) {
        service.serve(peerPort);
        oldLists.handOver(peerPort);
    }

    /** Keeps the events that are judged invalid. A leader cannot, since it may have been given stand-ins for them. */
    public PartitionIngress around(PartitionIngress ingress) {
        return (log, events) -> ingress.submit(log, events)
                .thenCompose(verdicts -> has(verdicts, Verdict.INVALID)
                        ? keep(invalidOf(events, verdicts), 0).thenApply(kept -> verdicts)
                        : CompletableFuture.completedFuture(verdicts));
    }

    /**
     * As {@link #around}. It also takes the events that have now counted off the late list, and gives no verdict until it has: the
     * sender then sends them again, and as duplicates they are taken off too.
     */
    public PartitionIngress aroundBackfill(PartitionIngress ingress) {
        PartitionIngress keeping = around(ingress);
        return (log, events) -> settlingBytes.get() >= MAX_WAITING_BYTES
                ? CompletableFuture.completedFuture(Verdicts.of(Verdicts.Outcome.OVERLOADED))
                : keeping.submit(log, events)
                        .thenCompose(verdicts -> has(verdicts, Verdict.ADJUSTED) || has(verdicts, Verdict.DUPLICATE)
                                ? settle(log, events, verdicts)
                                : CompletableFuture.completedFuture(verdicts));
    }

    /** For events that reach no log. It copies their texts, and completes normally within about a second. */
    public CompletableFuture<Void> keepInvalid(List<InvalidEvent> events, int dropped) {
        if (events.isEmpty() && dropped == 0) {
            return CompletableFuture.completedFuture(null);
        }
        long nowS = link.timeline().timeS();
        return keep(events.stream().map(event -> Refusal.of(nowS, event)).toList(), dropped);
    }

    public RefusalListing listing() {
        return listing;
    }

    public LateLists lateLists() {
        return new LateLists(service);
    }

    RemoteLists remote() {
        return remote;
    }

    /** Any log will do, since a listing merges them by identity. */
    private CompletableFuture<Void> keep(List<Refusal> invalid, long dropped) {
        long untold = dropped + skipped.getAndSet(0);
        int log = (firstLog + ThreadLocalRandom.current().nextInt(MOST_LOGS)) % logs.getAsInt();
        return ifThereIsRoom(
                invalid.stream().mapToLong(Refusal::mostBytes).sum(),
                () -> remote.append(log, RefusalList.INVALID_OR_EARLY, invalid, untold, false),
                () -> skipped.addAndGet(untold + invalid.size()));
    }

    private CompletableFuture<Verdicts> settle(int log, Bytes events, Verdicts verdicts) {
        Bytes own = Bytes.of(events.copy()); // The work may outlast the answer.
        long atS = Math.max(verdicts.loggedAtS(), link.timeline().timeS());
        Function<RefusalKeys, List<Refusal>> settlements = keys ->
                recordsOf(own, verdicts, Verdict::isCounted, (index, event) -> Refusal.settled(atS, keys.of(event)));
        CompletableFuture<Void> begun = CompletableFuture.allOf(
                service.settleListed(log, settlements), settleIn(formerLogs(log, own), settlements));
        settlingBytes.addAndGet(own.length());
        Verdicts inDoubt = Verdicts.of(Verdicts.Outcome.IN_DOUBT);
        return begun.handle((done, failure) -> {
                    settlingBytes.addAndGet(-own.length());
                    return failure == null ? verdicts : inDoubt;
                })
                .copy()
                .completeOnTimeout(inDoubt, RemoteLists.PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
    }

    private BitSet formerLogs(int log, Bytes events) {
        BitSet former = FormerHomes.andPresent(log, events, link.timeline().routing(), settings);
        former.clear(log);
        return former;
    }

    private CompletableFuture<Void> settleIn(BitSet others, Function<RefusalKeys, List<Refusal>> settlements) {
        if (others.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return CompletableFuture.supplyAsync(() -> settlements.apply(new RefusalKeys()))
                .thenCompose(all -> CompletableFuture.allOf(others.stream()
                        .mapToObj(each -> remote.append(each, RefusalList.LATE, all, 0, false))
                        .toArray(CompletableFuture<?>[]::new)));
    }

    private CompletableFuture<Void> ifThereIsRoom(
            long bytes, Supplier<CompletableFuture<Void>> work, Runnable otherwise) {
        if (waitingBytes.get() >= MAX_WAITING_BYTES) {
            otherwise.run();
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> begun = work.get();
        waitingBytes.addAndGet(bytes);
        return begun.<Void>handle((done, failure) -> {
                    waitingBytes.addAndGet(-bytes);
                    if (failure != null) {
                        otherwise.run();
                    }
                    return null;
                })
                .copy()
                .completeOnTimeout(null, MAX_WAIT_MS, TimeUnit.MILLISECONDS);
    }

    private static boolean has(Verdicts verdicts, Verdict wanted) {
        for (byte code : verdicts.codes()) {
            if (code == wanted.code()) {
                return true;
            }
        }
        return false;
    }

    private static List<Refusal> invalidOf(Bytes events, Verdicts verdicts) {
        return recordsOf(PackedRun.rows(events), verdicts, Verdict.INVALID::equals, (index, event) -> {
            String detail = verdicts.details().getOrDefault(index, Verdicts.BAD_FORMAT);
            return Refusal.of(verdicts.loggedAtS(), Verdict.INVALID.code(), detail, event);
        });
    }

    private static List<Refusal> recordsOf(
            Bytes events,
            Verdicts verdicts,
            Predicate<Verdict> wanted,
            BiFunction<Integer, EventReader, Refusal> record) {
        List<Refusal> found = new ArrayList<>();
        EventReader event = new EventReader(events);
        for (int index = 0; event.next(); index++) {
            if (wanted.test(verdicts.get(index))) {
                found.add(record.apply(index, event));
            }
        }
        return found;
    }

    @Override
    public void close() {
        oldLists.close();
        service.close();
    }
}
