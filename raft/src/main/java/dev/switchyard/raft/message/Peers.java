package dev.switchyard.raft.message;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Json;
import dev.switchyard.transport.Rpc;
import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcException.Kind;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The methods between replica hosts, called by node name. */
public record Peers(Rpc rpc, Function<String, @Nullable String> addresses) {
    public static final int REPORT = 4;
    public static final int INVITE = 5;
    public static final int OFFER_SNAPSHOT = 6;
    public static final int READ_SNAPSHOT = 7;
    public static final int MOVE = 8;
    public static final int READ_ENTRIES = 9;
    public static final int HOLD = 10;
    public static final int PING = 12;
    public static final int SOUND_SNAPSHOT = 13;
    public static final int ANY_SNAPSHOT = 14;
    public static final int REMAINS = 15;

    // These carry incarnations. Their earlier forms had 1, 2, 3 and 11, which stay unused.
    public static final int APPEND = 16;
    public static final int VOTE = 17;
    public static final int STAND = 18;
    public static final int TERM = 19;

    public static final Duration PROMPT = Duration.ofSeconds(2);
    public static final Duration PATIENT = Duration.ofSeconds(30);

    /**
     * @param incarnation the asker's, if the other should note it
     * @param address where the asker listens
     * @param known the incarnations that the asker knows of its peers
     * @param callsTheRoll whether the other should find out which members answer it
     */
    public record Question(
            GroupId group,
            @Nullable ReplicaId asker,
            @Nullable Long incarnation,
            @Nullable String address,
            Map<String, Long> known,
            boolean callsTheRoll) {
        public Question(GroupId group) {
            this(group, null, null, null, Map.of(), false);
        }
    }

    /** @param withdrawal in place of the report of a replica whose log is closed; see {@code Promises.withdrawal} */
    public record Reports(List<Report> reports, @Nullable Report withdrawal) {}

    /** @param inviter the leader's report, which also ends any earlier replica of the group on that node */
    public record Invite(GroupId group, ReplicaId id, Report inviter) {}

    /** @param damaged whether its sender makes do with it, having found no sound one */
    public record SnapshotOffer(GroupId group, ReplicaId to, String from, Manifest manifest, boolean damaged) {
        public SnapshotOffer(GroupId group, ReplicaId to, String from, Manifest manifest) {
            this(group, to, from, manifest, false);
        }
    }

    /** @param manifest null if the log needs no snapshot */
    public record SoundSnapshot(@Nullable Manifest manifest) {}

    public record SnapshotRead(GroupId group, long index, String file, long offset) {}

    public record EntriesRead(GroupId group, long from, long to) {}

    /** @param term whose entries are wanted; null for a list of what is left from that index on */
    public record RemainsRead(GroupId group, @Nullable Long term, long from, long to) {}

    public record Remains(List<Stretch> stretches) {}

    public record Move(GroupId group, List<String> nodes) {}

    public CompletableFuture<Bytes> call(String node, int method, Duration timeout, Bytes... body) {
        String address = addresses.apply(node);
        return address == null
                ? CompletableFuture.failedFuture(new RpcException(Kind.UNREACHABLE, node + " has no known address"))
                : method == TERM
                        ? rpc.callOnThisLoop(address, method, timeout, body)
                        : rpc.call(address, method, timeout, body);
    }

    /** Fails if that node knows its snapshot to be damaged. */
    public CompletableFuture<SoundSnapshot> soundSnapshot(String node, GroupId group) {
        return snapshot(node, SOUND_SNAPSHOT, group);
    }

    /** Also one that is damaged. */
    public CompletableFuture<SoundSnapshot> anySnapshot(String node, GroupId group) {
        return snapshot(node, ANY_SNAPSHOT, group);
    }

    private CompletableFuture<SoundSnapshot> snapshot(String node, int method, GroupId group) {
        return call(node, method, PROMPT, Json.encode(new Question(group)))
                .thenApply(reply -> Json.decode(reply, SoundSnapshot.class));
    }

    public CompletableFuture<Reports> ask(Question question, String node) {
        return call(node, REPORT, PROMPT, Json.encode(question)).thenApply(reply -> Json.decode(reply, Reports.class));
    }

    /** What these nodes hold of a group. Those that do not answer add nothing. */
    public CompletableFuture<List<Report>> reports(GroupId group, Collection<String> nodes) {
        return reports(new Question(group), nodes);
    }

    public CompletableFuture<List<Report>> reports(Question question, Collection<String> nodes) {
        CompletableFuture<List<Report>> all = CompletableFuture.completedFuture(List.of());
        for (String node : nodes) {
            CompletableFuture<List<Report>> one =
                    ask(question, node).thenApply(Reports::reports).exceptionally(silent -> List.of());
            all = all.thenCombine(
                    one,
                    (some, more) -> Stream.concat(some.stream(), more.stream()).toList());
        }
        return all;
    }
}
