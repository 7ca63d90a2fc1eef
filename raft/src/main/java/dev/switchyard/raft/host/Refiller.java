package dev.switchyard.raft.host;

import dev.switchyard.raft.Disk;
import dev.switchyard.raft.gate.Gate;
import dev.switchyard.raft.message.Position;
import dev.switchyard.raft.message.Report;
import dev.switchyard.raft.message.Stretch;
import dev.switchyard.raft.store.LogFile;
import dev.switchyard.raft.store.LogFolder;
import dev.switchyard.transport.RpcException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills a log for which no leader can be elected, from what is left on all of its group's disks. Each log may have been cut at
 * damage of its own, or the only whole one may be closed for lack of room.
 *
 * <p>It only adds entries that a leader once wrote after this log's last, and acknowledges none. To Raft that is a late message.
 */
final class Refiller {
    private static final Logger LOG = LoggerFactory.getLogger(Refiller.class);

    private final RatisReplica replica;
    private final AtomicBoolean underWay = new AtomicBoolean();
    private volatile boolean hasSetAside;
    private volatile @Nullable Attempt ended;

    /** One that finds entries ends its run, so the next run makes another. */
    private record Attempt(long run, List<String> nodes, boolean failed) {}

    private final AtomicLong runs = new AtomicLong();

    Refiller(RatisReplica replica) {
        this.replica = replica;
    }

    /** Call it each time that the log has been opened, which may have cut it. */
    void noteOpened() throws IOException {
        hasSetAside = !replica.folder().setAside().isEmpty();
        runs.incrementAndGet();
    }

    /**
     * Whether the gate must stay closed for an attempt with these peers. A commit mark lags and is not synced, so only the files
     * may show that committed entries were cut off. Peers that have all caught up hold those between them. Only an operator lets it open after a failure.
     */
    boolean precedesGate(Collection<String> peers, List<Report> answers) {
        boolean othersHoldAll =
                peers.size() > 1 && answers.stream().allMatch(answer -> answer.replica() == null || answer.caughtUp());
        Attempt last = ended;
        boolean tried = last != null
                && last.run == runs.get()
                && last.nodes.containsAll(peers)
                && (!last.failed || replica.gate().isDeclaredCurrent());
        return hasSetAside && !replica.gate().isOpen() && !othersHoldAll && !tried;
    }

    /**
     * No election needs the target of a move that was given up, and it would chase a busy group's log for as long as it exists.
     * But the entry that names a member may be among those that it has set aside.
     *
     * @param newestNodes those of the newest configuration that anyone has reported, if any
     */
    boolean couldHelp(List<String> newestNodes) {
        return hasSetAside
                || newestNodes.isEmpty()
                || newestNodes.contains(replica.host().node());
    }

    /** One attempt, in the background, with the peers that have just answered. */
    void begin(Engine engine, Collection<String> peers) {
        if (underWay.compareAndSet(false, true)) {
            List<String> nodes = new ArrayList<>(peers);
            nodes.add(0, replica.host().node());
            long run = runs.get();
            replica.host().runInBackground(() -> run(engine, nodes)).whenComplete((done, failure) -> {
                replica.troubles().note(Troubles.Task.REFILL, failure);
                ended = new Attempt(run, nodes, failure != null);
                underWay.set(false);
            });
        }
    }

    /** A rebuilt replica has set nothing aside, and so takes nobody's word before its gate has. */
    private boolean isDue() {
        Gate gate = replica.gate();
        return gate.isOpen() ? !gate.isCaughtUp() : hasSetAside;
    }

    private void run(Engine engine, List<String> nodes) throws IOException {
        Position last = engine.last();
        if (!isDue()) {
            return;
        }
        List<PeerEntries> sources = new ArrayList<>();
        List<Stretch> pieces = new ArrayList<>();
        IOException unheard = null;
        for (String node : nodes) {
            PeerEntries source = new PeerEntries(replica, node);
            try {
                pieces.addAll(source.remains(last.index()));
                sources.add(source);
            } catch (CompletionException e) {
                LOG.debug("{} does not say what it has left of {}", node, replica.group(), e);
                if (e.getCause() instanceof RpcException failure
                        && (failure.kind() == RpcException.Kind.NO_REPLY
                                || failure.kind() == RpcException.Kind.UNREACHABLE)) {
                    unheard = new IOException(node + " does not say what it has left: " + failure.getMessage(), e);
                }
            }
        }
        try {
            List<LogFile> files = fetch(engine, Stretch.route(last, pieces), sources);
            if (!files.isEmpty()) {
                replica.restartIfRunning(engine, () -> extend(engine, last, files));
            }
        } finally {
            Disk.delete(replica.folder().refill());
        }
        if (unheard != null) {
            throw unheard;
        }
    }

    /** As far as the first entry of which no copy is sound. */
    private List<LogFile> fetch(Engine engine, List<Stretch> route, List<PeerEntries> sources) throws IOException {
        List<LogFile> files = new ArrayList<>();
        Path drafts = replica.folder().refill();
        for (Stretch stretch : route) {
            for (long next = stretch.first(); next <= stretch.last(); ) {
                List<LogEntryProto> entries = readAny(sources, stretch, next);
                if (engine.inbound().hearsLeader() || !replica.runs(engine)) {
                    return List.of();
                }
                if (entries.isEmpty()) {
                    return files;
                }
                if (!replica.host().headroom().admits(replica.group(), entries, true)) {
                    throw new IOException("its disk is nearly full");
                }
                Disk.createFolder(drafts);
                files.add(LogFile.write(drafts.resolve("entries-" + next), entries));
                next += entries.size();
            }
        }
        return files;
    }

    private static List<LogEntryProto> readAny(List<PeerEntries> sources, Stretch of, long from) throws IOException {
        for (PeerEntries source : sources) {
            List<LogEntryProto> entries = source.readRemains(of.term(), from, of.last());
            if (!entries.isEmpty()) {
                return entries;
            }
        }
        return List.of();
    }

    private void extend(Engine ended, Position after, List<LogFile> files) throws IOException {
        if (ended.last().equals(after)) {
            new LogFolder(replica.folder().segments()).extend(files);
            LOG.warn(
                    "Pieced entries {} to {} of {} together from its replicas' files",
                    after.index() + 1,
                    files.get(files.size() - 1).last(),
                    replica.group());
        }
    }
}
