package dev.switchyard.raft.store;

import dev.switchyard.protocol.DamageException;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.raft.Disk;
import dev.switchyard.raft.message.Manifest;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;

/**
 * Lets a snapshot's file outlast one bad page in each MiB, where no peer has a sound copy. For each such stripe, a file beside the
 * snapshot's own holds the checksums of its pages, and then their exclusive or. It is not synced, since a mend checks its result.
 */
final class Parity {
    private static final int PAGE_BYTES = 4096;
    private static final int STRIPE_BYTES = 256 * PAGE_BYTES;

    private final Path file;
    private final Path parity;

    /** @param snapshot a snapshot's folder, or a draft's */
    Parity(Path snapshot, String name) {
        file = Snapshots.filesIn(snapshot).resolve(name);
        parity = snapshot.resolve("parity").resolve("of-" + name + ".xor");
    }

    /** Returns the file's size and checksum, which it takes in the same pass. */
    Manifest.Part write() throws IOException {
        Files.createDirectories(parity.getParent());
        CRC32C whole = new CRC32C();
        long size = 0;
        try (InputStream in = Files.newInputStream(file);
                var out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(parity)))) {
            byte[] stripe = new byte[(int) Math.min(STRIPE_BYTES, Files.size(file))];
            for (int bytes; (bytes = in.readNBytes(stripe, 0, stripe.length)) > 0; ) {
                byte[] sum = new byte[Math.min(PAGE_BYTES, bytes)];
                for (int at = 0; at < bytes; at += PAGE_BYTES) {
                    int length = Math.min(PAGE_BYTES, bytes - at);
                    out.writeInt(checksum(stripe, at, length));
                    xor(stripe, at, length, sum);
                }
                out.write(sum);
                whole.update(stripe, 0, bytes);
                size += bytes;
            }
        }
        return new Manifest.Part(file.getFileName().toString(), size, whole.getValue());
    }

    /** For a file that is linked to an earlier snapshot's, which has none if an earlier release made it. */
    void linkTo(Parity earlier) throws IOException {
        if (Disk.exists(earlier.parity)) {
            Files.createDirectories(parity.getParent());
            Files.createLink(parity, earlier.parity);
        }
    }

    /** Writes in place, so that all names of the file are mended. Returns whether it has put any page right. */
    boolean mend() throws IOException {
        boolean mended = false;
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            ByteBuffer stored = ByteBuffer.wrap(Files.readAllBytes(parity));
            for (long start = 0; start < channel.size(); start += STRIPE_BYTES) {
                mended |= mendStripe(channel, start, (int) Math.min(STRIPE_BYTES, channel.size() - start), stored);
            }
            Disk.sync(channel, false);
        } catch (IOException e) {
            DamageException.require(e);
        }
        return mended;
    }

    private static boolean mendStripe(FileChannel channel, long start, int bytes, ByteBuffer stored)
            throws IOException {
        int pages = (bytes + PAGE_BYTES - 1) / PAGE_BYTES;
        byte[] sum = new byte[Math.min(PAGE_BYTES, bytes)];
        if (stored.remaining() < pages * Integer.BYTES + sum.length) {
            return false;
        }
        int[] checksums = new int[pages];
        stored.asIntBuffer().get(checksums);
        stored.position(stored.position() + pages * Integer.BYTES).get(sum);

        int bad = -1;
        for (int page = 0; page < pages; page++) {
            byte[] read =
                    read(channel, start + (long) page * PAGE_BYTES, Math.min(PAGE_BYTES, bytes - page * PAGE_BYTES));
            if (checksum(read, 0, read.length) == checksums[page]) {
                xor(read, 0, read.length, sum);
            } else {
                bad = page;
            }
        }
        int length = Math.min(PAGE_BYTES, bytes - bad * PAGE_BYTES);
        if (bad < 0 || checksum(sum, 0, length) != checksums[bad]) {
            return false;
        }
        for (ByteBuffer page = ByteBuffer.wrap(sum, 0, length); page.hasRemaining(); ) {
            channel.write(page, start + (long) bad * PAGE_BYTES + page.position());
        }
        return true;
    }

    /** A page that the disk cannot read comes as zeros. */
    private static byte[] read(FileChannel channel, long position, int length) throws IOException {
        ByteBuffer page = ByteBuffer.allocate(length);
        try {
            channel.read(page, position);
        } catch (IOException e) {
            DamageException.require(e);
        }
        return page.array();
    }

    private static int checksum(byte[] bytes, int from, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, from, length);
        return (int) crc.getValue();
    }

    /** By words, since the compiler cannot tell that the arrays differ, and so would take a byte at a time. */
    private static void xor(byte[] bytes, int from, int length, byte[] into) {
        int whole = length - length % Long.BYTES;
        for (int i = 0; i < whole; i += Long.BYTES) {
            Encoder.putFixedAt(into, i, Decoder.fixedAt(into, i) ^ Decoder.fixedAt(bytes, from + i));
        }
        for (int i = whole; i < length; i++) {
            into[i] ^= bytes[from + i];
        }
    }
}
