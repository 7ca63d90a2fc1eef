package dev.switchyard.server.ingest.refused;

import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.protocol.cloudevents.InvalidEvent;
import dev.switchyard.routing.IngestProtocol;
import dev.switchyard.routing.PartitionIngress;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.transport.Rpc;
import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcRegistry;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Keeps the events that this node refuses, here and on two other nodes. */
public final class Refusals implements AutoCloseable {
    private static final long MAX_LIST_BYTES = 512L << 20;
    private static final long MAX_WRITE_WAIT_MS = 200;
    private static final long MAX_COPY_WAIT_MS = 1_000;
    /** Longer, since a late event gets no verdict without a copy. */
    private static final long MAX_LATE_COPY_WAIT_MS = 2_500;

    private static final long LOOK_MS = 200;

    private final String self;
    private final ClusterLink link;
    private final Map<RefusalList, RefusalKeeper> keepers = new EnumMap<>(RefusalList.class);
    private final RefusalCopier copier;
    private final RecentlyKept recentlyKept = new RecentlyKept();
    private final RefusalRefiller refiller;
    private final RefusalListing listing;
    private final LateListRecord record;
    private @Nullable Future<?> refilling;

    public Refusals(Path data, String self, Rpc peers, ClusterLink link, LateListRecord record) {
        this.record = record;
        this.self = self;
        this.link = link;
        refiller = new RefusalRefiller(self, peers, link, this::keeper, record);
        for (RefusalList list : RefusalList.values()) {
            LongConsumer onWrites = list == RefusalList.LATE ? record::noteWrites : writes -> {};
            keepers.put(
                    list,
                    new RefusalKeeper(data.resolve(list.folder), self, MAX_LIST_BYTES, refiller::startOver, onWrites));
        }
        copier = new RefusalCopier(self, peers, link);
        listing = new RefusalListing(peers, link::members);
    }

    /** A refusal is answered once it is kept, so that whoever hears of it can list it, even if this node is lost. */
    public PartitionIngress around(PartitionIngress ingress) {
        return (partition, events) -> ingress.submit(partition, events).thenCompose(verdicts -> keep(events, verdicts));
    }

    /** As {@link #around}. As far as there is room, it also takes the events that were backfilled off the late list. */
    public PartitionIngress aroundBackfill(PartitionIngress ingress) {
        PartitionIngress keeping = around(ingress);
        return (partition, events) ->
                keeping.submit(partition, events).thenCompose(verdicts -> settle(events, verdicts));
    }

    private CompletableFuture<Verdicts> settle(Bytes events, Verdicts verdicts) {
        RefusalKeeper keeper = keeper(RefusalList.LATE);
        RefusalBatch.Builder settled = new RefusalBatch.Builder(RefusalList.LATE, keeper.spareRoom());
        EventReader event = new EventReader(events);
        for (int index = 0; index < verdicts.codes().length && event.next(); index++) {
            if (verdicts.get(index) == Verdict.ADJUSTED) {
                settled.add(Refusal.settled(
                        self, verdicts.loggedAtS(), new Bytes(event.array(), event.offset(), event.length())));
            }
        }
        return settled.taken == 0
                ? CompletableFuture.completedFuture(verdicts)
                : keep(settled.build(), 0).thenApply(kept -> verdicts);
    }

    /** Takes these events off the late list of every node that answers. */
    CompletableFuture<Void> settleEverywhere(List<Refusal> settled) {
        RefusalBatch.Builder batch = new RefusalBatch.Builder(RefusalList.LATE, Long.MAX_VALUE);
        settled.forEach(batch::add);
        return settled.isEmpty() ? CompletableFuture.completedFuture(null) : copier.copyToAll(batch.build());
    }

    /** For events that reach no partition. It copies their texts, and completes normally within about a second. */
    public CompletableFuture<Void> keepInvalid(List<InvalidEvent> events, int dropped) {
        keeper(RefusalList.INVALID_OR_EARLY).skip(dropped);
        long nowS = link.timeline().timeS();
        RefusalBatch.Builder batch = begin(RefusalList.INVALID_OR_EARLY);
        events.forEach(event -> batch.add(Refusal.of(self, nowS, event)));
        return keep(batch).thenApply(copied -> null);
    }

    /** @param loop for keeping the lists on three nodes */
    public void serve(RpcRegistry peerPort, ScheduledExecutorService loop) {
        copier.assumeMissed();
        refilling = loop.scheduleWithFixedDelay(refiller::look, LOOK_MS, LOOK_MS, TimeUnit.MILLISECONDS);
        loop.scheduleWithFixedDelay(copier::tellOfMissed, LOOK_MS, LOOK_MS, TimeUnit.MILLISECONDS);
        peerPort.register(IngestProtocol.FETCH_REFUSALS, request -> {
            refiller.fetchAgain(RefusalWire.open(request).getString());
            return CompletableFuture.completedFuture(Bytes.EMPTY);
        });
        peerPort.register(IngestProtocol.COPY_REFUSALS, request -> takeCopy(RefusalBatch.decode(request)));
        peerPort.register(IngestProtocol.LIST_REFUSALS, request -> {
            RefusalQuery query = RefusalQuery.decode(request);
            return keeper(query.list())
                    .read(query)
                    .thenApply(
                            page -> page.awaiting(awaitedKeepers(query.list())).encode());
        });
    }

    /** The members that may have refusals which belong on this node, and which it has yet to fetch. */
    public List<String> awaited() {
        return refiller.awaited();
    }

    private List<String> awaitedKeepers(RefusalList list) {
        Set<String> awaited = new HashSet<>(awaited());
        if (list == RefusalList.LATE) {
            awaited.removeAll(record.copiedEarlier());
        }
        return link.keepers().stream()
                .map(Member::name)
                .filter(awaited::contains)
                .toList();
    }

