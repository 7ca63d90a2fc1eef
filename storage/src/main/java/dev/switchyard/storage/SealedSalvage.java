package dev.switchyard.storage;

import dev.switchyard.core.spill.Page;
import dev.switchyard.core.spill.Source;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.DamageException;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Writes a damaged snapshot's sealed history anew. Replicas share no file and may cut pages differently, but a sealed window
 * never changes. So a window whose rows cannot be read comes whole from a peer's snapshot, whatever its age. Headers and
 * adjustments do depend on that age, and must all be readable.
 */
public final class SealedSalvage {
    private SealedSalvage() {}

    /** Only whole windows are kept, so the snapshot must not be from the middle of a restore. Its other files are linked. */
    public static void run(Path ownSnapshot, Path peersSnapshot, Path into) throws IOException {
        Path work = into.resolve("work");
        try (RocksSealedStore own = RocksSealedStore.openDamaged(work.resolve("own"), ownSnapshot);
                RocksSealedStore peers = RocksSealedStore.openDamaged(work.resolve("peers"), peersSnapshot);
                RocksSealedStore sound = RocksSealedStore.open(work.resolve("sound"), null)) {
            own.forEachOf(SealedKeys.HEADER, (key, stored) -> {
                Window window = SealedKeys.windowOf(key);
                Decoder in = new Decoder(stored);
                long position = in.getSigned();
                Bytes header = in.getRest();
                sound.put(
                        window,
                        position,
                        header,
                        isReadable(own, window) ? pagesOf(own, window) : pagesOf(peers, window, header));
            });
            own.forEachOf(
                    SealedKeys.ADJUSTMENT,
                    (key, value) -> sound.adjustments().put(SealedKeys.adjustmentOf(key), value));
            sound.snapshotTo(into);
        } catch (UncheckedIOException e) {
            throw e.getCause();
        } finally {
            Folders.delete(work);
        }
        for (Path file : Folders.list(ownSnapshot, "")) {
            if (!file.getFileName().toString().startsWith(RocksSealedStore.SNAPSHOT_PREFIX)) {
                Files.createLink(into.resolve(file.getFileName()), file);
            }
        }
    }

    private static boolean isReadable(RocksSealedStore store, Window window) {
        try {
            pagesOf(store, window).forEach(page -> {});
            return true;
        } catch (UncheckedIOException e) {
            if (!DamageException.isDamage(e)) {
                throw e;
            }
            return false;
        }
    }

    private static Source<Page> pagesOf(RocksSealedStore store, Window window, Bytes header) {
        Bytes theirs = store.header(window);
        if (theirs == null || !Arrays.equals(header.copy(), theirs.copy())) {
            throw new UncheckedIOException(new IOException("the peer lacks " + window));
        }
        return pagesOf(store, window);
    }

    private static Source<Page> pagesOf(RocksSealedStore store, Window window) {
        return store.rows(window).pages(BucketSet.ALL);
    }
}
