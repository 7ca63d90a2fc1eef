package dev.switchyard.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.Heartbeat;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.ReplicaStatus;
import dev.switchyard.protocol.Settings;
import dev.switchyard.raft.Replica;
import dev.switchyard.raft.host.RatisHost;
import dev.switchyard.server.api.HttpApi;
import dev.switchyard.server.api.TrailedRoutes;
import dev.switchyard.server.api.events.Sampler;
import dev.switchyard.server.api.reads.AdjustedRowsRoute;
import dev.switchyard.server.api.reads.AdjustmentsRoute;
import dev.switchyard.server.api.reads.AmbiguousKeys;
import dev.switchyard.server.api.reads.FeedCursors;
import dev.switchyard.server.api.reads.ReadServices;
import dev.switchyard.server.api.reads.RowReads;
import dev.switchyard.server.archive.ArchiveReplays;
import dev.switchyard.server.archive.Archivers;
import dev.switchyard.server.archive.GroupCalls;
import dev.switchyard.server.archive.HistoryCopy;
import dev.switchyard.server.archive.NodeArchive;
import dev.switchyard.server.archive.RestoreRoutes;
import dev.switchyard.server.audit.Audits;
import dev.switchyard.server.audit.BackfillMender;
import dev.switchyard.server.audit.BacklogRoute;
import dev.switchyard.server.audit.LongWork;
import dev.switchyard.server.control.Complainant;
import dev.switchyard.server.control.ControlPlane;
import dev.switchyard.server.control.DeclaredDoubt;
import dev.switchyard.server.control.LoneLeaderWatch;
import dev.switchyard.server.control.Vitals;
import dev.switchyard.server.http.HttpLimits;
import dev.switchyard.server.http.Route;
import dev.switchyard.server.http.SenderLoops;
import dev.switchyard.server.inbox.ClientStores;
import dev.switchyard.server.inbox.Deliveries;
import dev.switchyard.server.inbox.InboxService;
import dev.switchyard.server.inbox.Neighbours;
import dev.switchyard.server.inbox.StoringGateway;
import dev.switchyard.server.ingest.ClientReach;
import dev.switchyard.server.ingest.Forwarder;
import dev.switchyard.server.ingest.Ingest;
import dev.switchyard.server.ingest.LeaderCaller;
import dev.switchyard.server.ingest.refused.LateBilling;
import dev.switchyard.server.ingest.refused.RefusalRoutes;
import dev.switchyard.server.ingest.refused.Refusals;
import dev.switchyard.server.ledger.BackupRoutes;
import dev.switchyard.server.ledger.CommitSender;
import dev.switchyard.server.ledger.LedgerMemory;
import dev.switchyard.server.ledger.LedgerService;
import dev.switchyard.server.ledger.RemoteLedger;
import dev.switchyard.server.listing.ArchiveSearch;
import dev.switchyard.server.listing.IdentityHistory;
import dev.switchyard.server.listing.LogSearch;
import dev.switchyard.server.listing.TenantEventsRoute;
import dev.switchyard.server.metrics.FinalityProbe;
import dev.switchyard.server.metrics.NodeMetrics;
import dev.switchyard.server.overload.CoreShortage;
import dev.switchyard.server.overload.PressureGauge;
import dev.switchyard.server.overload.Turnstile;
import dev.switchyard.server.partition.IdentityCounts;
import dev.switchyard.server.partition.IdentityRoutes;
import dev.switchyard.server.partition.LateEventsHost;
import dev.switchyard.server.partition.Partitions;
import dev.switchyard.server.partition.StoredLogs;
import dev.switchyard.server.partition.WarmUp;
import dev.switchyard.server.restore.NodeRestores;
import dev.switchyard.server.restore.PlanNews;
import dev.switchyard.server.restore.RestoreFolder;
import dev.switchyard.server.runtime.BootFolder;
import dev.switchyard.server.runtime.Descriptors;
import dev.switchyard.server.runtime.DiskSpace;
import dev.switchyard.server.runtime.IdentityRoom;
import dev.switchyard.server.runtime.LastingFailures;
import dev.switchyard.server.runtime.Loop;
import dev.switchyard.server.runtime.MemoryBudget;
import dev.switchyard.server.runtime.NativeLibraries;
import dev.switchyard.server.runtime.OwnCpu;
import dev.switchyard.server.runtime.Readers;
import dev.switchyard.server.runtime.StrainGauge;
import dev.switchyard.server.worker.SideWorkers;
import dev.switchyard.server.worker.Workers;
import dev.switchyard.storage.DiskLevelCheckpoints;
import dev.switchyard.storage.DiskRowFiles;
import dev.switchyard.storage.Folders;
import dev.switchyard.transport.ConnectionLimit;
import dev.switchyard.transport.Network;
import dev.switchyard.transport.NodeTls;
import dev.switchyard.transport.Rpc;
import dev.switchyard.transport.RpcClient;
import dev.switchyard.transport.RpcServer;
import dev.switchyard.transport.TaskLoop;
import dev.switchyard.transport.detour.Detours;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.time.Clock;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The one kind of server process. This class only wires its parts together, and closes them in reverse. */
public final class Node implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);
    private static final int MAX_PEER_REQUEST_BYTES = 64 << 20;
    private static final int MOST_CLOSED_S = 15;
    private static final int CORES = Runtime.getRuntime().availableProcessors();

    private final Deque<AutoCloseable> parts = new ConcurrentLinkedDeque<>();

    private final RestoreFolder restoreFolder;

    /** The thread that is wiring the parts, which may wait for ever for a cluster that a restore has replaced. */
    private @Nullable Thread wiring;

    private boolean restarts;
    private boolean closed;

    private Node(NodeConfig founded) {
        restoreFolder = new RestoreFolder(founded);
    }

    /** Returns once the node listens on all its ports. With an empty folder, that waits for another node to answer. */
    public static Node start(NodeConfig config) throws IOException {
        Node node = new Node(config);
        node.open(config.data());
        return node;
    }

    private void open(Path data) throws IOException {
        while (beginWiring()) {
            try {
                lock(data);
                wire(restoreFolder.open());
                if (!endWiring()) {
                    return;
                }
            } catch (IOException | RuntimeException e) {
                if (!endWiring()) {
                    close();
                    throw e;
                }
            }
            closeParts();
        }
    }

    private synchronized boolean beginWiring() {
        wiring = Thread.currentThread();
        restarts = false;
        return !closed;
    }

    /** Returns whether a restart was asked for meanwhile. */
    private synchronized boolean endWiring() {
        wiring = null;
        Thread.interrupted();
        return restarts;
    }

    /** For a restore, which replaces the node's data and its charter. */
    private synchronized void restart(Path data) {
        restarts = true;
        if (wiring != null) {
            wiring.interrupt();
            return;
        }
        new Thread(
                        () -> {
                            try {
                                closeParts();
                                open(data);
                            } catch (IOException | RuntimeException e) {
                                LOG.error("Stopping, since the node cannot start with its restored data", e);
                                Runtime.getRuntime().halt(70);
                            }
                        },
                        "restart")
                .start();
    }

    private void wire(NodeConfig config) throws IOException {
        NativeLibraries.load(config.data(), config.tlsFolder() != null);
        Settings settings = config.charter().settings();
        Clock wall = Clock.offset(Clock.systemUTC(), config.clockOffset());
        MemoryBudget budget = MemoryBudget.ofHeap();
        NodeTls tls = config.tlsFolder() == null
                ? null
                : new NodeTls(config.tlsFolder(), config.self().host());
        // Apart, so that a flood of clients cannot delay heartbeats.
        Network peerNetwork = keep(Network.withOneLoopFor(16, "peers"));
        Network clientNetwork = keep(new Network(Math.min(8, CORES), "clients"));
        SenderLoops senders = keep(new SenderLoops(Math.min(32, CORES)));
        Readers readers = keep(Readers.start("reads", Math.min(4, CORES + 1)));

        String secret = config.charter().peerSecret();
        Function<EventLoopGroup, RpcClient> dialling =
                loops -> keep(new RpcClient(loops, secret, tls == null ? null : tls.mutualClient()));
        RpcClient toPeers = dialling.apply(peerNetwork.loops());
        RpcClient toLeaders = dialling.apply(senders.first());
        Detours detours =
                new Detours(dialling.apply(peerNetwork.loops()), config.self().peerAddress());
        Complainant complainant = new Complainant(config.self().name(), detours::isTakenTo);
        Rpc rpc = complainant.timing(detours.around(toPeers));
        RpcServer peerPort = keep(new RpcServer(
                peerNetwork.loops(), matches(secret), MAX_PEER_REQUEST_BYTES, tls == null ? null : tls.mutualServer()));
        LeaderCaller caller = keep(new LeaderCaller(rpc, config));
        RemoteLedger ledger = new RemoteLedger(settings, caller, readers);
        Workers workers = keep(new Workers(settings, config.data()));
        Loop watcher = keep(new Loop("room"));
        DiskSpace disk = new DiskSpace(config.data(), watcher);
        IdentityRoom memory = new IdentityRoom();
        StrainGauge gauge = new StrainGauge();
        watcher.every(1000, gauge::look);
        WarmUp warmUp = new WarmUp();
        LastingFailures failures = new LastingFailures(Loop::nowMs);
        AmbiguousKeys ambiguousKeys = new AmbiguousKeys(Loop::nowMs);

        Supplier<Vitals> vitals = () -> new Vitals(
                disk.report(),
                memory.state(),
                memory.remembered(),
                gauge.strain(),
                warmUp.isRunning(),
                budget.limitsReached(),
                Stream.of(failures.report(), ambiguousKeys.report(), workers.warnings())
                        .flatMap(List::stream)
                        .toList(),
                workers.unrecordedLateUses(),
                tls == null ? null : tls.expires());
        ControlPlane control =
                keep(new ControlPlane(config, rpc, peerPort, caller, ledger, wall::millis, workers::reports, vitals));
        toPeers.requireVersion(control::knownVersion);
        peerPort.requireVersion(control::knownVersion);
        BooleanSupplier atThirdVersion = () -> control.knownVersion().orElse(0) >= ClusterVersion.THIRD;
        detours.start(peerNetwork.loops().next(), atThirdVersion);
        Forwarder forwarder = new Forwarder(control::members, atThirdVersion);
        forwarder.servePeers(peerPort, toPeers);
        ClientReach clientReach = new ClientReach();
        OwnCpu ownCpu = new OwnCpu();
        Loop complaints = keep(new Loop("complaints"));
        complaints.every(1000, () -> {
            if (atThirdVersion.getAsBoolean()) {
                var now = new Complainant.Circumstances(
                        detours.taken().keySet(),
                        clientReach.mostDetour(gauge.strain().intakeBytes()),
                        ownCpu.look());
                complainant.complain(now, control::members, caller);
            }
        });
        CommitSender sender = keep(new CommitSender(ledger, failures));
        Partitions partitions = keep(new Partitions(
                config.data().resolve("identities"),
                config,
                control,
                caller,
                wall,
                disk,
                gauge,
                warmUp,
                workers,
                sender,
                ledger,
                failures,
                budget));
        watcher.every(500, () -> partitions.fit(memory));
        watcher.every(500, partitions::dropOldRefusals);
        LedgerService ledgerService = new LedgerService(
                config.data(), config.charter(), readers, ledger, keep(new LedgerMemory(budget)), peerPort);
        Audits audits = new Audits(settings, control, ledger, caller, readers.prompt());
        NodeArchive archive = keep(new NodeArchive(config.charter(), control, restoreFolder.lostArchives()));
        SideWorkers replayWorkers = workers.yielding(control, readers.prompt());
        ArchiveReplays archiveReplays = keep(new ArchiveReplays(settings, control, archive, replayWorkers));
        audits.serve(peerPort, partitions, archiveReplays);
        keep(new BackfillMender(
                settings, control, ledger, caller, readers.bulk(), failures, () -> partitions.leads(0)));
        control.onChange(ledgerService::timelineChanged);
        control.onChange(partitions::timelineChanged);

        CompletableFuture<Deliveries.Line> toHomes = new CompletableFuture<>();
        InboxService inboxes = keep(new InboxService(
                new Neighbours(config.self().name(), control, rpc),
                config.data().resolve("inbox-leftovers"),
                settings,
                control,
                disk,
                toHomes::join));
        control.onChange(inboxes::controlChanged);
        Path bootFolder =
                BootFolder.open(config.charter().clusterId(), config.self().name(), config.data());
        RatisHost host = keep(new RatisHost(
                new RatisHost.Config(
                        config.self().name(),
                        config.data().resolve("logs"),
                        bootFolder,
                        expectedReplicas(config.charter()),
                        () -> control.knownVersion().orElse(0) >= ClusterVersion.THIRD),
                rpc,
                peerPort,
                control::peerAddress,
                (group, replica) -> group.isInbox()
                        ? inboxes.machine(group, replica)
                        : group.isPartition()
                                ? partitions.machine(group.value(), replica)
                                : group.equals(GroupId.CONTROL)
                                        ? control.machine(replica)
                                        : ledgerService.machine(group, replica, control)));

        StoredLogs storedLogs = new StoredLogs(partitions, host::replicas);
        LongWork longWork = keep(new LongWork(
                config,
                control,
                ledger,
                caller,
                new LongWork.Sources(storedLogs, replayWorkers, archiveReplays),
                peerPort));
        keep(new LogSearch(settings, storedLogs, keep(new ArchiveSearch(settings, archive)), peerPort));
        GroupCalls groups = keep(new GroupCalls(
                config,
                archive,
                caller,
                rpc,
                control::peerAddress,
                peerPort,
                host::replicas,
                group -> group.isPartition()
                        ? storedLogs.reading(group.value())
                        : group.equals(GroupId.CONTROL) ? control.reading() : ledgerService.reading(group)));
        NodeRestores restores = keep(
                new NodeRestores(restoreFolder, control, rpc, peerPort, memory::limit, () -> restart(config.data())));
        PlanNews plans = new PlanNews(restoreFolder, restores);
        watcher.every(PlanNews.ASK_EVERY_MS, () -> plans.askIfLeftBehind(control, toPeers));
        RestoreRoutes restore = new RestoreRoutes(config.charter(), control, partitions, storedLogs, caller);
        NodeMetrics metrics = new NodeMetrics();
        metrics.watch(budget);
        metrics.gauge(
                "switchyard_task_failures",
                "Tasks that have thrown since this node started. Each is a bug, and is in its log.",
                TaskLoop::failures);
        inboxes.serve(peerPort, metrics);
        addGauges(metrics, disk, memory, partitions);
        if (tls != null) {
            watcher.every(1000, tls::refresh);
        }
        metrics.gauge(
                "switchyard_certificate_expiry_timestamp_seconds",
                "When this node's TLS certificate ends; without TLS, at the end of time.",
                () -> (tls == null ? Instant.MAX : tls.expires()).getEpochSecond());
        Supplier<List<ReplicaStatus>> statuses = () -> host.replicas().values().stream()
                .map(Replica::status)
                .filter(status -> !status.group().isInbox())
                .toList();
        LoneLeaderWatch loneLeader =
                new LoneLeaderWatch(statuses, node -> Complainant.ping(rpc, control.peerAddress(node)));
        complaints.every(1000, () -> {
            if (atThirdVersion.getAsBoolean()) {
                loneLeader.look(complaints::after);
            }
        });
        PressureGauge pressure =
                new PressureGauge(new CoreShortage(), partitions::runsHaveQueued, partitions::ownersLag, Loop::nowMs);
        Turnstile turnstile = new Turnstile(HttpLimits.defaults().bodyRoom(budget) / 2, pressure::pressure);
        Refusals refusals = new Refusals(config, rpc, caller, control, partitions);
        LateEventsHost late = new LateEventsHost(
                partitions, refusals.lateLists(), keep(new IdentityHistory(settings, storedLogs, archive))::search);
        late.serve(peerPort);
        watcher.every(1000, late::sweepLists);
        Ingest ingest = keep(new Ingest(
                config,
                senders.first(),
                complainant.timing(detours.around(toLeaders)),
                caller.leaders(),
                control,
                statuses,
                refusals,
                turnstile,
                pressure,
                metrics.counting(restore.gated(partitions)),
                metrics.counting(restore.gated(late::backfill)),
                metrics.counting(restore.gated(late::billLate))));
        RpcServer clientPort = keep(new RpcServer(
                clientNetwork.loops(),
                token -> plans.admits(token) || ingest.admits(token),
                Ingest.MAX_REQUEST_BYTES,
                tls == null ? null : tls.server()));
        clientPort.requireVersion(control::knownVersion);
        ingest.serve(clientReach.counting(clientPort), peerPort);
        new ClientStores(inboxes, control, metrics).serve(clientReach.counting(clientPort), turnstile, senders.first());
        toHomes.complete(ingest.serveDeliveries(peerPort, metrics.counting(partitions::deliver)));
        plans.serve(clientPort);
        ingest.giveUpSoonWhen(host::isCutOff);
        watcher.every(250, new DeclaredDoubt(config, control, ledger, wall)::recordSoon);
        host.onLeaderChange(ingest::leaderChanged);

        int port = config.self().port();
        peerPort.listen(config.bindHost(), port + 2);
        host.start();
        // Until it knows the tokens, it would turn good clients away for good.
        await(control.start(host));
        control.foundNewLogs(partitions::seed);
        workers.start(control, () -> !Heartbeat.onlyCatchesUp(config.self().name(), statuses.get()), sender::refresh);
        keep(new FinalityProbe(ledger, settings, metrics, wall));
        // A refused connection sends a client to another node, and leaves this one its cores for catching up.
        host.caughtUp().completeOnTimeout(null, MOST_CLOSED_S, TimeUnit.SECONDS).join();
        ConnectionLimit connections = Descriptors.forClients(expectedReplicas(config.charter()));
        clientPort.listen(config.bindHost(), port + 1, connections);
        forwarder.serveClients(clientPort, peerPort, toLeaders, clientReach);
        DiskRowFiles replyFiles = keep(new DiskRowFiles(config.data().resolve("replies"), null, Loop::nowMs));
        watcher.every(1000, replyFiles::sweep);
        // Release 0.5 kept its own there, and could make wrong ones just after a restore.
        Folders.delete(config.data().resolve("levels"));
        DiskLevelCheckpoints levels = new DiskLevelCheckpoints(config.data().resolve("level-checkpoints"));
        RowReads reads = keep(new RowReads(new ReadServices(
                ledger,
                settings,
                levels,
                replyFiles,
                budget.account(MemoryBudget.Use.REPLIES),
                ambiguousKeys,
                () -> control.timeline().routing().clusterVersion())));
        FeedCursors cursors = new FeedCursors(
                config.charter().clusterId(),
                () -> control.timeline().routing().clusterVersion(),
                ledger::pastUnlessAwaited);
        HttpApi.Services services = new HttpApi.Services(
                config.self().name(),
                settings,
                control,
                ledger,
                reads,
                cursors,
                new StoringGateway(ingest.gateway(), inboxes),
                turnstile,
                ingest.refusals()::keepInvalid,
                control,
                audits::requireSameKeys,
                metrics,
                budget);
        List<Route> routes = new ArrayList<>(longWork.routes());
        routes.add(AdjustmentsRoute.of(ledger.adjustments(), cursors, readers.prompt()));
        routes.add(BacklogRoute.of(ledger, caller, readers.prompt()));
        routes.add(new LateBilling(ingest.refusals(), ingest::billLate).route());
        routes.addAll(new IdentityRoutes(config.charter(), partitions, caller).serve(peerPort));
        routes.addAll(RefusalRoutes.of(ingest.refusals()));
        routes.addAll(new TenantEventsRoute(config.charter(), control, ledger, caller).routes());
        BackupRoutes backups = new BackupRoutes(config.charter(), control, ledger);
        routes.addAll(backups.routes(reads));
        routes.addAll(restore.serve(peerPort));
        routes.addAll(restores.routes(groups::read));
        control.onChange(keep(new Archivers(
                config.charter(),
                control,
                archive,
                storedLogs,
                new HistoryCopy.Cluster(control, backups, reads),
                control.archiveProgress(),
                groups))::look);
        routes.addAll(new AdjustedRowsRoute(ledger, settings).routes(reads));
        routes.replaceAll(new TrailedRoutes(control::note, Loop::nowMs)::around);
        HttpApi api = keep(new HttpApi(senders, tls == null ? null : tls.server(), services, routes));
        peerPort.register(Sampler.METHOD, api.sampler());
        warmUp.include(api.warmUp()::isRunning);
        if (atThirdVersion.getAsBoolean()) {
            api.warmUp().start(rpc, control, config.self(), settings);
        }
        api.listen(config.bindHost(), port, connections);
        // Its tasks use parts that close before it, and one that fails stops the process, which a restore must outlive.
        parts.push(watcher);
        // Last, so that it comes first: meanwhile the node still answers what it has begun.
        parts.push(host::handOverLeaders);
        parts.push(control::handOverLeaders);
    }

    private static void await(CompletableFuture<?> step) throws IOException {
        try {
            step.get();
        } catch (InterruptedException | ExecutionException e) {
            throw new IOException("the node did not start: " + e, e);
        }
    }

    private void lock(Path data) throws IOException {
        Files.createDirectories(data);
        FileChannel lock =
                keep(FileChannel.open(data.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE));
        if (lock.tryLock() == null) {
            throw new IOException("another node is using " + data);
        }
    }

    private static Predicate<String> matches(String secret) {
        byte[] expected = secret.getBytes(UTF_8);
        return token -> MessageDigest.isEqual(expected, token.getBytes(UTF_8));
    }

    private static int expectedReplicas(Charter charter) {
        return 2 + 3 * charter.settings().logs() / charter.founders().size();
    }

    private static void addGauges(NodeMetrics metrics, DiskSpace disk, IdentityRoom memory, Partitions partitions) {
        metrics.gauge("switchyard_disk_free_bytes", "Free space under the data folder.", disk::freeBytes);
        metrics.gauge("switchyard_disk_total_bytes", "Size of the data folder's disk.", disk::totalBytes);
        metrics.gauge(
                "switchyard_log_bytes", "Size of this node's logs and their snapshots.", () -> disk.bytesIn("logs"));
        metrics.gauge(
                "switchyard_log_held_seconds",
                "How much log the slowest version keeps from being trimmed.",
                partitions::heldS);
        metrics.gauge(
                "switchyard_parked_bytes",
                "Accepted events that wait for their windows to open.",
                partitions::parkedBytes);
        metrics.gauge(
                "switchyard_identities",
                "Identities that this node's replicas remember.",
                () -> partitions.identities(IdentityCounts::stored));
        metrics.gauge(
                "switchyard_identity_memory_bytes",
                "Memory that identities take.",
                () -> partitions.identities(IdentityCounts::memoryBytes));
        metrics.gauge("switchyard_identities_limit", "How many identities it has memory for.", memory::limit);
        metrics.gauge(
                "switchyard_identity_room_seconds",
                "How long its room for logs and identities lasts at the present rate: 0 once it has run out, and infinite if it suffices.",
                () -> {
                    Heartbeat.Shortage shortage = memory.remembered().shortage();
                    return shortage == null ? Double.POSITIVE_INFINITY : shortage.inS();
                });
    }

    private <T extends AutoCloseable> T keep(T part) {
        parts.push(part);
        return part;
    }

    @Override
    public void close() {
        synchronized (this) {
            closed = true;
        }
        closeParts();
    }

    private void closeParts() {
        for (AutoCloseable part = parts.poll(); part != null; part = parts.poll()) {
            try {
                part.close();
            } catch (Exception e) {
                LOG.warn("A part of the node did not close cleanly", e);
            }
        }
    }
}
