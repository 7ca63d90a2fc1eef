package dev.switchyard.server.control;

import dev.switchyard.core.control.balance.Ailments;
import dev.switchyard.core.control.balance.Returns;
import dev.switchyard.core.control.cluster.Heartbeat;
import dev.switchyard.core.control.cluster.NodeReports;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.core.control.leader.StatusReport;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.server.NodeConfig;
import dev.switchyard.transport.Loops;
import dev.switchyard.transport.Rpc;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The status that a node can put together by itself, for when control does not answer. That is when it matters most. */
final class LocalStatus {
    private static final Duration REPORT_TIMEOUT = Duration.ofMillis(700);

    private LocalStatus() {}

    static CompletableFuture<Status> gather(NodeConfig config, View view, Heartbeat own, Rpc rpc) {
        long askedMs = Loops.nowMs();
        NodeReports census = new NodeReports(askedMs);
        census.hear(own, askedMs);
        CompletableFuture<?>[] reports = view.roster().members().stream()
                .map(member -> rpc.call(member.peerAddress(), Methods.REPORT, REPORT_TIMEOUT, Bytes.EMPTY)
                        .thenAccept(reply -> {
                            synchronized (census) {
                                census.hear(Methods.unpack(reply, Heartbeat.class), Loops.nowMs());
                            }
                        })
                        .exceptionally(down -> null))
                .toArray(CompletableFuture<?>[]::new);
        String degraded = "control has no leader that " + config.self().name()
                + " can reach; this is that node's own copy, and may be old";
        return CompletableFuture.allOf(reports)
                .thenApply(all -> new StatusReport(
                                config.charter(),
                                view.timeline(),
                                view.config(),
                                view.roster(),
                                census,
                                new Ailments(),
                                new Returns(),
                                null,
                                own.wallMs() - askedMs,
                                null,
                                Loops.nowMs())
                        .status(askedMs, null, degraded));
    }
}
