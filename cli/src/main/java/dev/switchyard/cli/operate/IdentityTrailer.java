package dev.switchyard.cli.operate;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.core.partition.CarriedIdentities;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.MalformedException;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The identities that follow the history in a planned move's backup. They go to the logs and not to the ledger, and may
 * be many gigabytes, so they lie apart and are read a piece at a time.
 *
 * <pre>
 * piece   length:4 checksum:4 log identities
 * footer  a piece with only where the history ends:8 logs:8 forgottenThroughS:8, then a mark whose last byte tells whether it is used
 * </pre>
 *
 * @param historyBytes where it begins
 * @param logs how many the old cluster had
 * @param forgottenThroughS it has the identity of every counted event with a later time
 */
record IdentityTrailer(Path file, long historyBytes, int logs, long forgottenThroughS) {
    private static final byte[] MARK = "switchyard identities\n".getBytes(UTF_8);
    private static final byte USED = '!';
    private static final int HEAD_BYTES = 2 * Integer.BYTES;
    private static final int FOOTER_BYTES = HEAD_BYTES + 3 * Long.BYTES + MARK.length;
    private static final int MAX_PIECE_BYTES = 16 << 20;

    /** @param position where it ends in the file */
    record Piece(int log, CarriedIdentities identities, long position) {}

    static void writePiece(int log, CarriedIdentities identities, OutputStream out) throws IOException {
        write(identities.write(new Encoder().putVarint(log)).bytes(), out);
    }

    static void writeFooter(long historyBytes, int logs, long forgottenThroughS, OutputStream out) throws IOException {
        write(
                new Encoder()
                        .putFixed(historyBytes)
                        .putFixed(logs)
                        .putFixed(forgottenThroughS)
                        .bytes(),
                out);
        out.write(MARK);
    }

    private static void write(Bytes body, OutputStream out) throws IOException {
        DataOutputStream data = new DataOutputStream(out);
        data.writeInt(body.length());
        data.writeInt(checksum(body));
        data.write(body.array(), body.offset(), body.length());
    }

    /** Null if the file has none. One that has lost its footer then fails as a history with bytes after its end. */
    static @Nullable IdentityTrailer of(Path file) throws IOException {
        try (RandomAccessFile in = new RandomAccessFile(file.toFile(), "r")) {
            if (!endsWithMark(in)) {
                return null;
            }
            in.seek(in.length() - FOOTER_BYTES);
            Decoder footer = read(in);
            return new IdentityTrailer(file, footer.getFixed(), (int) footer.getFixed(), footer.getFixed());
        }
    }

    /** Whether some cluster has gone on from the file, or from the one that it was copied from. */
    static boolean isUsed(Path file) throws IOException {
        try (RandomAccessFile in = new RandomAccessFile(file.toFile(), "r")) {
            return endsWithMark(in, USED);
        }
    }

    /** It changes one byte, so no crash can damage the file. */
    static void markUsed(Path file) throws IOException {
        try (RandomAccessFile out = new RandomAccessFile(file.toFile(), "rwd")) {
            if (endsWithMark(out)) {
                out.seek(out.length() - 1);
                out.write(USED);
            }
        }
    }

    private static boolean endsWithMark(RandomAccessFile in) throws IOException {
        return endsWithMark(in, MARK[MARK.length - 1]) || endsWithMark(in, USED);
    }

    private static boolean endsWithMark(RandomAccessFile in, byte last) throws IOException {
        if (in.length() < FOOTER_BYTES) {
            return false;
        }
        byte[] start = new byte[MARK.length - 1];
        in.seek(in.length() - MARK.length);
        in.readFully(start);
        return Arrays.equals(start, Arrays.copyOf(MARK, start.length)) && in.readByte() == last;
    }

    /** Gives every piece in order, and throws {@link MalformedException} at one that is damaged. */
    void forEach(Consumer<Piece> taker) throws IOException {
        try (RandomAccessFile in = new RandomAccessFile(file.toFile(), "r")) {
            for (in.seek(historyBytes); in.getFilePointer() != in.length() - FOOTER_BYTES; ) {
                Decoder body = read(in);
                taker.accept(new Piece(body.getInt(), CarriedIdentities.read(body), in.getFilePointer()));
            }
        }
    }

    private static Decoder read(RandomAccessFile in) throws IOException {
        long leftBytes = in.length() - in.getFilePointer() - HEAD_BYTES;
        int length = leftBytes < 0 ? -1 : in.readInt();
        if (length <= 0 || length > Math.min(MAX_PIECE_BYTES, leftBytes)) {
            throw new MalformedException("its identities are damaged or cut short");
        }
        int checksum = in.readInt();
        byte[] body = new byte[length];
        in.readFully(body);
        if (checksum != checksum(Bytes.of(body))) {
            throw new MalformedException("its identities fail their checksum");
        }
        return new Decoder(Bytes.of(body));
    }

    private static int checksum(Bytes body) {
        CRC32C crc = new CRC32C();
        crc.update(body.array(), body.offset(), body.length());
        return (int) crc.getValue();
    }
}
