package dev.switchyard.raft.host;

import dev.switchyard.raft.Disk;
import dev.switchyard.raft.message.ReplicaId;
import dev.switchyard.raft.store.LogArchive;
import dev.switchyard.raft.store.LogFile;
import dev.switchyard.raft.store.SegmentReader;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the archived files that a start passed over, and copies damaged ones from a peer. Cutting the log there, as is
 * done for recent files, could lose data: damage that nobody has met yet may lie on the other replicas too.
 */
final class ArchiveKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveKeeper.class);

    private final Engine engine;
    private final LogArchive archive;
    private final Deque<LogArchive.Filed> unchecked;
    private final Set<LogArchive.Filed> damaged = ConcurrentHashMap.newKeySet();

    ArchiveKeeper(Engine engine, LogArchive archive) {
        this.engine = engine;
        this.archive = archive;
        unchecked = new ArrayDeque<>(archive.files());
    }

    void noteDamage(LogArchive.Filed filed) {
        if (damaged.add(filed)) {
            LOG.warn("{} is damaged; it will come from a peer", filed.file().path());
        }
    }

    /** Checks files, newest first, until about that many bytes are read, and returns how many were. */
    long check(long budgetBytes) {
        long bytes = 0;
        while (bytes < budgetBytes && !unchecked.isEmpty()) {
            LogArchive.Filed filed = unchecked.removeLast();
            try {
                LogFile.Intact intact = filed.file().check();
                bytes += intact.bytes();
                if (intact.next() <= filed.file().last() && isKept(filed)) {
                    noteDamage(filed);
                }
            } catch (IOException notNow) {
                unchecked.addLast(filed);
                break;
            }
        }
        return bytes;
    }

    /** One attempt for each damaged file. It blocks. */
    void mend() {
        damaged.removeIf(filed -> !isKept(filed)
                || ReplicaId.nodesOf(engine.members()).stream()
                        .filter(node -> !node.equals(engine.replica().host().node()))
                        .anyMatch(node -> copy(filed, node)));
    }

    private boolean isKept(LogArchive.Filed filed) {
        return filed.equals(archive.find(filed.file().first()));
    }

    private boolean copy(LogArchive.Filed filed, String node) {
        LogFile file = filed.file();
        Path draft = file.path().resolveSibling("draft");
        try {
            try (OutputStream output = Files.newOutputStream(draft)) {
                output.write(SegmentReader.header());
                for (long next = file.first(); next <= file.last(); ) {
                    for (LogEntryProto entry : new PeerEntries(engine.replica(), node).read(next, file.last())) {
                        if (entry.getTerm() != filed.term()) {
                            throw new IOException("its entry " + entry.getIndex() + " is not the one asked for");
                        }
                        output.write(SegmentReader.framed(entry));
                        next++;
                    }
                }
            }
            Disk.sync(draft);
            engine.replica().whileRunning(engine, () -> {
                if (isKept(filed)) {
                    Disk.rename(draft, file.path());
                }
            });
            LOG.info("Copied {} from {}", file.path(), node);
            return true;
        } catch (IOException | RuntimeException e) {
            LOG.debug("Could not copy {} from {}", file.path(), node, e);
            return false;
        }
    }
}
