package dev.switchyard.server.archive;

import dev.switchyard.conversion.archive.HistoryArchiver;
import dev.switchyard.core.archive.ArchiveException;
import dev.switchyard.core.archive.ArchiveOwner;
import dev.switchyard.core.archive.ObjectStore;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.server.control.ArchiveProgress;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.partition.StoredLogs;
import dev.switchyard.server.runtime.Loop;
import dev.switchyard.transport.Futures;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a thread copying each log that this node leads, while there is an archive. The first log's leader also makes the
 * cuts; or, until the upgrade from 0.6 is finalized, copies the history as that release does.
 */
public final class Archivers implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Archivers.class);
    private static final long REST_MS = 250;
    private static final long RETRY_MS = 1_000;
    /** Failures that pass sooner are not shown. */
    private static final long LASTING_MS = 5_000;

    private final Charter charter;
    private final ClusterLink link;
    private final HistoryArchiver.Source history;
    private final NodeArchive archive;
    private final StoredLogs logs;
    private final GroupCalls groups;
    private final ArchiveProgress progress;
    private final Set<GroupId> running = ConcurrentHashMap.newKeySet();
    private final ThreadFactory threads = new DefaultThreadFactory("archiver", true);
    private volatile boolean closed;

    public Archivers(
            Charter charter,
            ClusterLink link,
            NodeArchive archive,
            StoredLogs logs,
            HistoryArchiver.Source history,
            ArchiveProgress progress,
            GroupCalls groups) {
        this.groups = groups;
        this.history = history;
        this.charter = charter;
        this.link = link;
        this.archive = archive;
        this.logs = logs;
        this.progress = progress;
    }

    /** Call it at least once a second. It does not block. */
    public void look() {
        String url = archive.url();
        groups.keepEntries(url != null && hasCuts());
        ArchiveOwner owner = url == null ? null : archive.owner();
        if (url == null || owner == null) {
            return;
        }
        if (logs.leads(0) && !hasCuts()) {
            new Duty(GroupId.LEDGER, 0, url, owner, store -> new HistoryCopy(link, history, store, owner)).begin();
        } else if (logs.leads(0) && !running.contains(GroupId.CONTROL)) {
            // What it knows of damage must outlast a failure.
            StateCopy state = new StateCopy(
                    charter, link, archive, url, owner, groups, why -> progress.hasProblem(GroupId.CONTROL, url, why));
            new Duty(GroupId.CONTROL, 0, url, owner, store -> state).begin();
        }
        IntStream.range(0, link.timeline().routing().logs(charter.settings()))
                .filter(logs::leads)
                .forEach(log -> new Duty(
                                GroupId.partition(log),
                                log,
                                url,
                                owner,
                                store -> new LogCopy(charter, link, logs, log, store, owner))
                        .begin());
    }

    private boolean hasCuts() {
        return link.timeline().routing().clusterVersion() >= ClusterVersion.THIRD;
    }

    /** Lasts while this node leads that log, and the archive stays the same. */
    private final class Duty {
        private final GroupId group;
        private final int log;
        private final String url;
        private final ArchiveOwner owner;
        private final Function<ObjectStore, Copy> copies;
        private long throughS;
        private long failingSinceMs = Long.MAX_VALUE;
        private boolean warned;

        Duty(GroupId group, int log, String url, ArchiveOwner owner, Function<ObjectStore, Copy> copies) {
            this.group = group;
            this.log = log;
            this.url = url;
            this.owner = owner;
            this.copies = copies;
        }

        void begin() {
            if (running.add(group)) {
                threads.newThread(this::run).start();
            }
        }

        private boolean lasts() {
            boolean isReplaced = group.equals(GroupId.LEDGER) && hasCuts();
            return !closed && logs.leads(log) && url.equals(archive.url()) && !isReplaced;
        }

        private void run() {
            try {
                while (lasts()) {
                    try {
                        keepUp(copies.apply(open()));
                    } catch (RuntimeException e) {
                        failed(
                                e instanceof ArchiveException
                                        ? String.valueOf(e.getMessage())
                                        : Futures.cause(e).toString());
                    }
                }
            } finally {
                progress.hasProblem(group, url, null);
                running.remove(group);
            }
        }

        /** `retention` claims any archive but the charter's. For that one, only one node does, so that a folder which is not shared shows. */
        private ObjectStore open() {
            ObjectStore store = archive.store(url);
            if (group.equals(GroupId.partition(0))
                    && throughS == 0
                    && logs.extent(log, 0).join().from() != null) {
                owner.claim(store);
            } else {
                owner.require(store);
            }
            return store;
        }

        private void keepUp(Copy copy) {
            if (!group.equals(GroupId.CONTROL)) { // That knows how far the archive reaches only once it has made a cut.
                note(copy);
            }
            while (lasts()) {
                boolean more = copy.step();
                if (copy.throughS() > throughS) {
                    note(copy);
                    progress.hasProblem(group, url, null);
                    failingSinceMs = Long.MAX_VALUE;
                    warned = false;
                }
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(more ? 0 : REST_MS));
            }
        }

        private void note(Copy copy) {
            throughS = copy.throughS();
            progress.reached(group, url, copy.sinceS(), throughS);
        }

        private void failed(String cause) {
            failingSinceMs = Math.min(failingSinceMs, Loop.nowMs());
            if (Loop.nowMs() - failingSinceMs >= LASTING_MS) {
                progress.hasProblem(group, url, cause);
                if (!warned) {
                    LOG.warn("Cannot archive {}, and keeps trying: {}", group, cause);
                }
                warned = true;
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_MS));
        }
    }

    @Override
    public void close() {
        closed = true;
    }
}
