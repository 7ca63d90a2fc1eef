package dev.switchyard.raft;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Json;
import dev.switchyard.transport.Rpc;
import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcException.Kind;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The methods between replica hosts, called by node name. */
record Peers(Rpc rpc, Function<String, @Nullable String> addresses) {
    static final int APPEND = 1;
    static final int VOTE = 2;
    static final int STAND = 3;
    static final int REPORT = 4;
    static final int INVITE = 5;
    static final int OFFER_SNAPSHOT = 6;
    static final int READ_SNAPSHOT = 7;
    static final int MOVE = 8;
    static final int READ_ENTRIES = 9;
    static final int HOLD = 10;
    static final int TERM = 11;

    static final Duration PROMPT = Duration.ofSeconds(2);
    static final Duration PATIENT = Duration.ofSeconds(30);

    /** @param incarnation the asker's, if the other should note it */
    record Question(
            GroupId group,
            @Nullable ReplicaId asker,
            @Nullable Long incarnation) {
        Question(GroupId group) {
            this(group, null, null);
        }
    }

    record Reports(List<Report> reports) {}

    /** @param inviter the leader's report, which also ends any earlier replica of the group on that node */
    record Invite(GroupId group, ReplicaId id, Report inviter) {}

    record SnapshotOffer(GroupId group, ReplicaId to, String from, Manifest manifest) {}

    record SnapshotRead(GroupId group, long index, String file, long offset) {}

    record EntriesRead(GroupId group, long from, long to) {}

    record Move(GroupId group, List<String> nodes) {}

    CompletableFuture<Bytes> call(String node, int method, Duration timeout, Bytes... body) {
        String address = addresses.apply(node);
        return address == null
                ? CompletableFuture.failedFuture(new RpcException(Kind.UNREACHABLE, node + " has no known address"))
                : rpc.call(address, method, timeout, body);
    }

    /** What these nodes hold of a group. Those that do not answer add nothing. */
    CompletableFuture<List<Report>> reports(GroupId group, Collection<String> nodes) {
        return reports(new Question(group), nodes);
    }

    CompletableFuture<List<Report>> reports(Question question, Collection<String> nodes) {
        CompletableFuture<List<Report>> all = CompletableFuture.completedFuture(List.of());
        for (String node : nodes) {
            CompletableFuture<List<Report>> one = call(node, REPORT, PROMPT, Json.encode(question))
                    .thenApply(reply -> Json.decode(reply, Reports.class).reports())
                    .exceptionally(silent -> List.of());
            all = all.thenCombine(
                    one,
                    (some, more) -> Stream.concat(some.stream(), more.stream()).toList());
        }
        return all;
    }
}
