package dev.switchyard.server.ingest.refused;

import dev.switchyard.core.refusal.ListCheck;
import dev.switchyard.core.refusal.ListEnd;
import dev.switchyard.core.refusal.Refusal;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.storage.refusal.RefusalFiles;
import dev.switchyard.storage.refusal.RefusalReader;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One list of one replica. Only the thread of its node's {@link ListRoom} calls these methods. */
final class KeptList {
    final RefusalFiles files;
    volatile ListEnd applied = ListEnd.START;
    /** It can be built again, so it gives way when the heap is short. */
    SoftReference<RefusalIndex> index = new SoftReference<>(null);
    /** Settlements hold their keys, so building it hashes nothing. */
    private SoftReference<RefusalIndex> settlements = new SoftReference<>(null);

    /** The same, for the thread that answers questions. */
    SoftReference<RefusalIndex> settlementsForSweeps = new SoftReference<>(null);

    private @Nullable Unbilled holding;

    /** The event that kept the oldest file when the list had so many settlements and checks. */
    private record Unbilled(Refusal late, boolean vouched, long settlementBytes) {}

    KeptList(RefusalFiles files) {
        this.files = files;
    }

    /**
     * What was adopted takes no room, since earlier releases stored it compressed, and all of it must fit. Nor do
     * settlements, or billing a full list would fill it further.
     */
    long usedBytes() {
        ListEnd end = applied;
        return Math.max(0, files.refusalBytes(end) - end.adoptedBytes());
    }

    /**
     * Drops the late list's oldest file, unless it is the only one.
     *
     * @param mustStay whether an event that has not been billed keeps its file, though no check vouches for it
     * @return the file's records, unless it stays
     */
    Optional<Bytes> dropOldestLate(Predicate<Refusal> mustStay) throws IOException {
        ListEnd end = applied;
        if (!files.hasSeveral()
                || (holding != null
                        && holding.settlementBytes == end.settlementBytes()
                        && (holding.vouched || mustStay.test(holding.late)))) {
            return Optional.empty();
        }
        holding = null;
        RefusalIndex billed =
                Objects.requireNonNullElseGet(settlements.get(), () -> new RefusalIndex(Refusal::isSettled));
        settlements = new SoftReference<>(billed);
        RefusalKeys keys = new RefusalKeys();
        try (RefusalReader records = files.read(end)) {
            if (records.start() == records.end()) {
                return Optional.empty();
            }
            Bytes oldest = records.recordsFrom(records.start());
            if (records.start() + oldest.length() == records.end()) {
                return Optional.empty(); // After a start, the file can go on past what is applied.
            }
            if (end.settlementBytes() + end.adoptedBytes() > 0) {
                billed.catchUp(records, keys);
            }
            IndexedList list = new IndexedList(records, billed, keys, Long.MIN_VALUE);
            long lost = records.dropped() - end.skipped();
            ListCheck check = list.check();
            for (Decoder in = new Decoder(oldest); in.hasMore(); ) {
                long position = records.start() + in.position() - oldest.offset();
                Refusal refusal = Refusal.read(in);
                if (refusal.isAttempt() && !list.isBilled(refusal)) {
                    boolean vouched = !check.equals(ListCheck.NONE)
                            && check.clearBeforeS(refusal, position) != ListCheck.UNKNOWN_S;
                    if (vouched || mustStay.test(refusal)) {
                        Bytes own = Bytes.of(refusal.event().copy());
                        holding = new Unbilled(
                                new Refusal(refusal.atS(), refusal.code(), "", false, own),
                                vouched,
                                end.settlementBytes());
                        return Optional.empty();
                    }
                    lost++;
                }
            }
            return files.dropOldest(lost) ? Optional.of(oldest) : Optional.empty();
        }
    }

    /** Gives the records from there on, a file at a time. Returns where they end. */
    long readFrom(long position, Consumer<Bytes> reader) throws IOException {
        ListEnd end = applied;
        if (position < end.bytes()) {
            try (RefusalReader records = files.read(end)) {
                for (long at = Math.max(position, records.start()); at < records.end(); ) {
                    Bytes some = records.recordsFrom(at);
                    reader.accept(some);
                    at += some.length();
                }
            }
        }
        return end.bytes();
    }
}
