package dev.switchyard.server.control;

import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.control.cluster.Roster;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.raft.Disk;
import dev.switchyard.raft.gate.FoundingRule;
import dev.switchyard.raft.gate.FoundingRule.Standing;
import dev.switchyard.raft.gate.FoundingRule.Word;
import dev.switchyard.server.NodeConfig;
import dev.switchyard.transport.Loops;
import dev.switchyard.transport.Rpc;
import dev.switchyard.transport.RpcException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's part in the {@link FoundingRule}: it asks the other founders, and answers them. */
final class Founder {
    private static final Logger LOG = LoggerFactory.getLogger(Founder.class);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(100);
    static final long KNOCK_EVERY_MS = 250;
    /** An empty founder is not ready to found before it has had time to hear a knock. */
    private static final long LISTEN_MS = 4 * KNOCK_EVERY_MS;

    /** On the disk of a founder that was started empty. */
    private record Stored(long disk, Set<Long> foundedOn) {}

    record Answer(String node, Word word) {}

    private final NodeConfig config;
    private final Rpc rpc;
    private final ViewCopy copy;
    private final CharterCheck charter;
    private final Path file;
    private final Path order;

    /** Null until the node has looked at its disk, since a member must never be taken for new. */
    private volatile @Nullable Supplier<Word> word;

    Founder(NodeConfig config, Rpc rpc, ViewCopy copy, CharterCheck charter, Path file) {
        this.charter = charter;
        this.config = config;
        this.rpc = rpc;
        this.copy = copy;
        this.file = file;
        order = NodeConfig.foundingOrderIn(config.data());
    }

    /**
     * Whether to make the founding replicas now. For an empty founder that was told to found, it blocks until that is known.
     *
     * @param peek updates the copy of the view from other nodes, which may be all that is left of the cluster
     */
    boolean decide(boolean holdsReplicas, Supplier<CompletableFuture<Void>> peek) throws IOException {
        Stored stored = Disk.readRecord(file, Stored.class);
        // A view alone shows no membership of one that began to ask, since it peeks meanwhile.
        boolean empty =
                !holdsReplicas && !hasRun() && (stored != null || !copy.known().isDone());
        boolean asks = empty && config.found() && names().contains(config.self().name());
        Set<Long> foundedOn = asks ? ask(stored, peek) : stored == null ? Set.of() : stored.foundedOn;
        if (Files.deleteIfExists(order)) {
            Disk.sync(config.data());
        }
        word = () -> new Word(
                asks || !empty || copy.known().isDone() ? Standing.MEMBER : Standing.WAITING_TO_JOIN, 0, foundedOn);
        return empty && !foundedOn.isEmpty();
    }

    /** Returns the disks that found the cluster, or none if this one is to join. */
    private Set<Long> ask(@Nullable Stored earlier, Supplier<CompletableFuture<Void>> peek) throws IOException {
        Stored stored = earlier != null ? earlier : new Stored(new SecureRandom().nextLong(), Set.of());
        Disk.writeRecord(file, stored);
        long readyAtMs = Loops.nowMs() + LISTEN_MS;
        FoundingRule rule = new FoundingRule(names(), stored.disk);
        List<String> awaited = names();
        while (!Thread.currentThread().isInterrupted()) {
            boolean listening = Loops.nowMs() < readyAtMs;
            boolean ordered = Disk.exists(order);
            peek.get().join();
            Standing unfounded = listening || hasRun() ? Standing.WAITING_TO_JOIN : Standing.NEW;
            Word own =
                    new Word(stored.foundedOn.isEmpty() ? unfounded : Standing.MEMBER, stored.disk, stored.foundedOn);
            word = () -> own;
            FoundingRule.Verdict verdict = hasRun() ? new FoundingRule.Join() : rule.weigh(round(own), ordered);
            if (verdict instanceof FoundingRule.Found found) {
                Disk.writeRecord(file, new Stored(stored.disk, found.on()));
                LOG.info("Founding the cluster, since no founder has been in it");
                return found.on();
            }
            if (!(verdict instanceof FoundingRule.Wait wait)) {
                LOG.info("The cluster is already founded, so this node joins it and catches up");
                return Set.of();
            }
            if (!listening && !wait.forFounders().equals(awaited)) {
                awaited = wait.forFounders();
                LOG.info(
                        "Waiting for {}. For a new cluster, start every founder with --found, at the charter's address, and on one of them run `touch {}`."
                                + " If the cluster exists, do not: name one of its nodes with --join",
                        awaited.isEmpty() ? "the order to found" : String.join(", ", awaited),
                        order);
            }
            LockSupport.parkNanos(BETWEEN_ROUNDS.toNanos());
        }
        throw new IOException("interrupted while it waited for " + awaited);
    }

    private Map<String, Word> round(Word own) {
        Map<String, Word> words = new ConcurrentHashMap<>(Map.of(config.self().name(), own));
        CompletableFuture.allOf(config.charter().founders().stream()
                        .filter(founder -> !founder.name().equals(config.self().name()))
                        .map(founder -> rpc.call(
                                        founder.peerAddress(), Methods.FOUNDER, CALL_TIMEOUT, charter.pack(Map.of()))
                                .thenApply(reply -> Methods.unpack(reply, Answer.class))
                                .thenAccept(answer -> {
                                    if (answer.node.equals(founder.name())) {
                                        words.put(answer.node, answer.word);
                                    }
                                })
                                .exceptionally(silent -> null))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
        return Map.copyOf(words);
    }

    /**
     * Once control has moved off the founders, they may all be given new disks, and none of them would know where to ask.
     * So its replicas keep calling on one. That is enough, since a founding needs all.
     */
    void knock() {
        Roster roster = copy.get().roster();
        String self = config.self().name();
        if (!roster.places(GroupId.CONTROL, self) || names().contains(self)) {
            return;
        }
        config.charter().founders().stream()
                .filter(founder -> {
                    Roster.Seat seat = roster.seats().get(founder.name());
                    return seat != null && seat.member().peerAddress().equals(founder.peerAddress());
                })
                .findFirst()
                .ifPresent(founder -> rpc.call(
                        founder.peerAddress(),
                        Methods.KNOCK,
                        CALL_TIMEOUT,
                        Methods.pack(config.self().peerAddress())));
    }

    CompletableFuture<Bytes> serve(Bytes request) {
        Supplier<Word> own = word;
        if (own == null) {
            throw new RpcException(RpcException.Kind.UNREACHABLE, "this node is still starting");
        }
        return CompletableFuture.completedFuture(
                Methods.pack(new Answer(config.self().name(), own.get())));
    }

    /** Whether control has heard from this node, on whichever disk, or has removed it. */
    private boolean hasRun() {
        Roster.Seat seat = copy.get().roster().seats().get(config.self().name());
        return copy.known().isDone() && (seat == null || seat.started());
    }

    private List<String> names() {
        return config.charter().founders().stream().map(Member::name).toList();
    }
}
