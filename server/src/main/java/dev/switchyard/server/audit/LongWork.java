package dev.switchyard.server.audit;

import dev.switchyard.server.NodeConfig;
import dev.switchyard.server.archive.ArchiveReplays;
import dev.switchyard.server.control.ControlPlane;
import dev.switchyard.server.http.Route;
import dev.switchyard.server.ledger.RemoteLedger;
import dev.switchyard.server.partition.StoredLogs;
import dev.switchyard.server.runtime.Loop;
import dev.switchyard.server.runtime.Pools;
import dev.switchyard.server.worker.SideWorkers;
import dev.switchyard.storage.DiskRowFiles;
import dev.switchyard.transport.GroupCaller;
import dev.switchyard.transport.RpcRegistry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;

/** Wires a node's part in restatements, dry runs and audits, and owns their threads and files. All give way to live traffic. */
public final class LongWork implements AutoCloseable {
    /** Each may take a tenth of the heap. More wait for them. */
    private static final int AT_ONCE = 3;

    private final ExecutorService workThreads = Pools.start("long-work", AT_ONCE, Thread.MIN_PRIORITY);
    private final ExecutorService callThreads = Pools.start("restating", AT_ONCE, Thread.MIN_PRIORITY);
    private final ExecutorService auditThreads = Pools.start("auditing", AT_ONCE, Thread.MIN_PRIORITY);
    private final ExecutorService readers = Pools.start("sweeps", Pools.THREADS, Thread.MIN_PRIORITY);
    private final Loop loop = new Loop("work-desk");
    private final DiskRowFiles files;
    private final List<Route> routes = new ArrayList<>();

    /** What computes this node's logs again. */
    public record Sources(StoredLogs logs, SideWorkers workers, ArchiveReplays archive) {}

    public LongWork(
            NodeConfig config,
            ControlPlane control,
            RemoteLedger ledger,
            GroupCaller caller,
            Sources sources,
            RpcRegistry peerPort)
            throws IOException {
        files = new DiskRowFiles(config.data().resolve("sweeps"), null, Loop::nowMs);
        KeptSweeps sweeps = new KeptSweeps(
                new NodeSweeps(sources.logs, sources.workers, sources.archive, caller),
                files,
                caller,
                readers,
                Math.max(2, Runtime.getRuntime().availableProcessors()));
        peerPort.register(KeptSweeps.METHOD, sweeps::answer);
        RemoteRestating node =
                RemoteRestating.blocking(config.charter().settings(), control, ledger, caller, readers, files);
        WorkDesk desk = new WorkDesk(
                node, config.charter().clusterId(), control::hasToken, workThreads, () -> sources.logs.leads(0));
        WorkRoutes work = new WorkRoutes(node);
        routes.addAll(work.routes());
        routes.addAll(new RestateRoute(desk, work, control::seenLogTimeS, callThreads).routes());
        routes.add(new AuditRoute(desk, work, callThreads, auditThreads).route());
        loop.every(WorkDesk.LOOK_EVERY_MS, () -> {
            desk.look();
            sweeps.dropIdle();
            files.sweep();
        });
    }

    public List<Route> routes() {
        return routes;
    }

    @Override
    public void close() {
        loop.close();
        workThreads.shutdownNow();
        callThreads.shutdownNow();
        auditThreads.shutdownNow();
        readers.shutdownNow();
        files.close();
    }
}
