package dev.switchyard.core.worker;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.job.LevelSource;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node says of its worker process for one lane.
 *
 * @param ready whether the process runs and has loaded and configured the build
 * @param loadError why the build cannot be loaded or configured, if it cannot
 * @param crashes how often the process has died or hung, with this build, while the node stayed up
 * @param stuck the events that the job cannot get past, at most one a log
 * @param busyShare the share of the last few seconds that its busiest thread spent computing, 0 to 1
 * @param levels those that the build defines, once it is ready
 */
public record WorkerReport(
        Lane lane,
        String build,
        boolean ready,
        @Nullable String loadError,
        int crashes,
        List<Stuck> stuck,
        double busyShare,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<LevelSource> levels) {

    public WorkerReport(
            Lane lane,
            String build,
            boolean ready,
            @Nullable String loadError,
            int crashes,
            List<Stuck> stuck,
            double busyShare) {
        this(lane, build, ready, loadError, crashes, stuck, busyShare, List.of());
    }

    /**
     * An event on which the job throws, hangs or runs out of memory. Its names are empty if no event is known.
     *
     * @param spoilsCommits whether earlier commits may lack additions, so that going on from the last one is not enough.
     *     The error cannot say so, since it may quote a sender's data.
     * @param inBackfill whether only adjustments wait for it
     * @param nodeLacks null if the job is at fault
     */
    public record Stuck(
            int partition,
            String tenant,
            String meter,
            String source,
            String id,
            Instant time,
            String error,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean spoilsCommits,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean inBackfill,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Lack nodeLacks) {
        public enum Lack {
            @JsonProperty("process")
            PROCESS,
            @JsonProperty("scratch")
            SCRATCH
        }

        public Stuck(int partition, String tenant, String meter, String source, String id, Instant time, String error) {
            this(partition, tenant, meter, source, id, time, error, false, false, null);
        }

        /** For the event at which a reader stands. */
        public static Stuck on(int partition, BlockReader event, String error) {
            return new Stuck(partition, event.tenant(), event.meter(), event.source(), event.id(), event.time(), error);
        }

        /** For a failure outside any event, which was noticed at this time. */
        public static Stuck withoutEvent(int partition, Instant time, String error) {
            return new Stuck(partition, "", "", "", "", time, error);
        }

        public boolean hasEvent() {
            return !id.isEmpty();
        }

        public Stuck asLateUse() {
            return new Stuck(partition, tenant, meter, source, id, time, error, true, inBackfill, nodeLacks);
        }

        public Stuck asInBackfill() {
            return new Stuck(
                    partition,
                    tenant,
                    meter,
                    source,
                    id,
                    time,
                    "in a backfill: " + error,
                    spoilsCommits,
                    true,
                    nodeLacks);
        }

        public Stuck forLackOf(Lack lack) {
            return new Stuck(partition, tenant, meter, source, id, time, error, spoilsCommits, inBackfill, lack);
        }

        /** Whether the node failed, and not the job. */
        public boolean isOfTheMachine() {
            return nodeLacks != null;
        }

        /** To follow the name of what is stuck. */
        public String inOneLine() {
            String where = hasEvent() ? " on event " + id + " of tenant " + tenant + " in log " + partition : "";
            return "fails" + where + ": " + error.lines().findFirst().orElse("");
        }
    }
}
