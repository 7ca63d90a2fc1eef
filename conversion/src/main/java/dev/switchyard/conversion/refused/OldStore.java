package dev.switchyard.conversion.refused;

import dev.switchyard.core.refusal.Refusal;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.DamageException;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Verdict;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.rocksdb.CompactionStyle;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;

/** Reads one list as releases up to 0.4 kept it on each node: in RocksDB, by the same keys as today, after some markers. */
public final class OldStore {
    private static final int FORMAT = 3;

    /** Has only a time and an event, which was too late. */
    private static final int FIRST_FORMAT = 1;

    private static final byte MARKER_TAG = 0;
    private static final int PAGE_BYTES = 4 << 20;

    public record Entry(byte[] key, Refusal refusal) {}

    public interface Pages {
        void take(List<Entry> entries) throws ExecutionException, InterruptedException;
    }

    private OldStore() {}

    /** Returns how many refusals the store had not kept. */
    public static long readAll(Path folder, Pages pages)
            throws RocksDBException, ExecutionException, InterruptedException {
        RocksDB.loadLibrary();
        try (Options options = new Options().setCompactionStyle(CompactionStyle.FIFO);
                RocksDB db = RocksDB.openReadOnly(options, folder.toString());
                RocksIterator cursor = db.newIterator()) {
            long dropped = readMarkers(cursor);
            while (cursor.isValid()) {
                List<Entry> page = new ArrayList<>();
                for (int bytes = 0; cursor.isValid() && bytes < PAGE_BYTES; cursor.next()) {
                    byte[] key = cursor.key();
                    byte[] value = cursor.value();
                    page.add(new Entry(key, decode(key, value)));
                    bytes += key.length + value.length;
                }
                pages.take(page);
            }
            cursor.status();
            return dropped;
        }
    }

    /** Each write left a marker with the counts before and after it, so the first that is left says how many were trimmed. */
    private static long readMarkers(RocksIterator cursor) {
        cursor.seekToFirst();
        boolean marked = cursor.isValid() && cursor.key()[0] == MARKER_TAG;
        long trimmed = marked ? ByteBuffer.wrap(cursor.key()).getLong(1) : 0;
        long skipped = 0;
        for (; cursor.isValid() && cursor.key()[0] == MARKER_TAG; cursor.next()) {
            Decoder totals = open(cursor.value());
            totals.getVarint();
            skipped = totals.getVarint();
        }
        return trimmed + skipped;
    }

    public static boolean isDamage(Exception failure) {
        return DamageException.isDamage(failure)
                || (failure instanceof RocksDBException rocks
                        && rocks.getStatus() != null
                        && rocks.getStatus().getCode() == Status.Code.Corruption);
    }

    private static Decoder open(byte[] value) {
        return new Decoder(Bytes.of(value)).expectFormat(FIRST_FORMAT, FORMAT, "the store of refused events");
    }

    private static Refusal decode(byte[] key, byte[] value) {
        Decoder in = open(value);
        if (value[0] == FIRST_FORMAT) {
            // The releases that wrote it could not tell whether a late event had counted.
            return new Refusal(in.getSigned(), Verdict.MAY_HAVE_COUNTED, "", false, firstFormatEvent(in));
        }
        if (value[0] == FORMAT) {
            in.getString(); // The node that refused it.
        }
        Refusal refusal =
                new Refusal(in.getSigned(), (byte) in.getByte(), in.getString(), in.getBoolean(), in.getBytes());
        return refusal.isSettled() ? Refusal.settled(refusal.atS(), key) : refusal;
    }

    /** Such an event has no head: after its time come its names, its id, its amount and its rest. */
    private static Bytes firstFormatEvent(Decoder in) {
        long timeNanos = in.getFixed();
        Bytes tenant = in.getBytes();
        Bytes meter = in.getBytes();
        Bytes source = in.getBytes();
        Bytes id = in.getBytes();
        if (id.isEmpty()) {
            int uuidAt = in.skip(EventFormat.UUID_BYTES);
            id = Bytes.utf8(EventFormat.idText(in.array(), uuidAt, EventFormat.UUID_BYTES, true));
        }
        Amount value = new Amount();
        value.read(in);
        Encoder event = new Encoder();
        EventFormat.write(event, timeNanos, tenant, meter, source, id, value, in.getBytes());
        return event.bytes();
    }
}
