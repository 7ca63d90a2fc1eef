package dev.switchyard.server.archive;

import dev.switchyard.conversion.archive.ArchivedHistory;
import dev.switchyard.core.archive.ArchiveException;
import dev.switchyard.core.archive.ArchiveOwner;
import dev.switchyard.core.archive.LogArchiver;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.restore.Cutter;
import dev.switchyard.core.restore.StateArchive;
import dev.switchyard.core.restore.StateCut;
import dev.switchyard.core.restore.Upkeep;
import dev.switchyard.server.control.ClusterLink;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a cut every few seconds, sees that the store keeps what they need, and lets the old ones expire. It may go on after a failure. */
final class StateCopy implements Copy {
    private static final Logger LOG = LoggerFactory.getLogger(StateCopy.class);
    /** A quarter of an hour, so that there is one from before most damage. The property is for tests. */
    private static final int KEPT_CUTS = Integer.getInteger("switchyard.keptCuts", 225);
    /** It lists every group's objects. */
    private static final int CUTS_BETWEEN_CHECKS = Math.min(15, KEPT_CUTS);

    private final Charter charter;
    private final ClusterLink link;
    private final NodeArchive archives;
    private final String url;
    private final ArchiveOwner owner;
    private final Cutter.Groups groups;
    private final Consumer<String> waiting;

    private long cutAtS;
    private long throughS;
    private long checkedCut = -CUTS_BETWEEN_CHECKS;
    private CompletableFuture<Void> upkeep = CompletableFuture.completedFuture(null);
    /** What the cut that was last checked lacks. */
    private volatile Optional<String> lacking = Optional.empty();

    /** @param waiting hears why the archive does not get further, though nothing has failed */
    StateCopy(
            Charter charter,
            ClusterLink link,
            NodeArchive archives,
            String url,
            ArchiveOwner owner,
            GroupCalls calls,
            Consumer<String> waiting) {
        this.charter = charter;
        this.link = link;
        this.archives = archives;
        this.url = url;
        this.owner = owner;
        this.waiting = waiting;
        groups = new RemoteGroups(calls, link, url, waiting);
    }

    @Override
    public boolean step() {
        if (link.timeline().timeS() / LogArchiver.SEGMENT_S > cutAtS / LogArchiver.SEGMENT_S) {
            StateArchive archive = archives.state(url);
            owner.require(archive.store());
            if (new Cutter(charter, archive, groups, archives.lost()).cut() instanceof Cutter.Made made) {
                cutAtS = made.cut().getTimeS();
                follow(archive, made.cut());
            }
        }
        return false;
    }

    private void follow(StateArchive archive, StateCut cut) {
        if (cut.getNumber() == 0) { // The place may have been emptied and begun again while it was uploaded.
            lacking = new Upkeep(archive, groups).check(cut);
        }
        if (upkeep.isDone() && (lacking.isPresent() || Math.abs(cut.getNumber() - checkedCut) >= CUTS_BETWEEN_CHECKS)) {
            checkedCut = cut.getNumber();
            upkeep = CompletableFuture.runAsync(
                    () -> keepUp(archive, cut),
                    task -> new DefaultThreadFactory("state-upkeep", true)
                            .newThread(task)
                            .start());
        }
        lacking.ifPresentOrElse(
                what -> waiting.accept(what + ", and cannot be restored until the nodes have uploaded that again."
                        + " No rule of the store may delete its objects"),
                () -> throughS = cut.getArchivedThroughS());
    }

    /** It must not hold up the cuts, as it would if the store allowed no deleting. */
    private void keepUp(StateArchive archive, StateCut cut) {
        try {
            lacking = new Upkeep(archive, groups).check(cut);
            if (lacking.isEmpty() && cut.getNumber() >= KEPT_CUTS) {
                archive.expire(KEPT_CUTS);
                new ArchivedHistory(archive.store(), owner).delete();
            }
        } catch (ArchiveException e) {
            LOG.warn("Old state stays in the archive for now: {}", e.getMessage());
        }
    }

    @Override
    public long sinceS() {
        return 0;
    }

    @Override
    public long throughS() {
        return throughS;
    }
}
