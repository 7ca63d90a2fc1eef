package dev.switchyard.server.archive;

import dev.switchyard.core.Messages;
import dev.switchyard.core.restore.Cutter;
import dev.switchyard.core.restore.GroupArchive;
import dev.switchyard.core.restore.GroupCall;
import dev.switchyard.core.restore.Reading;
import dev.switchyard.core.restore.StoredSnapshot;
import dev.switchyard.core.restore.UploadProgress;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Json;
import dev.switchyard.raft.Disk;
import dev.switchyard.raft.Replica;
import dev.switchyard.raft.store.ReplicaFolder;
import dev.switchyard.server.NodeConfig;
import dev.switchyard.transport.GroupCaller;
import dev.switchyard.transport.Rpc;
import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcRegistry;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A {@link Cutter}'s calls, between nodes. Each group is uploaded by its own replicas, so all nodes work at once. */
public final class GroupCalls implements AutoCloseable {
    private static final int READ = 200;
    private static final int SNAPSHOT = 201;
    private static final int PUT_ENTRIES = 202;
    private static final int LEADERS_SNAPSHOT = 209;
    private static final Duration PATIENCE = Duration.ofSeconds(4);

    /** A node that is slow must not hold up the cut. */
    private static final Duration FOLLOWER_PATIENCE = Duration.ofSeconds(1);

    /** Longer than cuts are apart, also over an election or a short outage of the store. */
    private static final Duration TRIMMED_ENTRIES_STAY = Duration.ofMinutes(2);

    private final GroupCaller caller;
    private final Rpc rpc;
    private final Function<String, @Nullable String> addresses;
    private final Supplier<Map<GroupId, Replica>> replicas;
    private final ExecutorService threads =
            Executors.newCachedThreadPool(new DefaultThreadFactory("state-upload", true));
    private final Map<GroupId, GroupUpload> uploads = new ConcurrentHashMap<>();
    private final Function<GroupId, GroupUpload> newUpload;
    private final NodeArchive archive;

    /** @param readings fails with {@code NOT_LEADER} unless this node leads the group */
    public GroupCalls(
            NodeConfig config,
            NodeArchive archive,
            GroupCaller caller,
            Rpc rpc,
            Function<String, @Nullable String> addresses,
            RpcRegistry peerPort,
            Supplier<Map<GroupId, Replica>> replicas,
            Function<GroupId, CompletableFuture<Reading>> readings)
            throws IOException {
        this.caller = caller;
        this.rpc = rpc;
        this.addresses = addresses;
        this.replicas = replicas;
        this.archive = archive;
        Path links = config.data().resolve("uploads");
        Disk.delete(links);
        newUpload = group -> new GroupUpload(
                config.self().name(),
                new ReplicaFolder(config.data().resolve("logs").resolve(group.toString()), group),
                links.resolve(group.toString()),
                threads);
        peerPort.register(READ, body -> readings.apply(groupOf(parse(body))).thenApply(Json::encode));
        peerPort.register(SNAPSHOT, body -> snapshot(parse(body)));
        peerPort.register(LEADERS_SNAPSHOT, body -> {
            GroupCall call = parse(body);
            var unused = leading(groupOf(call));
            return snapshot(call);
        });
        peerPort.register(PUT_ENTRIES, body -> {
            GroupCall call = parse(body);
            return uploadOf(call)
                    .entries(call, archiveOf(call), leading(groupOf(call)))
                    .thenApply(Messages::bytes);
        });
    }

    private CompletableFuture<Bytes> snapshot(GroupCall call) {
        return uploadOf(call).snapshot(call, archiveOf(call)).thenApply(Messages::bytes);
    }

    private Replica leading(GroupId group) {
        Replica replica = replicas.get().get(group);
        if (replica == null || !replica.status().leading()) {
            throw new RpcException(RpcException.Kind.NOT_LEADER, "this node does not lead the group");
        }
        return replica;
    }

    private GroupUpload uploadOf(GroupCall call) {
        return uploads.computeIfAbsent(groupOf(call), newUpload);
    }

    /** The store is opened on the upload's thread, since that can take a moment. */
    private Supplier<GroupArchive> archiveOf(GroupCall call) {
        return () -> archive.state(call.getUrl()).of(groupOf(call), call.getLine());
    }

    private static GroupCall parse(Bytes body) {
        return Messages.parse(GroupCall.parser(), body);
    }

    private static GroupId groupOf(GroupCall call) {
        return new GroupId(call.getGroup());
    }

    public CompletableFuture<Reading> read(GroupId group) {
        return call(READ, GroupCall.newBuilder().setGroup(group.value()).build())
                .thenApply(reply -> Json.decodeExactly(reply, Reading.class));
    }

    CompletableFuture<StoredSnapshot> snapshotOfLeader(GroupCall call) {
        return call(LEADERS_SNAPSHOT, call).thenApply(GroupCalls::snapshotIn);
    }

    CompletableFuture<StoredSnapshot> snapshotOn(String node, GroupCall call) {
        String address = addresses.apply(node);
        return address == null
                ? CompletableFuture.completedFuture(call.getBase())
                : rpc.call(address, SNAPSHOT, FOLLOWER_PATIENCE, Messages.bytes(call))
                        .thenApply(GroupCalls::snapshotIn);
    }

    private static StoredSnapshot snapshotIn(Bytes reply) {
        return Messages.parse(StoredSnapshot.parser(), reply);
    }

    /** It answers within a second or two, and a longer upload goes on. */
    CompletableFuture<UploadProgress> putEntries(GroupCall call) {
        return call(PUT_ENTRIES, call).thenApply(reply -> Messages.parse(UploadProgress.parser(), reply));
    }

    private CompletableFuture<Bytes> call(int method, GroupCall call) {
        return caller.call(groupOf(call), method, PATIENCE, Messages.bytes(call));
    }

    /**
     * A replica drops its log right up to each snapshot. That would take the entries since the last cut, so the next would have to wait for
     * a snapshot, which may be all of sealed history. It would also take those after a snapshot that has just been uploaded.
     */
    void keepEntries(boolean forCuts) {
        replicas.get().forEach((group, replica) -> {
            if (!group.isInbox()) {
                replica.keepTrimmedFor(forCuts ? TRIMMED_ENTRIES_STAY : Duration.ZERO);
            }
        });
    }

    @Override
    public void close() {
        // An interrupt would close a log's file under its other readers.
        threads.shutdown();
    }
}
