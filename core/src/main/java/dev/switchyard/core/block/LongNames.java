package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Limits the text of different long series names that one tenant brings to a log in a minute. Each becomes a row, and
 * all windows wait while the ledger sorts them. It decides who waits, and never what a log means, so a new leader
 * starts from nothing. See journal/ordinary-mistakes.md.
 */
public final class LongNames {
    public static final long LIMIT_BYTES = 64 << 20;
    /** Of tenant and meter together, as they are stored. Names up to this are never counted. */
    private static final int ORDINARY_BYTES = 128;

    public static final String LIMIT = "the limit of " + (LIMIT_BYTES >> 20)
            + " MiB of different long meter names a minute (over " + ORDINARY_BYTES + " bytes with the tenant's)";

    private static final long STRETCH_S = 60;
    /** A tenant's first names are not remembered, so that few logs need the table. They come on top of the limit. */
    private static final long UNREMEMBERED_BYTES = 4 << 20;
    /** The tenant that has been quiet longest is forgotten, which can only let more in. */
    private static final int MOST_TENANTS = 4096;
    /** Twice the names that one tenant can bring, less room for the array's header, which would take a second region of the heap. */
    private static final int SLOTS = (int) (2 * LIMIT_BYTES / ORDINARY_BYTES) - 16;

    private static final int MOST_PROBES = 64;

    private final IdentityKey key;
    private final Map<Long, long[]> bytesByTenant = new LinkedHashMap<>(16, 0.75f, true);
    /** Hashes of the names counted in this stretch. The numbering cannot tell: it may start again with every batch. */
    private int @Nullable [] counted;

    private long stretch;
    private boolean waived;

    public LongNames(IdentityKey key) {
        this.key = key;
    }

    public void advance(long logTimeS) {
        if (logTimeS / STRETCH_S != stretch) {
            stretch = logTimeS / STRETCH_S;
            bytesByTenant.clear();
            counted = null;
        }
    }

    /** While this holds, names are counted but none has to wait. */
    public void waive(boolean isWaived) {
        waived = isWaived;
    }

    /** Whether a series of so many bytes, which has this hash and no number, may get one. */
    boolean admits(Bytes tenant, int length, long high, long low) {
        if (length <= ORDINARY_BYTES) {
            return true;
        }
        long[] bytes = bytesOf(tenant);
        if (bytes[0] < UNREMEMBERED_BYTES) {
            bytes[0] += length;
            return true;
        }
        int[] table = counted == null ? new int[SLOTS] : counted;
        counted = table;
        int mark = (int) low | 1;
        int slot = slotOf(table, high, mark);
        if (table[slot] == mark) {
            return true;
        }
        if (!waived && bytes[0] >= UNREMEMBERED_BYTES + LIMIT_BYTES) {
            return false;
        }
        table[slot] = mark;
        bytes[0] += length;
        return true;
    }

    private long[] bytesOf(Bytes tenant) {
        long hash = key.series.high().hashBytesToLong(tenant.array(), tenant.offset(), tenant.length());
        long[] bytes = bytesByTenant.computeIfAbsent(hash, absent -> new long[1]);
        if (bytesByTenant.size() > MOST_TENANTS) {
            bytesByTenant.remove(bytesByTenant.keySet().iterator().next());
        }
        return bytes;
    }

    /** The mark's slot or a free one; in a crowded table, one to overwrite. */
    private static int slotOf(int[] table, long hash, int mark) {
        int slot = Math.floorMod(hash, SLOTS);
        for (int probe = 0; probe < MOST_PROBES && table[slot] != 0 && table[slot] != mark; probe++) {
            slot = (slot + 1) % SLOTS;
        }
        return slot;
    }
}
