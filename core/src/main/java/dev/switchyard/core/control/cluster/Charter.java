package dev.switchyard.core.control.cluster;

import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Settings;
import java.util.List;
import java.util.Objects;

/**
 * What every node of a cluster is given: made once, when the cluster is founded, and secret.
 *
 * @param peerSecret what nodes show each other
 * @param operatorTokenHash SHA-256, in hex, of the first operator token
 * @param retention the first retention; the operator can change it later
 * @param tls whether every port speaks TLS
 * @param awaitsRestore whether it continues the history of an earlier cluster, from a backup
 */
public record Charter(
        int format,
        String clusterId,
        String peerSecret,
        long fingerprintKeyHigh,
        long fingerprintKeyLow,
        String operatorTokenHash,
        Settings settings,
        Retention retention,
        boolean tls,
        List<Member> founders,
        boolean awaitsRestore,
        FirstJob firstJob) {
    private static final int LAST_FORMAT_BEFORE_CLUSTER_VERSIONS = 3;

    /** The newest that this release reads. */
    public static final int FORMAT = 6;

    /** What release 0.5 wrote. Such a cluster begins at the first cluster version, whichever release its founders run. */
    public static final int PREVIOUS_FORMAT = 4;

    public Charter {
        firstJob = Objects.requireNonNullElse(firstJob, FirstJob.STOCK);
    }

    /** Each cluster version has a format of its own, so that no older release founds a cluster from a newer charter. */
    public static int formatOf(int firstClusterVersion) {
        return LAST_FORMAT_BEFORE_CLUSTER_VERSIONS + firstClusterVersion;
    }

    /** Whether release 0.4 or an earlier one made it. What it founds must stay what it founded then. */
    public boolean predatesClusterVersions() {
        return format <= LAST_FORMAT_BEFORE_CLUSTER_VERSIONS;
    }

    /** Of its first epoch. Every release that reads the charter must found the same cluster from it. */
    public int firstClusterVersion() {
        return Math.max(ClusterVersion.FIRST, format - LAST_FORMAT_BEFORE_CLUSTER_VERSIONS);
    }

    /** Until a restore has brought the old cluster's identities, a resend with a new time would count again. */
    public boolean beginsClosed() {
        return awaitsRestore && !predatesClusterVersions();
    }

    /** Of a cluster with no past, and the stock job. */
    public Charter(
            int format,
            String clusterId,
            String peerSecret,
            long fingerprintKeyHigh,
            long fingerprintKeyLow,
            String operatorTokenHash,
            Settings settings,
            Retention retention,
            boolean tls,
            List<Member> founders) {
        this(
                format,
                clusterId,
                peerSecret,
                fingerprintKeyHigh,
                fingerprintKeyLow,
                operatorTokenHash,
                settings,
                retention,
                tls,
                founders,
                false,
                FirstJob.STOCK);
    }
}
