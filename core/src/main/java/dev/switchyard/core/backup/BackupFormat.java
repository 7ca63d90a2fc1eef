package dev.switchyard.core.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.backup.BackupRecord.Adjusted;
import dev.switchyard.core.backup.BackupRecord.End;
import dev.switchyard.core.backup.BackupRecord.Sealed;
import dev.switchyard.core.backup.BackupRecord.Start;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The bytes of a backup: a preamble with the format's version, then one frame for each record. A frame is a word with
 * its record's length and CRC-32C, that word's complement, and the record.
 */
public final class BackupFormat {
    /** One call for the next frames gets about this much. */
    public static final int PAGE_BYTES = 2 << 20;

    /** The second added adjustments, and the third an era's holds and corrections, the logs that are ahead, what is unfinished and whether late events are left. The fourth added lost corrections, waiting backfills and whether the cluster was closed. */
    private static final int FILE_FORMAT = 4;

    /** What a command says that it knows. It writes a file's first record itself, and would drop what the second cluster version added. */
    public static final int FORMAT = 5;

    private static final byte[] MAGIC = "switchyard backup\n".getBytes(UTF_8);
    static final int PREAMBLE_BYTES = MAGIC.length + 1;
    static final int FRAME_HEAD_BYTES = 2 * Long.BYTES;
    private static final int MAX_RECORD_BYTES = 256 << 20;
    private static final int START = 1;
    private static final int SEALED = 2;
    private static final int END = 3;
    private static final int ADJUSTED = 4;
    private static final int SEALED_PART = 5;

    private BackupFormat() {}

    public static int neededAt(int clusterVersion) {
        return clusterVersion < ClusterVersion.SECOND ? FILE_FORMAT : FORMAT;
    }

    public static Bytes preamble() {
        return new Encoder().putRaw(Bytes.of(MAGIC)).putByte(FILE_FORMAT).bytes();
    }

    static void checkPreamble(Bytes bytes) {
        if (!Arrays.equals(bytes.array(), bytes.offset(), bytes.offset() + MAGIC.length, MAGIC, 0, MAGIC.length)) {
            throw new MalformedException("it is not a Switchyard backup");
        }
        Decoder in = new Decoder(bytes);
        in.skip(MAGIC.length);
        in.expectFormat(Math.max(1, Math.min(FILE_FORMAT, bytes.array()[in.position()])), "the backup");
    }

    public static void writeFrame(BackupRecord record, Encoder out) {
        Encoder body = new Encoder();
        if (record instanceof Sealed sealed) {
            sealed.header().write(body.putByte(sealed.isWhole() ? SEALED : SEALED_PART));
            body.putList(sealed.blocks(), body::putBytes);
            if (!sealed.isWhole()) {
                body.putVarint(sealed.part()).putBoolean(sealed.last());
            }
        } else if (record instanceof Adjusted adjusted) {
            adjusted.block().write(body.putByte(ADJUSTED));
        } else {
            body.putByte(record instanceof Start ? START : END).putJson(record);
        }
        long word = wordOf(body.bytes());
        out.putFixed(word).putFixed(~word).putRaw(body.bytes());
    }

    public static Bytes frame(BackupRecord record) {
        Encoder out = new Encoder();
        writeFrame(record, out);
        return out.bytes();
    }

    /** The length of the frame that begins with this head. */
    static int frameBytes(Bytes head) {
        Decoder in = new Decoder(head);
        long word = in.getFixed();
        if (word != ~in.getFixed() || word >>> 32 > MAX_RECORD_BYTES) {
            throw new MalformedException("a record's length is damaged");
        }
        return FRAME_HEAD_BYTES + (int) (word >>> 32);
    }

    public static List<BackupRecord> readFrames(Bytes frames) {
        List<BackupRecord> records = new ArrayList<>();
        for (int at = frames.offset(); at < frames.end(); ) {
            int length = frameBytes(new Bytes(frames.array(), at, frames.end() - at));
            records.add(readFrame(new Bytes(frames.array(), at, length)));
            at += length;
        }
        return records;
    }

    static BackupRecord readFrame(Bytes frame) {
        Decoder head = new Decoder(frame);
        long word = head.getFixed();
        head.getFixed();
        Bytes body = head.getRest();
        if (word != wordOf(body)) {
            throw new MalformedException("a record fails its checksum");
        }
        Decoder in = new Decoder(body);
        return switch (in.getByte()) {
            case START -> in.getJson(Start.class);
            case SEALED -> new Sealed(WindowHeader.read(in), in.getList(Decoder::getBytes));
            case SEALED_PART ->
                new Sealed(WindowHeader.read(in), in.getList(Decoder::getBytes), in.getInt(), in.getBoolean());
            case ADJUSTED -> new Adjusted(AdjustmentBlock.read(in));
            case END -> in.getJson(End.class);
            default -> throw new MalformedException("a record is of an unknown kind");
        };
    }

    private static long wordOf(Bytes body) {
        CRC32C crc = new CRC32C();
        crc.update(body.array(), body.offset(), body.length());
        return (long) body.length() << 32 | crc.getValue();
    }
}
