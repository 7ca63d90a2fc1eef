package dev.switchyard.server.ledger;

import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.restore.Reading;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.raft.Replica;
import dev.switchyard.raft.ReplicatedMachine;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.runtime.Readers;
import dev.switchyard.transport.GroupCaller;
import dev.switchyard.transport.RpcServer;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Serves the ledger's methods from this node's replicas of its groups, while they lead. */
public final class LedgerService implements GroupCaller.OwnReplicas {
    private final RpcServer peerPort;
    private final LedgerMemory memory;
    private final Path data;
    private final Charter charter;
    private final Readers readers;
    private final RemoteLedger root;
    private final LedgerQuestions questions = new LedgerQuestions(this::ask);
    private final Map<GroupId, LedgerMachine> machines = new ConcurrentHashMap<>();

    /** The readers finish the answers that would hold up a group's thread. */
    public LedgerService(
            Path data, Charter charter, Readers readers, RemoteLedger root, LedgerMemory memory, RpcServer peerPort) {
        this.peerPort = peerPort;
        this.memory = memory;
        this.data = data;
        this.charter = charter;
        this.readers = readers;
        this.root = root;
        questions.serve(peerPort);
        root.use(this);
    }

    public ReplicatedMachine machine(GroupId group, Replica replica, ClusterLink link) {
        Path folder = data.resolve(group.isLedgerShard() ? "sealed-" + group.shard() : "sealed");
        LedgerMachine.Shared node = new LedgerMachine.Shared(
                charter, link, readers, root, memory, questions.pages, closed -> machines.remove(group, closed));
        LedgerMachine created = new LedgerMachine(group, folder, replica, node);
        machines.put(group, created);
        return created;
    }

    public void timelineChanged() {
        machines.values().forEach(LedgerMachine::wake);
    }

    @Override
    public Bytes voucher(GroupId group) {
        LedgerMachine machine = machines.get(group);
        return machine == null ? Bytes.EMPTY : machine.vouch();
    }

    @Override
    public boolean leads(GroupId group) {
        LedgerMachine machine = machines.get(group);
        return machine != null && machine.leads();
    }

    @Override
    public CompletableFuture<Bytes> call(int method, Bytes body) {
        return peerPort.callHere(method, body);
    }

    /** Fails unless this node leads the group. */
    public CompletableFuture<Reading> reading(GroupId group) {
        return machineOf(group).reading();
    }

    private CompletableFuture<Bytes> ask(GroupId group, Question question) {
        return machineOf(group).ask(question);
    }

    private LedgerMachine machineOf(GroupId group) {
        LedgerMachine machine = machines.get(group);
        if (machine == null) {
            throw LedgerMachine.notLeader();
        }
        return machine;
    }
}
