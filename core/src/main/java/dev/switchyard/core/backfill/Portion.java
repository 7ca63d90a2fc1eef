package dev.switchyard.core.backfill;

import dev.switchyard.core.rows.Commit;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Some backfilled events, as many as a worker takes at once, and what each build that they need has made of them. */
final class Portion {
    enum Outcome {
        COMPUTED,
        /** It must be computed in smaller ones. */
        TOO_LARGE,
        /** A patch came between its plan and its last run. */
        OUTDATED,
        /** See {@link BackfillPlan#awaitsRecompute}. */
        AWAITS_RECOMPUTE,
        JOB_FAILED
    }

    private final Share share;
    private final int entries;
    private final BackfillPlan plan;
    private final Map<String, String> builds = new TreeMap<>();
    /** By part, and then by the start of the smallest window. */
    private final Map<BackfillPlan.Part, NavigableMap<Long, List<Bytes>>> rows = new HashMap<>();

    private long rowBytes;
    private long largestRunBytes;
    private @Nullable Outcome outcome;
    private OptionalInt named = OptionalInt.empty();

    Portion(Share share, int entries, BackfillPlan plan) {
        this.share = share;
        this.entries = entries;
        this.plan = plan;
    }

    Share share() {
        return share;
    }

    int entries() {
        return entries;
    }

    BackfillPlan plan() {
        return plan;
    }

    /** Takes a run's rows. Returns false if another build of its version has computed an earlier part. No patch ends a kept build. */
    boolean add(BackfillPlan.Part part, List<Commit> chunks) {
        NavigableMap<Long, List<Bytes>> own = new TreeMap<>();
        for (Commit chunk : chunks) {
            if (part.head() == null
                    && !builds.computeIfAbsent(part.version(), first -> chunk.build())
                            .equals(chunk.build())) {
                return false;
            }
            chunk.blocks()
                    .forEach(block -> own.computeIfAbsent(block.windowStartS(), first -> new ArrayList<>())
                            .add(block.rows()));
        }
        rows.put(part, own);
        long bytes = BackfillRun.rowBytes(chunks);
        rowBytes += bytes;
        largestRunBytes = Math.max(largestRunBytes, bytes);
        return true;
    }

    /** By version, the build that computed its rows. */
    Map<String, String> builds() {
        return builds;
    }

    /** Those of the smallest windows in one of any size. They may have tenants that another part bills there. */
    List<Bytes> rows(BackfillPlan.Part part, Window window) {
        return Objects.requireNonNull(rows.get(part)).subMap(window.startS(), window.endS()).values().stream()
                .flatMap(List::stream)
                .toList();
    }

    long rowBytes() {
        return rowBytes;
    }

    /** Whether twice as many events would do. */
    boolean isEasy(BackfillLimits limits) {
        return largestRunBytes < limits.rows() / 2 && plan.blocks() < BackfillLimits.MOST_BLOCKS / 2;
    }

    /** @param bucket that of the event on which the job has failed, if the worker named one */
    void end(Outcome result, OptionalInt bucket) {
        outcome = result;
        named = bucket;
    }

    boolean hasEnded() {
        return outcome != null;
    }

    Outcome outcome() {
        return Objects.requireNonNull(outcome);
    }

    /** The bucket that keeps it from being billed, if that is known. */
    OptionalInt suspect() {
        return share.events() == 1 ? OptionalInt.of(plan.bucket()) : named;
    }
}
