package dev.switchyard.server.restore;

import dev.switchyard.core.archive.ArchiveException;
import dev.switchyard.core.archive.ArchiveOwner;
import dev.switchyard.core.archive.ObjectStore;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.restore.Revival;
import dev.switchyard.core.restore.StateCut;
import dev.switchyard.storage.objects.ObjectStores;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The archive that a cluster is to write once it is restored from that cut. Trouble with its store never holds up the restore. */
record OwnArchive(Charter founded, StateCut cut) {
    private static final Logger LOG = LoggerFactory.getLogger(OwnArchive.class);

    /**
     * A restored cluster keeps the lost one's first tick, so two that are restored with one charter would pass for the same. The second
     * would write on in the archive of the first, whose events it has been sent again.
     */
    void requireUnusedCharter() {
        boolean isAncestor = Revival.archivesBehind(cut, "").stream()
                .anyMatch(lost -> lost.getClusterId().equals(founded.clusterId()));
        if (isAncestor || isWritten()) {
            throw ArchiveException.lasting(
                    "an earlier cluster ran with this one's charter, and their archives could not be told apart;"
                            + " found the cluster with a new `init` or `up`, and an empty place for its archive");
        }
    }

    private boolean isWritten() {
        String url = founded.retention().archive();
        if (url == null) {
            return false;
        }
        try (ObjectStore store = ObjectStores.open(url)) {
            // An earlier try of this restore may have left the claim, but nothing else.
            return owner().equals(ArchiveOwner.of(store))
                    && !(store.list("logs/").isEmpty() && store.list("state/").isEmpty());
        } catch (ArchiveException e) {
            LOG.warn("Cannot see whether the new archive is empty: {}", e.getMessage());
            return false;
        }
    }

    /** A node claims its charter's archive only while its first log is whole, which a restored one is not. */
    void claim() {
        String url = founded.retention().archive();
        if (url != null) {
            try (ObjectStore store = ObjectStores.open(url)) {
                owner().claim(store);
            } catch (ArchiveException e) {
                LOG.warn(
                        "Cannot begin the new archive; run `switchyard retention --archive` after the restore: {}",
                        e.getMessage());
            }
        }
    }

    private ArchiveOwner owner() {
        return new ArchiveOwner(founded.clusterId(), cut.getFoundedS());
    }
}
