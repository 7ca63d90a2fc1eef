package dev.switchyard.server.control;

import dev.switchyard.core.control.balance.ReplicaInstruction;
import dev.switchyard.core.control.clock.ClockNews;
import dev.switchyard.core.control.cluster.NodeReports;
import dev.switchyard.core.control.cluster.Roster;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.raft.Replica;
import dev.switchyard.server.NodeConfig;
import dev.switchyard.transport.Failures;
import dev.switchyard.transport.Loops;
import dev.switchyard.transport.Rpc;
import dev.switchyard.transport.RpcException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one call open to control's leader: it carries the node's heartbeat there, and the next tick back. */
final class Poller implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Poller.class);
    /** A tick this late may mean a frozen leader, so every replica of control is asked. */
    private static final long LATE_MS = 1200;

    private static final long PULSE_MS = 100;
    private static final long PEEK_EVERY_MS = 500;

    /** Long enough for a new leader of control to find the same. */
    private static final long STALLS_FOR_MS = 6_000;

    private static final int PEEKS = 6;
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration PEEK_TIMEOUT = Duration.ofSeconds(2);

    private final NodeConfig config;
    private final Rpc rpc;
    private final ViewCopy copy;
    private final LocalReplicas steward;
    private final NodeClock clock;
    private final MovedNodes moved;
    private final CharterCheck charter;
    private final Tenure tenure;
    private final ScheduledExecutorService loop = Loops.start("control-poller");
    private final Set<String> polling = new HashSet<>();
    private volatile @Nullable String knocker;
    private @Nullable String leader;
    private volatile @Nullable String objection;
    private volatile long heardMs = -NodeReports.DOWN_AFTER_MS;

    private volatile Set<String> fullNodes = Set.of();
    private volatile boolean disksAreAmple = true;
    private volatile long stallsUntilMs;
    private @Nullable ScheduledFuture<?> nextPulse;
    private long searchAtMs;
    private long peekAtMs;

    Poller(
            NodeConfig config,
            Rpc rpc,
            ViewCopy copy,
            LocalReplicas steward,
            NodeClock clock,
            MovedNodes moved,
            CharterCheck charter)
            throws IOException {
        tenure = new Tenure(ControlFolder.tenureIn(config.data()), config.self().name(), copy.disk());
        this.charter = charter;
        this.moved = moved;
        this.config = config;
        this.rpc = rpc;
        this.copy = copy;
        this.steward = steward;
        this.clock = clock;
    }

    void start() {
        loop.execute(() -> pulseIn(0));
        loop.scheduleWithFixedDelay(moved::announce, 0, MovedNodes.ANNOUNCE_EVERY_MS, TimeUnit.MILLISECONDS);
    }

    /** For how long no tick has come from a leader. */
    long quietMs() {
        return Loops.nowMs() - heardMs;
    }

    /** Why the node was last turned away; null once a tick has come since. */
    @Nullable
    String objection() {
        return objection;
    }

    /** The nodes without memory for more identities, as the leader last said. */
    Set<String> fullNodes() {
        return fullNodes;
    }

    boolean disksAreAmple() {
        return disksAreAmple;
    }

    boolean stalls() {
        return Loops.nowMs() < stallsUntilMs;
    }

    /** Asks a few other nodes for their copies, and completes when each has answered or failed. */
    CompletableFuture<Void> peek() {
        List<String> peers = new ArrayList<>(
                copy.get().roster().members().stream().map(moved::addressOf).toList());
        Collections.shuffle(peers);

        Stream<String> leads = Stream.concat(config.seeds().stream(), Stream.ofNullable(knocker));
        return CompletableFuture.allOf(Stream.concat(leads, peers.stream().limit(PEEKS))
                .filter(peer -> !peer.equals(config.self().peerAddress()))
                .distinct()
                .map(peer -> peekAt(peer).exceptionally(unanswered -> {
                    if (Failures.of(unanswered).kind() == RpcException.Kind.DENIED) {
                        noteObjection(peer, Failures.of(unanswered));
                    }
                    return null;
                }))
                .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<Void> peekAt(String peer) {
        return rpc.call(
                        peer,
                        Methods.PEEK,
                        PEEK_TIMEOUT,
                        charter.pack(copy.get().position()))
                .thenAcceptAsync(reply -> copy.update(Methods.open(reply)), loop);
    }

    /** Takes a {@link Founder#knock}. */
    CompletableFuture<Bytes> hearKnock(Bytes request) {
        knocker = Methods.unpack(request, String.class);
        return CompletableFuture.completedFuture(Bytes.EMPTY);
    }

    @Override
    public void close() {
        loop.shutdownNow();
    }

    private void pulseIn(long delayMs) {
        if (nextPulse != null) {
            nextPulse.cancel(false);
        }
        nextPulse = loop.schedule(this::pulse, delayMs, TimeUnit.MILLISECONDS);
    }

    private void pulse() {
        // While ticks come, there is nothing to do before the next one is late.
        pulseIn(leader == null ? PULSE_MS : Math.max(PULSE_MS, LATE_MS - quietMs()));
        long nowMs = Loops.nowMs();
        Roster roster = copy.get().roster();
        if ((leader == null || quietMs() >= LATE_MS) && nowMs >= searchAtMs) {
            // The more nodes search at once, the less often each one does.
            searchAtMs =
                    nowMs + ThreadLocalRandom.current().nextInt(roster.seats().size());
            roster.members(mayLead(roster)).forEach(member -> poll(moved.addressOf(member)));
        }
        if (quietMs() >= LATE_MS && nowMs >= peekAtMs) {
            peekAtMs = nowMs + PEEK_EVERY_MS;
            peek();
        }
    }

    /**
     * A move that was given up may have gone through, so control's leader may be on a node where the roster has no replica. Only
     * heartbeats can put the roster right, so those who know better must send it theirs.
     */
    private List<String> mayLead(Roster roster) {
        Replica own = steward.replicas().get(GroupId.CONTROL);
        return Stream.concat(
                        roster.placesOf(GroupId.CONTROL).stream(),
                        own == null ? Stream.empty() : own.status().nodes().stream())
                .distinct()
                .toList();
    }

    /** A heartbeat would make a removed node join again, so one that has been away first asks for the members. */
    private void poll(String address) {
        if (!polling.add(address)) {
            return;
        }
        if (leader == null && tenure.hasBegun() && quietMs() >= NodeReports.DOWN_AFTER_MS) {
            peekAt(address)
                    .whenCompleteAsync(
                            (known, failure) -> {
                                // A leader that has lost its own copy gets a new one only by a heartbeat.
                                if (failure == null || Failures.of(failure).kind() == RpcException.Kind.FAILED) {
                                    sendHeartbeat(address);
                                } else {
                                    polling.remove(address);
                                    failed(address, Failures.of(failure));
                                }
                            },
                            loop);
        } else {
            sendHeartbeat(address);
        }
    }

    private void sendHeartbeat(String address) {
        if (tenure.hasEnded(copy.get().roster())) {
            polling.remove(address);
            failed(
                    address,
                    new RpcException(
                            RpcException.Kind.DENIED,
                            config.self().name()
                                    + " was removed; to add it again, start it with an empty data folder"));
            return;
        }
        Bytes body = charter.pack(new Methods.Poll(copy.get().position(), steward.heartbeat()));
        rpc.call(address, Methods.POLL, POLL_TIMEOUT, body)
                .whenComplete((reply, failure) -> loop.execute(() -> {
                    polling.remove(address);
                    if (failure == null) {
                        answered(address, Methods.open(reply));
                    } else {
                        failed(address, Failures.of(failure));
                    }
                }));
    }

    private void answered(String address, Decoder in) {
        long beforeS = copy.get().timeline().timeS();
        copy.update(in);
        // A deposed leader may still answer, but it has no new ticks.
        boolean ticked = copy.get().timeline().timeS() > beforeS;
        if (ticked) {
            heardMs = Loops.nowMs();
            objection = null;
            tenure.hear(copy.get().roster());
        }
        if (ticked || leader == null) {
            leader = address;
        }
        ClockNews news = in.getJson(ClockNews.class);
        if (address.equals(leader)) {
            clock.hear(news);
            poll(address);
            steward.run(List.of(in.getJson(ReplicaInstruction[].class)));
            fullNodes = Set.of(in.getJson(String[].class));
            disksAreAmple = in.hasMore() && in.getBoolean(); // Release 0.5 neither sends nor reads it.
            if (in.hasMore() && in.getBoolean()) {
                stallsUntilMs = Loops.nowMs() + STALLS_FOR_MS;
            }
        }
    }

    private void failed(String address, RpcException failure) {
        if (address.equals(leader)) {
            leader = null;
            pulseIn(PULSE_MS / 2);
        }
        // A leader that cannot read the heartbeat fails, and nothing else would say so.
        if (failure.kind() == RpcException.Kind.DENIED || failure.kind() == RpcException.Kind.FAILED) {
            noteObjection(address, failure);
        }
    }

    private void noteObjection(String address, RpcException failure) {
        if (!Objects.equals(objection, failure.getMessage())) {
            objection = failure.getMessage();
            LOG.warn("{} does not let this node join: {}", address, objection);
        }
    }
}
