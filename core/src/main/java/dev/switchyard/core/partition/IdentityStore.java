package dev.switchyard.core.partition;

import dev.switchyard.core.block.Fingerprints;

/**
 * The identities that one replica of a partition remembers, in generations that each cover a range of log indexes.
 * It stores only what is committed, so whatever survives a restart is right. It compares at least 96 bits before it
 * says yes. One thread uses it.
 */
public interface IdentityStore extends IdentityLookup {
    /** Whether that entry's identities are already held or forgotten, so that a replay can skip them. */
    boolean covers(long index);

    /**
     * Adds to the open generation. If these are not the oldest claims, in their order, then another leader wrote them,
     * and all claims are dropped. The argument may be reused afterwards.
     *
     * @param earliestS no event of theirs has an earlier time
     * @param latestS nor a later one
     */
    void add(Fingerprints identities, long earliestS, long latestS);

    /**
     * Closes the open generation, which covers the entries after the previous one's up to this index. It is called
     * every few seconds, at the same indexes on every replica and in every replay, also for covered indexes.
     *
     * @param keepThrough the partition's count of served seconds through which it must be remembered
     */
    void closeGeneration(long index, long keepThrough, long logTimeS);

    /** Allows it to forget the generations whose {@code keepThrough} is less than this count. It may keep them longer. */
    void forget(long served, long logTimeS);

    /** Whether it has forgotten the identities up to that index. To say no only costs look-ups. */
    default boolean hasForgotten(long index) {
        return false;
    }

    /** It has forgotten every identity that was accepted before this log time. To say an earlier one only costs look-ups. */
    default long forgottenBeforeS() {
        return Long.MIN_VALUE;
    }

    /**
     * Says that no release before 0.3 has run since this log time. Those stored no times with identities, so the first
     * such call is what bounds the times of all that they held or forgot.
     */
    void olderReleaseStoppedBy(long logTimeS);
}
