package dev.switchyard.core.control.cluster;

import dev.switchyard.protocol.GroupId;
import java.util.List;
import java.util.Map;

/**
 * How a node's logs grow, and how far they can. Nodes report it from cluster version 3 on.
 *
 * @param mostIdentities what its memory holds with one log, with two, and with three or more, since it may have to lead one
 * @param sharesDisk with other nodes, so that moving a replica between them would free nothing
 */
public record Growth(Map<GroupId, Log> logs, List<Long> mostIdentities, boolean sharesDisk) {
    /** With its place in an index, which all but the newest have. See {@code journal/identities-for-a-day.md}. */
    public static final int DISK_BYTES_OF_AN_IDENTITY = 17;

    public static final int DISK_BYTES_WITHOUT_INDEX = 11;

    /** @param entries in bytes */
    public record Log(Stock identities, Stock entries) {
        /** How much more disk it will take than now. It may be less. */
        public double moreBytesAfter(double seconds) {
            return entries.after(seconds)
                    - entries.amount()
                    + DISK_BYTES_OF_AN_IDENTITY * (identities.after(seconds) - identities.amount());
        }

        public long settlesS() {
            return Math.max(identities.settlesS(), entries.settlesS());
        }
    }

    public long mostIdentitiesWith(int logCount) {
        return mostIdentities.get(Math.max(1, Math.min(logCount, mostIdentities.size())) - 1);
    }
}
