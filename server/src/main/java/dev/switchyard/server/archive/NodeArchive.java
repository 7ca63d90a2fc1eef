package dev.switchyard.server.archive;

import dev.switchyard.core.archive.ArchiveException;
import dev.switchyard.core.archive.ArchiveOwner;
import dev.switchyard.core.archive.ArchivedEvents;
import dev.switchyard.core.archive.ArchivedLog;
import dev.switchyard.core.archive.ObjectStore;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.restore.LostArchive;
import dev.switchyard.core.restore.StateArchive;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.storage.objects.ObjectStores;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** This node's way to the archive that control names, and to those of the clusters that its own was restored from. Without one, it starts no thread and loads no client. */
public final class NodeArchive implements AutoCloseable {
    private static final int READS_AT_ONCE = 16;
    private static final long IDLE_S = 10;

    private final Charter charter;
    private final ClusterLink link;
    private final List<LostArchive> lost;
    private final ThreadPoolExecutor readers = new ThreadPoolExecutor(
            READS_AT_ONCE,
            READS_AT_ONCE,
            IDLE_S,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory("archive-read", true, Thread.MIN_PRIORITY));
    private final Map<String, ObjectStore> stores = new ConcurrentHashMap<>();

    /** @param lost the latest first */
    public NodeArchive(Charter charter, ClusterLink link, List<LostArchive> lost) {
        this.lost = lost;
        this.charter = charter;
        this.link = link;
        readers.allowCoreThreadTimeOut(true);
    }

    /** Null if there is no archive. */
    public @Nullable String url() {
        return link.retention().archive();
    }

    /** Whether there is any to read. */
    public boolean exists() {
        return url() != null || !lost.isEmpty();
    }

    List<LostArchive> lost() {
        return lost;
    }

    /** Null until the first tick. */
    @Nullable
    ArchiveOwner owner() {
        return ArchiveOwner.of(charter, link.fedTimeline());
    }

    ObjectStore store(String url) {
        return stores.computeIfAbsent(url, ObjectStores::open);
    }

    /** With objects that a small heap can hold several of. */
    StateArchive state(String url) {
        return new StateArchive(
                store(url), (int) Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 128));
    }

    /**
     * It blocks. Null if nothing of the log is archived.
     *
     * @param fromS the earliest log time that the caller wants. The result may begin sooner or later.
     */
    public @Nullable ArchivedEvents view(int log, long fromS) {
        String url = url();
        ArchiveOwner owner = owner();
        if (owner == null) {
            return null;
        }
        ArchivedEvents events = null;
        if (url != null) {
            owner.require(store(url));
            events = eventsIn(url, owner, log);
        }
        for (LostArchive earlier : lost) {
            boolean isEnough = events != null && (events.wholeFromS() <= fromS || !events.hasItsBeginning());
            if (isEnough || log >= earlier.getKeptBeforeSCount()) {
                break;
            }
            ArchivedEvents older = eventsIn(earlier, owner.foundedS(), log);
            if (older != null) {
                events = events == null ? older : events.after(older);
            }
        }
        return events;
    }

    private @Nullable ArchivedEvents eventsIn(LostArchive earlier, long foundedS, int log) {
        ArchiveOwner owner = new ArchiveOwner(earlier.getClusterId(), foundedS);
        if (!owner.equals(ArchiveOwner.of(store(earlier.getUrl())))) {
            throw ArchiveException.lasting(
                    "those events are from before a restore, and the lost cluster's archive is no longer in "
                            + earlier.getUrl());
        }
        ArchivedEvents events = eventsIn(earlier.getUrl(), owner, log);
        return events == null ? null : events.before(earlier.getKeptBeforeS(log));
    }

    private @Nullable ArchivedEvents eventsIn(String url, ArchiveOwner owner, int log) {
        return ArchivedEvents.of(new ArchivedLog(store(url), owner, log), ObjectStores.readAhead(readers));
    }

    @Override
    public void close() {
        readers.shutdownNow();
        stores.values().forEach(ObjectStore::close);
    }
}
