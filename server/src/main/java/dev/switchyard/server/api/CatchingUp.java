package dev.switchyard.server.api;

import dev.switchyard.core.control.leader.Status;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Says whether one node has caught up since its start. Other nodes' replicas do not count, or one dead machine would keep
 * every node that restarts out of service.
 */
final class CatchingUp {
    private final String node;
    private final Supplier<CompletableFuture<Status>> control;
    private @Nullable CompletableFuture<Optional<String>> last;

    CatchingUp(String node, Supplier<CompletableFuture<Status>> control) {
        this.node = node;
        this.control = control;
    }

    /** Callers need no token, so control is asked once at a time, and never again after nothing was left. */
    synchronized CompletableFuture<Optional<String>> whatIsLeft() {
        if (last == null || (last.isDone() && last.join().isPresent())) {
            last = control.get().thenApply(this::whatIsLeft);
        }
        return last.copy();
    }

    private Optional<String> whatIsLeft(Status status) {
        return Optional.ofNullable(status.degraded())
                .or(() -> status.groups().stream()
                        .filter(this::awaitsThisNode)
                        .findFirst()
                        .map(group -> "this node's replica of " + group.group() + " is not current"))
                .or(() -> status.nodes().stream()
                        .filter(each -> each.name().equals(node) && each.warmingUp())
                        .findAny()
                        .map(own -> "this node is warming up, or has yet to get its leaders back"));
    }

    private boolean awaitsThisNode(Status.Group group) {
        return (group.movingTo() != null && group.movingTo().contains(node))
                || group.replicas().stream()
                        .anyMatch(replica -> replica.node().equals(node) && replica.health() != Status.Health.CURRENT);
    }
}
