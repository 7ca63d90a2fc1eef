package dev.switchyard.core.ledger;

import dev.switchyard.core.adjustment.AdjustmentKeys;
import dev.switchyard.core.adjustment.SortedStore;
import dev.switchyard.core.revision.Flaw;
import dev.switchyard.core.revision.Revise;
import dev.switchyard.protocol.ClusterVersion;

/**
 * A mark that changes with each {@code declare-current} of a disk that nothing vouches for. Windows that had sealed may then seal
 * again with other rows, so copies of them are void. It outlasts the flaw, which an operator may end before some node has seen it.
 */
final class DeclaredDisks {
    private final SortedStore store;
    private long mark;

    DeclaredDisks(SortedStore store) {
        this.store = store;
        mark = AdjustmentKeys.number(store.get(AdjustmentKeys.DECLARED_DISKS));
    }

    long mark() {
        return mark;
    }

    void notice(Revise step, long timeS, int clusterVersion) {
        if (clusterVersion >= ClusterVersion.THIRD
                && step instanceof Revise.GiveUp lost
                && lost.flaw().cause() == Flaw.Cause.DECLARED_DISK) {
            // A count could repeat, since the old disk may lack an earlier mark too.
            mark = Math.max(mark + 1, timeS);
            store.put(AdjustmentKeys.DECLARED_DISKS, AdjustmentKeys.value(mark));
        }
    }
}
