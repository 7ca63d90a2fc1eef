package dev.switchyard.core.partition;

import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Verdict;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a node has found out about events that are older than its logs' memory of identities. A leader asks only about an event
 * that it would refuse as one that may have counted. Each finding stays true, so it holds for any log and any leader, and losing
 * one only costs finding it again. Any thread may use it.
 */
public final class Vouchers {
    /** With its key and its place in the table. */
    private static final int BYTES_EACH = 128;

    /** An identity with one time. What is known of one time says nothing of a copy that counted long before, with another. */
    public record Key(long high, long low, long timeNanos) {
        public long timeS() {
            return Math.floorDiv(timeNanos, EventFormat.NANOS_PER_SECOND);
        }
    }

    public sealed interface Finding {}

    /** No copy of the event was accepted before this log time. */
    public record Clear(long beforeS) implements Finding {}

    /** A log or the archive has a copy. */
    public record Counted() implements Finding {}

    /** The logs are being searched for it. */
    public record Sought() implements Finding {}

    /** At that moment, neither the logs nor the archive reached back to that log time. */
    public record NoRecord(long fromS, long atMs) implements Finding {}

    private final Map<Key, Finding> findings;
    /** Spares a flood of old events the lock. */
    private volatile boolean empty = true;

    public Vouchers(long roomBytes) {
        findings = new LinkedHashMap<>() {
            @Override
            protected boolean removeEldestEntry(Map.Entry<Key, Finding> eldest) {
                return size() > roomBytes / BYTES_EACH;
            }
        };
    }

    /**
     * A listed event with this time or an earlier one needs a voucher. A copy can be backfilled with any time, so the forgotten
     * times do not bound it. But it came after the listing, which was over {@code latenessS} after the listed time.
     */
    public static long neededForListedThroughS(long forgottenThroughS, long rememberedSinceS, long latenessS) {
        return forgottenThroughS == Long.MIN_VALUE
                ? Long.MIN_VALUE
                : Math.max(forgottenThroughS, Math.max(rememberedSinceS, 0) - latenessS);
    }

    public synchronized @Nullable Finding get(Key key) {
        return findings.get(key);
    }

    /** Null forgets what was found. */
    public synchronized void put(Key key, @Nullable Finding finding) {
        findings.remove(key);
        if (finding != null) {
            findings.put(key, finding);
        }
        empty = findings.isEmpty();
    }

    public synchronized void clear() {
        findings.clear();
        empty = true;
    }

    /**
     * The code for an event that no store holds, and whose time they have forgotten.
     *
     * @param formerlySinceS as {@link IdentityLookup#rememberedSinceS}, for the logs that took its bucket before a widening
     */
    byte judge(Fingerprints run, int event, long timeNanos, IdentityLookup own, long formerlySinceS) {
        if (empty) {
            return Verdict.MAY_HAVE_COUNTED;
        }
        Key key = new Key(run.high(event), run.low(event), timeNanos);
        Finding finding = get(key);
        if (finding == null || key.timeS() <= own.inheritedThroughS()) {
            return Verdict.MAY_HAVE_COUNTED;
        } else if (finding instanceof Clear clear) {
            boolean noGap = clear.beforeS >= Math.max(own.rememberedSinceS(), formerlySinceS);
            return noGap ? Verdict.TOO_LATE.code() : Verdict.MAY_HAVE_COUNTED;
        } else if (finding instanceof Counted) {
            return Verdict.DUPLICATE.code();
        }
        return finding instanceof Sought ? Verdict.UNKNOWN.code() : Verdict.MAY_HAVE_COUNTED;
    }
}
