package dev.switchyard.storage.objects;

import dev.switchyard.core.archive.ObjectStore;
import dev.switchyard.core.archive.ReadAhead;
import dev.switchyard.core.control.cluster.ArchiveUrl;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Opens the store that an {@link ArchiveUrl} names. */
public final class ObjectStores {
    private static final Duration PATIENCE = Duration.ofMinutes(15);

    private ObjectStores() {}

    /** It makes no call yet. S3's client is loaded only if the URL needs it. */
    public static ObjectStore open(String url) {
        return url.startsWith(ArchiveUrl.S3) ? S3Store.open(url, ObjectStores::setting) : new FolderStore(Path.of(url));
    }

    /**
     * The same, for a restore. A call that the store is too busy for is made again, for up to a quarter of an hour.
     *
     * @param waiting hears why, from any thread, about every ten seconds for each such call
     */
    public static ObjectStore openPatiently(String url, Consumer<String> waiting) {
        return new PatientStore(
                open(url), PATIENCE, waiting, pauseMs -> LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(pauseMs)));
    }

    /** As in AWS's own clients, a system property comes before its variable. */
    private static @Nullable String setting(String property, String variable) {
        String value = System.getProperty(property, System.getenv(variable));
        return value == null || value.isBlank() ? null : value.strip();
    }

    /** Reads ahead on the pool. */
    public static ReadAhead readAhead(Executor pool) {
        return new ReadAhead() {
            @Override
            public <T> Supplier<T> start(Supplier<T> read) {
                CompletableFuture<T> result = CompletableFuture.supplyAsync(read, pool);
                return () -> {
                    try {
                        return result.join();
                    } catch (CompletionException e) {
                        throw e.getCause() instanceof RuntimeException cause ? cause : e;
                    }
                };
            }
        };
    }
}
