package dev.switchyard.server.api.reads;

import dev.switchyard.core.backup.Era;
import dev.switchyard.core.backup.History;
import dev.switchyard.core.ledger.FeedPositions;
import dev.switchyard.server.http.ClusterMark;
import dev.switchyard.server.http.Problem;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The cursors of the feeds of changes and adjustments: a position, and a mark of the founding that made it. Two clusters
 * can count through the same positions, so the number alone cannot always tell. Any thread may call it.
 */
public final class FeedCursors {
    /** Where a reader goes on, and how to spell the cursors of its reply. */
    public record Start(long position, LongFunction<String> cursors) {}

    /** @param least no position that it has made is lower */
    private record Founding(ClusterMark mark, long least) {}

    /** @param foundings those that this cluster was restored from, oldest first, and then its own */
    private record Lineage(List<Founding> foundings) {
        boolean takes(@Nullable ClusterMark mark) {
            return mark == null || foundings.stream().anyMatch(founding -> founding.mark.equals(mark));
        }

        /** An inherited position keeps its mark, so that a restored cluster gives the same pages as the old one. */
        ClusterMark markOf(long position) {
            int maker = foundings.size() - 1;
            while (maker > 0 && position < foundings.get(maker).least) {
                maker--;
            }
            return foundings.get(maker).mark;
        }
    }

    private final String clusterId;
    private final IntSupplier clusterVersion;
    private final Supplier<CompletableFuture<Optional<History>>> history;
    private volatile @Nullable Lineage known;

    /** @param history asks the ledger, which has none while it awaits a restore */
    public FeedCursors(
            String clusterId, IntSupplier clusterVersion, Supplier<CompletableFuture<Optional<History>>> history) {
        this.clusterId = clusterId;
        this.clusterVersion = clusterVersion;
        this.history = history;
    }

    /** It fails with 409 for a stranger's cursor. */
    public CompletableFuture<Start> start(@Nullable String after) {
        String cursor = Objects.requireNonNullElse(after, "0");
        long position = positionIn(cursor);
        ClusterMark mark = ClusterMark.in(cursor);
        Lineage last = known;
        CompletableFuture<Optional<Lineage>> lineage = last != null && last.takes(mark)
                ? CompletableFuture.completedFuture(Optional.of(last))
                : history.get().thenApply(this::learn);
        return lineage.thenApply(found ->
                found.map(own -> startIn(own, mark, position)).orElseGet(() -> startUnfounded(mark, position)));
    }

    private static long positionIn(String cursor) {
        try {
            long position = Long.parseLong(ClusterMark.placeIn(cursor));
            if (position >= 0) {
                return position;
            }
        } catch (NumberFormatException e) {
            // It gets the same answer as a negative one.
        }
        throw Problem.badRequest("'after' must be 0, or the 'cursor' of an earlier page");
    }

    /** Before its first tick, the ledger does not know when it was founded. */
    private Optional<Lineage> learn(Optional<History> found) {
        Optional<Lineage> lineage =
                found.filter(past -> past.newest().timeS() > 0).map(past -> lineageOf(past.byCluster()));
        known = lineage.orElse(null);
        return lineage;
    }

    /** An old release's restore did not record the cluster before it, which gave out no marks either. It takes an era for each cluster. */
    private Lineage lineageOf(History past) {
        List<Long> least = FeedPositions.leastOfEach(past);
        List<Founding> foundings = new ArrayList<>();
        for (int i = 0; i < least.size() - 1; i++) {
            Era era = past.eras().get(i);
            if (era.clusterId() != null) {
                foundings.add(new Founding(markOf(era.clusterId(), era.foundedS()), least.get(i)));
            }
        }
        foundings.add(new Founding(markOf(clusterId, past.foundedS()), least.get(least.size() - 1)));
        return new Lineage(foundings);
    }

    /** A cluster that is founded again from its charter keeps its id. */
    private static ClusterMark markOf(String clusterId, long foundedS) {
        return ClusterMark.of(clusterId + " " + foundedS);
    }

    private Start startIn(Lineage lineage, @Nullable ClusterMark mark, long position) {
        if (!lineage.takes(mark)) {
            throw new Problem(
                    409,
                    "this cursor is from another cluster or an earlier founding, and this one was not restored from"
                            + " that; read again from 0");
        }
        return new Start(position, next -> lineage.markOf(next).after(next, clusterVersion.getAsInt()));
    }

    private static Start startUnfounded(@Nullable ClusterMark mark, long position) {
        if (mark != null) {
            throw new Problem(
                    503, "this cluster is still being founded or restored, and cannot tell whose cursor that is");
        }
        return new Start(position, String::valueOf);
    }
}
