package dev.switchyard.raft.host;

import dev.switchyard.protocol.Json;
import dev.switchyard.raft.message.Peers;
import dev.switchyard.raft.message.ReplicaId;
import dev.switchyard.raft.message.Report;
import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcException.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Moves a group, on its leader, by adding or removing one member at a time. Ratis could swap one for another in a single
 * change, but a leader elected during a change skips to its end, which is safe only if the two majorities overlap.
 */
record Mover(Engine engine, List<String> nodes) {
    private static final Duration FORWARDED_TIMEOUT = Duration.ofMinutes(30);
    private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(5);

    /** Blocks until the group has exactly these nodes. */
    void run() {
        HostContext host = engine.replica().host();
        while (true) {
            Report now = engine.report();
            if (engine.replica().leadingTerm() == 0) {
                throw new RpcException(
                        Kind.NOT_LEADER,
                        host.node() + " does not lead " + engine.replica().group());
            }
            if (now.settledIndex() < 0) {
                throw new RpcException(Kind.FAILED, "an earlier change of members is still under way");
            }
            List<String> missing = new ArrayList<>(nodes);
            missing.removeAll(ReplicaId.nodesOf(now.members()));
            Optional<ReplicaId> surplus = now.members().stream()
                    .filter(id -> !nodes.contains(id.node()))
                    .min(Comparator.comparing(this::isAnswering)
                            .thenComparing(engine.replica().id()::equals));
            if (!missing.isEmpty() && now.members().size() <= nodes.size()) {
                add(now, new ReplicaId(missing.get(0), now.settledIndex() + 1));
            } else if (surplus.isEmpty()) {
                return;
            } else if (surplus.get().equals(engine.replica().id())) {
                leaveToSuccessor(now);
                return;
            } else {
                remove(now, surplus.get());
            }
        }
    }

    private void add(Report now, ReplicaId newcomer) {
        var invite = new Peers.Invite(engine.replica().group(), newcomer, now);
        engine.replica()
                .host()
                .peers()
                .call(newcomer.node(), Peers.INVITE, Peers.PATIENT, Json.encode(invite))
                .join();
        if (engine.report().settledIndex() != now.settledIndex()) {
            throw new RpcException(Kind.FAILED, "the leader changed during the move");
        }
        engine.setMembers(Stream.concat(now.members().stream(), Stream.of(newcomer))
                        .toList())
                .join();
    }

    private void remove(Report now, ReplicaId leaver) {
        ReplicaId newcomer = engine.trailing();
        if (newcomer != null && !newcomer.equals(leaver)) {
            awaitJoined(newcomer, now.settledIndex());
        }
        engine.setMembers(
                        now.members().stream().filter(id -> !id.equals(leaver)).toList())
                .join();
    }

    /** The others can commit its entry without it. But a replica that is not among its own members votes for no stranger. */
    private void awaitJoined(ReplicaId newcomer, long index) {
        long deadlineNs = System.nanoTime() + JOIN_TIMEOUT.toNanos();
        while (!newcomer.equals(engine.replica().id())
                && engine.appenders().stream()
                        .noneMatch(appender -> appender.followerId().equals(newcomer)
                                && appender.getFollower().getMatchIndex() >= index)) {
            if (System.nanoTime() - deadlineNs > 0) {
                throw new RpcException(Kind.FAILED, newcomer.node() + " does not know yet that it has joined");
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
        }
    }

    /** A leader that removed itself would leave the group without one for an election timeout. */
    private void leaveToSuccessor(Report now) {
        List<Report> prepared = Succession.preparedFollowers(engine).join();
        ReplicaId successor = now.members().stream()
                .filter(id -> nodes.contains(id.node())
                        && prepared.stream().map(Report::replica).anyMatch(id::equals))
                .findFirst()
                .orElseThrow(() -> new RpcException(Kind.FAILED, "no replica that stays can lead yet"));
        engine.replica().handOverDrained(engine, successor);
        var move = new Peers.Move(engine.replica().group(), nodes);
        engine.replica()
                .host()
                .peers()
                .call(successor.node(), Peers.MOVE, FORWARDED_TIMEOUT, Json.encode(move))
                .join();
    }

    private boolean isAnswering(ReplicaId member) {
        return member.equals(engine.replica().id())
                || engine.appenders().stream()
                        .anyMatch(appender -> appender.followerId().equals(member) && appender.isAnswering());
    }
}
