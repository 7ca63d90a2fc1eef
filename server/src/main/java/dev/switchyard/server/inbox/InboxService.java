package dev.switchyard.server.inbox;

import dev.switchyard.core.control.cluster.InboxNews;
import dev.switchyard.core.control.cluster.Inboxes;
import dev.switchyard.core.inbox.InboxHost;
import dev.switchyard.core.inbox.InboxState;
import dev.switchyard.core.inbox.Receipt;
import dev.switchyard.core.timeline.Floors;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import dev.switchyard.raft.Disk;
import dev.switchyard.raft.Replica;
import dev.switchyard.raft.ReplicaHost;
import dev.switchyard.raft.ReplicatedMachine;
import dev.switchyard.server.metrics.NodeMetrics;
import dev.switchyard.server.partition.EntryBudget;
import dev.switchyard.server.runtime.CpuMeter;
import dev.switchyard.server.runtime.DiskSpace;
import dev.switchyard.server.runtime.Loop;
import dev.switchyard.server.runtime.Pools;
import dev.switchyard.transport.RpcRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The replicas of inboxes on one node. Until a sender asks for stored acks, it has none and sends nothing. */
public final class InboxService implements AutoCloseable {
    /** Twice a tick, so that a lost report holds no log back. */
    private static final long REPORT_EVERY_MS = 500;

    private static final long IDLE_MS = Long.getLong("switchyard.inboxIdleMs", 60_000);

    private static final int DISK_PART = 16;

    /** A node has replicas of about four inboxes, which together then take half of what was spare. */
    private static final int SPARE_PART = 4;

    private static final int HEAP_PART = 32;

    /** The index of a new inbox's first snapshot. */
    private static final long FIRST_INDEX = 16;

    final Settings settings;
    final InboxLink link;
    final Loop loop = new Loop("inboxes");
    final ExecutorService files = Pools.start("inbox-files");

    final Neighbours neighbours;
    final InboxChoice choice;

    private final CpuMeter cores = new CpuMeter();
    final InboxBeat beat =
            new InboxBeat(EntryBudget.OF_THIS_NODE, () -> cores.get().urgent());

    private final String name;
    private final Path folder;
    private final AtomicLong folders = new AtomicLong();
    private final DiskSpace disk;
    private final Supplier<Deliveries.Line> line;
    private final Map<Integer, InboxMachine> machines = new ConcurrentHashMap<>();
    private final AtomicBoolean reporting = new AtomicBoolean();
    private volatile boolean wanted;

    /** Asking for it is a system call, which no request should wait for. */
    private volatile long diskShareBytes;

    private volatile long keptBytes;
    private volatile long undeliveredS;

    /**
     * @param folder for files that are of no use after a restart
     * @param line is first asked once a replica is opened
     */
    public InboxService(
            Neighbours neighbours,
            Path folder,
            Settings settings,
            InboxLink link,
            DiskSpace disk,
            Supplier<Deliveries.Line> line)
            throws IOException {
        Disk.delete(folder);
        this.folder = folder;
        this.neighbours = neighbours;
        name = neighbours.self();
        choice = new InboxChoice(neighbours::addresses, new Random());
        this.settings = settings;
        this.link = link;
        this.disk = disk;
        this.line = line;
    }

    /** See {@link ReplicaHost.Seed#sameBoot}. */
    public static ReplicaHost.Seed seed(boolean sameBoot) {
        return new ReplicaHost.Seed(
                FIRST_INDEX,
                folder -> KeptEntries.writeState(InboxState.firstSnapshot(), folder),
                file -> false,
                sameBoot);
    }

    /** Starts storing for neighbours. */
    public void serve(RpcRegistry peerPort, NodeMetrics metrics) {
        Neighbours.serve(peerPort, this);
        metrics.gauge(
                "switchyard_inbox_open",
                "1 while this node leads an inbox that is open.",
                () -> machines.values().stream().anyMatch(InboxMachine::isOpen) ? 1 : 0);
        metrics.gauge(
                "switchyard_inbox_backlog_bytes",
                "The stored events that the fullest inbox here keeps, since some log may lack them.",
                () -> (double) keptBytes);
        metrics.gauge(
                "switchyard_inbox_limit_bytes",
                "The backlog at which this node's inbox stores no more; 0 until it has had one.",
                () -> (double) Math.max(0, diskShareBytes));
        metrics.gauge(
                "switchyard_inbox_undelivered_seconds",
                "How long ago the oldest undelivered event of the inboxes led here was stored.",
                () -> (double) undeliveredS);
        metrics.gauge(
                "switchyard_inbox_held_seconds",
                "How far the slowest input log's time is held back for stored events.",
                () -> (double) heldS(Floors::leastS));
        metrics.gauge(
                "switchyard_inbox_all_held_seconds",
                "How far every input log's time is held back, as by an inbox that has no leader.",
                () -> (double) heldS(Floors::commonS));
    }

    private long heldS(ToLongFunction<Floors> floor) {
        long timeS = link.timeline().timeS();
        Floors floors = link.hold().floors();
        return floors == null ? 0 : Math.max(0, timeS - floor.applyAsLong(floors));
    }

    /** It does not exist yet. */
    Path newFolder() {
        return folder.resolve(Long.toString(folders.incrementAndGet()));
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

    /** The run must end with its pieces. */
    CompletableFuture<Receipt> storeHere(Bytes run) {
        InboxMachine inbox = open();
        return inbox == null ? CompletableFuture.completedFuture(Receipt.nothing()) : inbox.store(run);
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
        beat.look();
        diskShareBytes = Math.min(disk.totalBytes() / DISK_PART, disk.spareBytes() / SPARE_PART);
        machines.forEach((inbox, machine) -> {
            machine.shrink();
            handToOwner(link.inboxes().seats().get(inbox), machine.replica);
        });
        List<InboxNews.Release> releases = machines.values().stream()
                .map(InboxMachine::release)
                .filter(Objects::nonNull)
                .toList();
        keptBytes =
                machines.values().stream().mapToLong(InboxMachine::keptBytes).reduce(0, Math::max);
        long newestS = link.timeline().timeS() + Floors.SLACK_S;
        // One that has yet to register has no time.
        undeliveredS = newestS
                - releases.stream()
                        .mapToLong(release -> release.floors().leastS())
                        .filter(floorS -> floorS > Floors.SLACK_S)
                        .reduce(newestS, Math::min);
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
