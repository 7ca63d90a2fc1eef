package dev.switchyard.raft.store;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.DamageException;
import dev.switchyard.protocol.Json;
import dev.switchyard.raft.Disk;
import dev.switchyard.raft.message.Manifest;
import dev.switchyard.raft.message.Peers;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.zip.CRC32C;

/** Pulls a peer's snapshot into a draft, and checks it. It blocks. */
public record SnapshotCopy(Peers peers, Peers.SnapshotOffer offer, Snapshots snapshots) {
    /** Asks the peer to check its own copy, in place of a chunk. */
    public static final long SUSPECT = -1;

    public static final class NoRoomException extends IOException {
        private final long wantedBytes;

        NoRoomException(long wantedBytes) {
            super("this disk has no room for the snapshot");
            this.wantedBytes = wantedBytes;
        }

        /** The free space that the whole copy needs. */
        public long wantedBytes() {
            return wantedBytes;
        }
    }

    public Path run() throws IOException {
        return run(name -> false);
    }

    /** @param unchecked names the files that are taken as they come */
    public Path run(Predicate<String> unchecked) throws IOException {
        Path draft = snapshots.newDraft();
        try {
            long missingBytes = offer.manifest().files().stream()
                    .mapToLong(Manifest.Part::size)
                    .sum();
            // A small snapshot, such as control's, is still taken by a node that is short of disk.
            long reserveBytes = Math.min(missingBytes, Disk.roomyBytes(draft.toFile()));
            long wantedBytes = missingBytes + reserveBytes;
            for (Manifest.Part part : offer.manifest().files()) {
                // A full disk would stop every replica on this node, and others write to it meanwhile.
                if (missingBytes > draft.toFile().getUsableSpace() - reserveBytes) {
                    throw new NoRoomException(wantedBytes);
                }
                copy(part, Snapshots.filesIn(draft), !unchecked.test(part.name()));
                new Parity(draft, part.name()).write();
                missingBytes -= part.size();
            }
            return draft;
        } catch (IOException | RuntimeException e) {
            Disk.delete(draft);
            throw e;
        }
    }

    private void copy(Manifest.Part part, Path folder, boolean checked) throws IOException {
        Path file = folder.resolve(part.name());
        CRC32C crc = new CRC32C();
        long size = 0;
        try (OutputStream output = Files.newOutputStream(file)) {
            while (size < part.size()) {
                Bytes chunk = read(part, size).join();
                if (chunk.isEmpty()) {
                    break;
                }
                output.write(chunk.array(), chunk.offset(), chunk.length());
                crc.update(chunk.array(), chunk.offset(), chunk.length());
                size += chunk.length();
            }
        }
        Disk.sync(file);
        if (!checked) {
            return;
        }
        if (!part.matches(size, crc.getValue())) {
            read(part, SUSPECT).join();
            String fault =
                    size < part.size() ? " ends early; a newer snapshot may have replaced it" : " fails its checksum";
            throw new IOException(part.name() + " from " + offer.from() + fault);
        }
        try {
            snapshots.check(file);
        } catch (IOException e) {
            DamageException.require(e);
            read(part, SUSPECT).join();
            throw new IOException(part.name() + " from " + offer.from() + " fails its own checksums", e);
        }
    }

    private CompletableFuture<Bytes> read(Manifest.Part part, long offset) {
        var request =
                new Peers.SnapshotRead(offer.group(), offer.manifest().last().index(), part.name(), offset);
        return peers.call(offer.from(), Peers.READ_SNAPSHOT, Peers.PATIENT, Json.encode(request));
    }
}
