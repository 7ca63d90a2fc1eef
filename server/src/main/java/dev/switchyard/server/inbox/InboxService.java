package dev.switchyard.server.inbox;

import dev.switchyard.core.control.cluster.InboxNews;
import dev.switchyard.core.control.cluster.Inboxes;
import dev.switchyard.core.inbox.InboxHost;
import dev.switchyard.core.inbox.InboxState;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import dev.switchyard.raft.Replica;
import dev.switchyard.raft.ReplicaHost;
import dev.switchyard.raft.ReplicatedMachine;
import dev.switchyard.server.runtime.DiskSpace;
import dev.switchyard.server.runtime.Loop;
import dev.switchyard.server.runtime.Pools;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The replicas of inboxes on one node. Until a sender asks for stored acks, it has none and sends nothing. */
public final class InboxService implements AutoCloseable {
    /** Twice a tick, so that a lost report holds no log back. */
    private static final long REPORT_EVERY_MS = 500;

    private static final long IDLE_MS = Long.getLong("switchyard.inboxIdleMs", 60_000);

    /** A node has replicas of about three inboxes. */
    private static final int DISK_PART = 16;

    private static final int HEAP_PART = 32;

    /** The index of a new inbox's first snapshot. */
    private static final long FIRST_INDEX = 16;

    final Settings settings;
    final InboxLink link;
    final Loop loop = new Loop("inboxes");
    final ExecutorService files = Pools.start("inbox-files");

    private final String name;
    private final DiskSpace disk;
    private final Supplier<Deliveries.Line> line;
    private final Map<Integer, InboxMachine> machines = new ConcurrentHashMap<>();
    private final AtomicBoolean reporting = new AtomicBoolean();
    private volatile boolean wanted;

    /** Asking for it is a system call, which no request should wait for. */
    private volatile long diskShareBytes;

    /** @param line is first asked once a replica is opened */
    public InboxService(
            String name, Settings settings, InboxLink link, DiskSpace disk, Supplier<Deliveries.Line> line) {
        this.name = name;
        this.settings = settings;
        this.link = link;
        this.disk = disk;
        this.line = line;
    }

    /** See {@link ReplicaHost.Seed#sameBoot}. */
    public static ReplicaHost.Seed seed(boolean sameBoot) {
        return new ReplicaHost.Seed(
                FIRST_INDEX, InboxMachine.snapshotOf(InboxState.firstSnapshot()), file -> false, sameBoot);
    }

    public ReplicatedMachine machine(GroupId group, Replica replica) {
        InboxMachine machine = new InboxMachine(group.inbox(), replica, this);
        machines.put(group.inbox(), machine);
        beginReports();
        return machine;
    }

    /** The inbox that takes this node's events now. If there is none, control is asked for one. */
    @Nullable
    InboxMachine open() {
        for (InboxMachine machine : machines.values()) {
            if (machine.isOpen()) {
                return machine;
            }
        }
        wanted = true;
        beginReports();
        return null;
    }

    public void controlChanged() {
        if (!machines.isEmpty()) {
            loop.execute(() -> machines.values().forEach(InboxMachine::poll));
        }
    }

    private void beginReports() {
        if (!reporting.getAndSet(true)) {
            loop.every(REPORT_EVERY_MS, this::report);
        }
    }

    private void report() {
        diskShareBytes = disk.totalBytes() / DISK_PART;
        machines.forEach((inbox, machine) -> {
            machine.trimIfDue();
            handToOwner(link.inboxes().seats().get(inbox), machine.replica);
        });
        List<InboxNews.Release> releases = machines.values().stream()
                .map(InboxMachine::release)
                .filter(Objects::nonNull)
                .toList();
        if (wanted || !releases.isEmpty()) {
            link.tell(new InboxNews(wanted, releases));
        }
        wanted = false;
    }

    /** Any replica may win an election, but the owner has the senders. */
    private void handToOwner(Inboxes.@Nullable Seat seat, Replica replica) {
        if (seat != null
                && !seat.retired()
                && !seat.owner().equals(name)
                && replica.status().leading()
                && !replica.hasMemberBehind()) {
            files.execute(() -> {
                var unused = replica.handOver(seat.owner());
            });
        }
    }

    Deliveries.Line line() {
        return line.get();
    }

    InboxHost.Limits limits(boolean followersHaveRoom) {
        long diskBytes = followersHaveRoom && disk.isRoomy() ? diskShareBytes : 0;
        return new InboxHost.Limits(diskBytes, Runtime.getRuntime().maxMemory() / HEAP_PART, IDLE_MS);
    }

    void closed(int inbox, InboxMachine machine) {
        machines.remove(inbox, machine);
    }

    @Override
    public void close() {
        loop.close();
        files.shutdown();
    }
}