    public RefusalListing listing() {
        return listing;
    }

    @Override
    public void close() {
        if (refilling != null) {
            refilling.cancel(false);
        }
        keepers.values().forEach(RefusalKeeper::close);
    }

    private CompletableFuture<Verdicts> keep(Bytes events, Verdicts verdicts) {
        if (!hasRefusal(verdicts.codes())) {
            return CompletableFuture.completedFuture(verdicts);
        }
        Map<RefusalList, RefusalBatch.Builder> batches = new EnumMap<>(RefusalList.class);
        RecentlyKept.Key late = new RecentlyKept.Key();
        EventReader event = new EventReader(events);
        for (int index = 0; event.next(); index++) {
            Verdict verdict = verdicts.get(index);
            RefusalList list = RefusalList.of(verdict);
            if (list != null) {
                String detail =
                        verdicts.details().getOrDefault(index, verdict == Verdict.INVALID ? Verdicts.BAD_FORMAT : "");
                Bytes record = new Bytes(event.array(), event.offset(), event.length());
                batches.computeIfAbsent(list, this::begin)
                        .add(new Refusal(self, verdicts.loggedAtS(), verdicts.codes()[index], detail, false, record));
                if (list == RefusalList.LATE) {
                    late.add(verdicts.codes()[index], record);
                }
            }
        }
        CompletableFuture<Verdicts> kept = CompletableFuture.completedFuture(verdicts);
        for (Map.Entry<RefusalList, RefusalBatch.Builder> batch : batches.entrySet()) {
            kept = batch.getKey() == RefusalList.LATE
                    ? kept.thenCombine(
                            keepLate(batch.getValue(), late.build()),
                            (soFar, copied) -> copied ? soFar : withoutLate(soFar))
                    : kept.thenCombine(keep(batch.getValue()), (soFar, copied) -> soFar);
        }
        return kept;
    }

    private CompletableFuture<Boolean> keepLate(RefusalBatch.Builder gathered, ByteBuffer key) {
        if (recentlyKept.has(key)) {
            return CompletableFuture.completedFuture(true);
        }
        return keep(gathered).thenApply(copied -> {
            if (copied) {
                recentlyKept.add(key);
            }
            return copied;
        });
    }

    /** A sender drops a refused event, so this node would have the only record of usage that can still be billed. */
    private static Verdicts withoutLate(Verdicts verdicts) {
        byte[] codes = verdicts.codes().clone();
        for (int index = 0; index < codes.length; index++) {
            codes[index] = verdicts.get(index) == Verdict.TOO_LATE ? Verdict.UNKNOWN.code() : codes[index];
        }
        return new Verdicts(verdicts.outcome(), verdicts.loggedAtS(), codes, verdicts.details());
    }

    private static boolean hasRefusal(byte[] codes) {
        for (byte code : codes) {
            if (code != Verdict.ACCEPTED.code() && RefusalList.of(Verdict.of(code)) != null) {
                return true;
            }
        }
        return false;
    }

    private RefusalBatch.Builder begin(RefusalList list) {
        long room = keeper(list).room();
        if (list != RefusalList.LATE) {
            return new RefusalBatch.Builder(list, room);
        }
        // All or none, since they share a verdict. Without a copy that is `unknown`, so writing them here would only
        // add to the flood.
        return new RefusalBatch.Builder(list, room > 0 && copier.hasRoom() ? Long.MAX_VALUE : 0);
    }

    /** A late event that is not kept gets no verdict, so its sender still has it, and it is not counted as dropped. */
    private CompletableFuture<Boolean> keep(RefusalBatch.Builder gathered) {
        RefusalBatch batch = gathered.build();
        boolean late = batch.list() == RefusalList.LATE;
        keeper(batch.list()).skip(late ? 0 : gathered.skipped);
        return gathered.taken == 0 ? CompletableFuture.completedFuture(false) : keep(batch, late ? 0 : gathered.taken);
    }

    /** For late events, it completes with false unless two nodes have the batch on disk. This one need not be one. */
    private CompletableFuture<Boolean> keep(RefusalBatch batch, int own) {
        CompletableFuture<Boolean> written =
                keeper(batch.list()).add(batch, own).handle((done, counted) -> counted == null);
        RefusalCopier.Copies copies = copier.copy(batch);
        if (batch.list() != RefusalList.LATE) {
            return written.completeOnTimeout(false, MAX_WRITE_WAIT_MS, TimeUnit.MILLISECONDS)
                    .thenCombine(
                            copies.first().completeOnTimeout(false, MAX_COPY_WAIT_MS, TimeUnit.MILLISECONDS),
                            (here, copied) -> copied);
        }
        CompletableFuture<Boolean> kept = new CompletableFuture<>();
        copies.both().thenAccept(both -> {
            if (both) {
                kept.complete(true);
            }
        });
        written.thenCompose(here -> here ? copies.first() : copies.both()).thenAccept(kept::complete);
        return kept.completeOnTimeout(false, MAX_LATE_COPY_WAIT_MS, TimeUnit.MILLISECONDS);
    }

    private CompletableFuture<Bytes> takeCopy(RefusalBatch batch) {
        RefusalKeeper keeper = keeper(batch.list());
        if (keeper.room() <= 0) {
            throw new RpcException(RpcException.Kind.FAILED, "too many refusals are waiting for the disk");
        }
        return keeper.add(batch, 0).thenApply(written -> Bytes.EMPTY);
    }

    private RefusalKeeper keeper(RefusalList list) {
        return Objects.requireNonNull(keepers.get(list));
    }
}
