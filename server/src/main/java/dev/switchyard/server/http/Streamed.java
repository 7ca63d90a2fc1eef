package dev.switchyard.server.http;

import dev.switchyard.core.spill.Source;
import dev.switchyard.protocol.Bytes;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The rest of a reply, which is made only as fast as it is read.
 *
 * @param release run once, when no part is being made and no more are wanted
 */
public record Streamed(Source<Bytes> parts, Executor threads, Runnable release) {
    /** Empty at the end. */
    CompletableFuture<Bytes> next() {
        return CompletableFuture.supplyAsync(() -> orEmpty(parts.next()), threads);
    }

    public static Bytes orEmpty(@Nullable Bytes part) {
        return part == null ? Bytes.EMPTY : part;
    }
}
