package dev.switchyard.choice;

import org.jspecify.annotations.Nullable;

/**
 * Where one request's time went. A reply carries it as the W3C's {@code Server-Timing} header:
 * {@code queue;dur=0.0, gateway;dur=4.0, commit;dur=2.0, log;desc=7, node;desc=n3, busy;desc=62}. Not thread-safe.
 */
public final class AckTiming {
    public static final String HEADER = "server-timing";
    public static final int NO_LOG = -1;

    private static final String DURATION = ";dur=";
    private static final String LOG = "log;desc=";
    private static final String NODE = "node;desc=";
    private static final String BUSY = "busy;desc=";

    private final long[] spentUs = new long[Phase.ALL.size()];
    private int log = NO_LOG;
    private String node = "";
    private int busyPercent;

    public AckTiming add(Phase phase, long us) {
        spentUs[phase.index()] += Math.max(0, us);
        return this;
    }

    /** @param slowestNode where the last log's events spent longest, or empty. A header must be able to hold it. */
    public AckTiming waitedFor(int lastLog, String slowestNode) {
        log = lastLog;
        node = slowestNode;
        return this;
    }

    /** @param percent of the answering node's cores */
    public AckTiming busy(int percent) {
        busyPercent = percent;
        return this;
    }

    /** Zero if the node did not say. */
    public int busyPercent() {
        return busyPercent;
    }

    public long us(Phase phase) {
        return spentUs[phase.index()];
    }

    /** The log that answered last, or {@link #NO_LOG}. */
    public int log() {
        return log;
    }

    public String node() {
        return node;
    }

    public long totalUs() {
        long us = 0;
        for (Phase phase : Phase.ALL) {
            us += phase == Phase.SLOWEST ? 0 : us(phase);
        }
        return us;
    }

    /** The time that the request would have spent on other nodes, whichever had taken it. */
    public long elsewhereUs() {
        long us = 0;
        for (Phase phase : Phase.ALL) {
            us += phase.isElsewhere() ? us(phase) : 0;
        }
        return us;
    }

    /** Of the phases on other nodes, the one that took longest. */
    public Phase longestElsewhere() {
        Phase longest = Phase.NETWORK;
        for (Phase phase : Phase.ALL) {
            longest = phase.isElsewhere() && us(phase) > us(longest) ? phase : longest;
        }
        return longest;
    }

    /** In milliseconds, as the standard has it. It leaves out phases that round to nothing, except the queue. */
    public String header() {
        StringBuilder text = new StringBuilder(192);
        for (Phase phase : Phase.ALL) {
            long tenths = (us(phase) + 50) / 100;
            if (tenths > 0 || phase == Phase.QUEUE) {
                text.append(text.isEmpty() ? "" : ", ").append(phase.label()).append(DURATION);
                text.append(tenths / 10).append('.').append(tenths % 10);
            }
        }
        if (log != NO_LOG) {
            text.append(", " + LOG).append(log);
        }
        if (!node.isEmpty()) {
            text.append(", " + NODE).append(node);
        }
        if (busyPercent > 0) {
            text.append(", " + BUSY).append(busyPercent);
        }
        return text.toString();
    }

    /** Passes over what it does not know, since a proxy may add its own. A reply of release 0.6 has no header. */
    public static AckTiming parse(@Nullable String header) {
        AckTiming timing = new AckTiming();
        for (String metric : header == null ? new String[0] : header.split(",", -1)) {
            try {
                timing.take(metric.strip());
            } catch (NumberFormatException another) {
                // Somebody else's metric of the same name.
            }
        }
        return timing;
    }

    private void take(String metric) {
        if (metric.startsWith(LOG)) {
            log = Integer.parseInt(metric.substring(LOG.length()));
        } else if (metric.startsWith(NODE)) {
            node = metric.substring(NODE.length());
        } else if (metric.startsWith(BUSY)) {
            busyPercent = Integer.parseInt(metric.substring(BUSY.length()));
        }
        for (Phase phase : Phase.ALL) {
            int end = phase.label().length();
            if (metric.startsWith(phase.label()) && metric.startsWith(DURATION, end)) {
                add(phase, Math.round(1000 * Double.parseDouble(metric.substring(end + DURATION.length()))));
            }
        }
    }
}
