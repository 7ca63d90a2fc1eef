package dev.switchyard.core.partition;

import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.protocol.Bytes;
import java.util.HashSet;
import java.util.Set;

/**
 * The identities that a batch has every replica remember anew. A duplicate may bear a later time than the event that
 * counted. If its identity were forgotten with that event, the same record would later pass for one that never counted.
 */
final class Renewals {
    /** About 8 MB of log and files. A duplicate past these is answered all the same, since one that waited could count again. */
    private static final int MOST_WITHOUT_ROOM = 250_000;

    private record Identity(long high, long low) {}

    private Set<Identity> distinct = new HashSet<>();
    private Fingerprints all = new Fingerprints();
    private int claimed;
    private long left = Long.MAX_VALUE;

    void beginRun(boolean lacksRoom) {
        left = lacksRoom ? Math.min(left, MOST_WITHOUT_ROOM) : Long.MAX_VALUE;
    }

    boolean tryAdd(long high, long low) {
        if (left == 0) {
            return false;
        }
        if (distinct.add(new Identity(high, low))) {
            all.add(high, low);
            left--;
        }
        return true;
    }

    /** Ends a run. The store's claims and the draft's list must stay in the same order. */
    void claim(IdentityLookup identities, Draft draft) {
        if (claimed == all.size()) {
            return;
        }
        Fingerprints added = new Fingerprints();
        for (; claimed < all.size(); claimed++) {
            added.add(all.high(claimed), all.low(claimed));
        }
        identities.claimAgain(added);
        draft.fingerprints.addAll(added);
    }

    /** Ends the batch. */
    Bytes take() {
        if (claimed == 0) {
            return Bytes.EMPTY;
        }
        Bytes taken = all.toBytes(Integer.MAX_VALUE);
        distinct = new HashSet<>();
        all = new Fingerprints();
        claimed = 0;
        return taken;
    }

    int bytes() {
        return all.size() * Fingerprints.BYTES;
    }
}
