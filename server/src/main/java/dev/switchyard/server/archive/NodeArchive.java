package dev.switchyard.server.archive;

import dev.switchyard.core.archive.ArchiveOwner;
import dev.switchyard.core.archive.ArchivedEvents;
import dev.switchyard.core.archive.ArchivedLog;
import dev.switchyard.core.archive.ObjectStore;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.storage.objects.ObjectStores;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** This node's way to the archive that control names. Without one, it starts no thread and loads no client. */
public final class NodeArchive implements AutoCloseable {
    private static final int READS_AT_ONCE = 16;
    private static final long IDLE_S = 10;

    private final Charter charter;
    private final ClusterLink link;
    private final ThreadPoolExecutor readers = new ThreadPoolExecutor(
            READS_AT_ONCE,
            READS_AT_ONCE,
            IDLE_S,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory("archive-read", true, Thread.MIN_PRIORITY));
    private final Map<String, ObjectStore> stores = new ConcurrentHashMap<>();

    public NodeArchive(Charter charter, ClusterLink link) {
        this.charter = charter;
        this.link = link;
        readers.allowCoreThreadTimeOut(true);
    }

    /** Null if there is no archive. */
    public @Nullable String url() {
        return link.retention().archive();
    }

    /** Null until the first tick. */
    @Nullable
    ArchiveOwner owner() {
        return ArchiveOwner.of(charter, link.fedTimeline());
    }

    ObjectStore store(String url) {
        return stores.computeIfAbsent(url, ObjectStores::open);
    }

    /**
     * It blocks. Null if nothing of the log is archived.
     *
     * @param fromS the earliest log time that the caller wants. The result may begin sooner or later.
     */
    public @Nullable ArchivedEvents view(int log, long fromS) {
        String url = url();
        ArchiveOwner owner = owner();
        if (url == null || owner == null) {
            return null;
        }
        owner.require(store(url));
        return ArchivedEvents.of(new ArchivedLog(store(url), owner, log), ObjectStores.readAhead(readers));
    }

    @Override
    public void close() {
        readers.shutdownNow();
        stores.values().forEach(ObjectStore::close);
    }
}
