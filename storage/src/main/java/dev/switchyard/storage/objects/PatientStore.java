package dev.switchyard.storage.objects;

import dev.switchyard.core.archive.ArchiveException;
import dev.switchyard.core.archive.ObjectStore;
import dev.switchyard.protocol.Bytes;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Waits out the troubles of a store that {@linkplain ArchiveException#isPassing pass}, for a caller that would otherwise lose its work. S3
 * throttles a busy prefix for minutes while it scales up.
 */
final class PatientStore implements ObjectStore {
    private static final long FIRST_PAUSE_MS = 200;
    private static final long LONGEST_PAUSE_MS = 10_000;

    private final ObjectStore store;
    private final Duration patience;
    private final Consumer<String> waiting;
    private final LongConsumer pause;

    /** @param waiting hears of a call's failures, once its pauses have grown long */
    PatientStore(ObjectStore store, Duration patience, Consumer<String> waiting, LongConsumer pause) {
        this.store = store;
        this.patience = patience;
        this.waiting = waiting;
        this.pause = pause;
    }

    private <T extends @Nullable Object> T insist(Supplier<T> call) {
        long waitedMs = 0;
        for (long pauseMs = FIRST_PAUSE_MS; ; pauseMs = Math.min(LONGEST_PAUSE_MS, 2 * pauseMs)) {
            try {
                return call.get();
            } catch (ArchiveException e) {
                if (!e.isPassing()
                        || waitedMs >= patience.toMillis()
                        || Thread.currentThread().isInterrupted()) {
                    throw e;
                }
                if (pauseMs == LONGEST_PAUSE_MS) {
                    waiting.accept(String.valueOf(e.getMessage()));
                }
            }
            // Many callers are refused together, and should not come back together.
            long drawnMs = ThreadLocalRandom.current().nextLong(pauseMs / 2, pauseMs + 1);
            pause.accept(drawnMs);
            waitedMs += drawnMs;
        }
    }

    @Override
    public boolean create(String key, List<Bytes> parts) {
        return insist(() -> store.create(key, parts));
    }

    @Override
    public @Nullable Bytes read(String key, long offset, int length) {
        return this.<@Nullable Bytes>insist(() -> store.read(key, offset, length));
    }

    @Override
    public List<String> list(String prefix) {
        return insist(() -> store.list(prefix));
    }

    @Override
    public void delete(String key) {
        insist(() -> {
            store.delete(key);
            return key;
        });
    }

    @Override
    public String locate(String key) {
        return store.locate(key);
    }

    @Override
    public void close() {
        store.close();
    }
}
