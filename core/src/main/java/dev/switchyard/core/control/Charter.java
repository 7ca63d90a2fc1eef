package dev.switchyard.core.control;

import dev.switchyard.protocol.Settings;
import java.util.List;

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
        boolean awaitsRestore) {
    /** The newest that this release reads. */
    public static final int FORMAT = 2;

    /** The oldest format that can say it: a reader of format 1 would take a sharded ledger for a single group. */
    public static int formatFor(Settings settings) {
        return settings.ledgerShards() == 1 ? 1 : FORMAT;
    }

    /** Of a cluster with no past. */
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
                false);
    }
}
