package dev.switchyard.server.audit;

import dev.switchyard.core.control.Command;
import dev.switchyard.protocol.Settings;
import dev.switchyard.server.archive.ArchiveReplays;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.ledger.RemoteLedger;
import dev.switchyard.server.partition.Partitions;
import dev.switchyard.transport.GroupCaller;
import dev.switchyard.transport.RpcRegistry;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A node's short replays: those that it serves from the logs it leads, and the trial of a build's level keys. */
public final class Audits {
    static final long LEAST_ROW_BYTES =
            Long.getLong("switchyard.auditBytes", Runtime.getRuntime().maxMemory() / 32);

    private final Settings settings;
    private final ClusterLink link;
    private final RemoteLedger ledger;
    private final Replays replays;

    public Audits(Settings settings, ClusterLink link, RemoteLedger ledger, GroupCaller caller, Executor pool) {
        this.settings = settings;
        this.link = link;
        this.ledger = ledger;
        replays = new Replays(caller, pool);
    }

    /** Lets other nodes' audits use the partitions that this node leads. */
    public void serve(RpcRegistry peerPort, Partitions partitions, ArchiveReplays archive) {
        LogQuestions.serve(peerPort, new NodeLogs(partitions, link, archive));
    }

    /** Fails if the command would give traffic to a build that spells a level's keys anew. */
    public CompletableFuture<Void> requireSameKeys(Command command) {
        return new LevelKeyTrial(settings, link, ledger, replays).require(command);
    }
}
