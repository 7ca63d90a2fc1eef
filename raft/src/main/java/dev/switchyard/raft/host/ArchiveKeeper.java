package dev.switchyard.raft.host;

import dev.switchyard.raft.Disk;
import dev.switchyard.raft.store.LogArchive;
import dev.switchyard.raft.store.LogFile;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the archived files that a start passed over, and mends damaged ones from its peers. Cutting the log there, as is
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
        damaged.removeIf(filed -> !isKept(filed) || mend(filed));
        if (damaged.isEmpty()) {
            engine.replica().troubles().end(Troubles.Task.MEND);
        }
    }

    private boolean isKept(LogArchive.Filed filed) {
        return filed.equals(archive.find(filed.file().first()));
    }

    /** It keeps the file's sound entries, since the peers' copies of those may be damaged. */
    private boolean mend(LogArchive.Filed filed) {
        LogFile file = filed.file();
        try {
            NavigableMap<Long, LogEntryProto> entries = new TreeMap<>();
            file.visitSound(entry -> entries.put(entry.getIndex(), entry) == null);
            for (long next = file.first(); next <= file.last(); next++) {
                if (!entries.containsKey(next)) {
                    long to = Objects.requireNonNullElse(entries.higherKey(next), file.last() + 1) - 1;
                    fromAnyPeer(filed.term(), next, to).forEach(entry -> entries.put(entry.getIndex(), entry));
                }
            }
            if (entries.values().stream().anyMatch(entry -> entry.getTerm() != filed.term())) {
                throw new IOException("a peer has other entries in place of those in " + file.path());
            }
            LogFile draft = LogFile.write(file.path().resolveSibling("draft"), List.copyOf(entries.values()));
            engine.replica().whileRunning(engine, () -> {
                if (isKept(filed)) {
                    Disk.rename(draft.path(), file.path());
                }
            });
            LOG.info("Mended {} from its peers", file.path());
            return true;
        } catch (IOException | RuntimeException e) {
            engine.replica().troubles().begin(Troubles.Task.MEND, e);
            return false;
        }
    }

    private List<LogEntryProto> fromAnyPeer(long term, long from, long to) throws IOException {
        for (String node : engine.memberNodes()) {
            try {
                List<LogEntryProto> entries =
                        node.equals(engine.replica().host().node())
                                ? List.of()
                                : fromPeer(new PeerEntries(engine.replica(), node), term, from, to);
                if (!entries.isEmpty()) {
                    return entries;
                }
            } catch (CompletionException e) {
                LOG.debug("{} cannot give entry {}", node, from, e);
            }
        }
        throw new IOException("no peer that answers has a sound copy of entry " + from);
    }

    /** Every release answers the first call, but only the second finds entries behind damage. */
    private static List<LogEntryProto> fromPeer(PeerEntries peer, long term, long from, long to) throws IOException {
        try {
            return peer.read(from, to);
        } catch (CompletionException damagedToo) {
            return peer.readRemains(term, from, to);
        }
    }
}
