package dev.switchyard.server.control;

import dev.switchyard.core.archive.ArchiveException;
import dev.switchyard.core.archive.ArchiveOwner;
import dev.switchyard.core.archive.ObjectStore;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.cluster.ArchiveUrl;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.storage.objects.ObjectStores;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Claims a new archive before control hears of it, so that a wrong place is refused, and holds up no log. */
final class ArchiveClaim {
    private static final long PATIENCE_S = 8;

    private ArchiveClaim() {}

    /** Why the command's archive cannot be used; empty if it can, or names none. */
    static CompletableFuture<Optional<String>> objection(Command command, Charter charter, Timeline timeline) {
        String url = command instanceof Command.SetRetention retention ? retention.archive() : null;
        if (url == null || url.equals(ArchiveUrl.OFF)) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        ArchiveOwner owner = ArchiveOwner.of(charter, timeline);
        if (owner == null) {
            return CompletableFuture.completedFuture(
                    Optional.of("the logs have not begun; name the archive once the cluster is restored"));
        }
        return CompletableFuture.supplyAsync(
                        () -> claim(url, owner),
                        task -> new DefaultThreadFactory("archive-claim", true)
                                .newThread(task)
                                .start())
                .completeOnTimeout(Optional.of(url + " does not answer"), PATIENCE_S, TimeUnit.SECONDS);
    }

    private static Optional<String> claim(String url, ArchiveOwner owner) {
        try (ObjectStore store = ObjectStores.open(url)) {
            owner.claim(store);
            return Optional.empty();
        } catch (ArchiveException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }
}
