package dev.switchyard.server.ingest.refused;

import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.raft.gate.BootRecord;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Whose late lists this node has copied, and how much its store has taken, in memory that outlives the process but not the
 * boot. A restart that finds all that on its disk has lost nothing, and so can still stand in for a node that is down.
 */
public final class LateListRecord {
    private final BootRecord record;
    private final BooleanSupplier ranNowhereElse;
    /** Those that earlier processes copied. They count only on proof, and are passed on only then. */
    private final Set<String> earlier = new HashSet<>();

    private Set<String> copied = Set.of();
    private String origins = "";
    private long writes;

    /**
     * @param memory a folder that ends with the boot; null if there is none
     * @param ranNowhereElse whether a peer has borne out that no other machine has held this node's name meanwhile
     */
    public LateListRecord(@Nullable Path memory, BooleanSupplier ranNowhereElse) {
        this.ranNowhereElse = ranNowhereElse;
        record = new BootRecord(memory == null ? null : memory.resolve("late-list"));
        Decoder in = record.read();
        if (in != null) {
            writes = in.getVarint();
            origins = in.getString();
            for (long left = in.getVarint(); left > 0; left--) {
                earlier.add(in.getString());
            }
        }
    }

    /** When the store is opened or found absent, and after each write, before anyone learns of that. */
    synchronized void noteWrites(long inStore) {
        if (inStore < writes) {
            earlier.clear();
        }
        writes = inStore;
        save();
    }

    /** @param members those from which this process has copied the refusals of these origins */
    synchronized void noteCopied(@Nullable Origins kept, Set<String> members) {
        String now = kept == null ? "" : kept.after() + "/" + kept.last();
        if (!now.equals(origins)) {
            earlier.clear();
        }
        origins = now;
        copied = members;
        save();
    }

    /** For a store that is lost. */
    synchronized void forget() {
        earlier.clear();
        copied = Set.of();
        save();
    }

    /** The members that earlier processes have copied. The store must have been read since the start. */
    synchronized Set<String> copiedEarlier() {
        return !earlier.isEmpty() && ranNowhereElse.getAsBoolean() ? Set.copyOf(earlier) : Set.of();
    }

    private void save() {
        Set<String> all = new HashSet<>(copied);
        all.addAll(copiedEarlier());
        Encoder out = new Encoder().putVarint(writes).putString(origins).putVarint(all.size());
        all.forEach(out::putString);
        record.write(out.bytes());
    }
}
