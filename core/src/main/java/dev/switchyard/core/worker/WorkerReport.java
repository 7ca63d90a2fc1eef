package dev.switchyard.core.worker;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.timeline.Lane;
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
 */
public record WorkerReport(
        Lane lane,
        String build,
        boolean ready,
        @Nullable String loadError,
        int crashes,
        List<Stuck> stuck,
        double busyShare) {
    /**
     * An event on which the job throws, hangs or runs out of memory. Its names are empty if no event is known.
     *
     * @param spoilsCommits whether earlier commits may lack additions, so that going on from the last one is not enough.
     *     The error cannot say so, since it may quote a sender's data.
     */
    public record Stuck(
            int partition,
            String tenant,
            String meter,
            String source,
            String id,
            Instant time,
            String error,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean spoilsCommits) {
        public static final String IN_BACKFILL = "in a backfill: ";
        public static final String NO_SCRATCH = "its node cannot keep rows in ";
        public static final String NO_PROCESS = "its node cannot start a worker: ";

        public Stuck(int partition, String tenant, String meter, String source, String id, Instant time, String error) {
            this(partition, tenant, meter, source, id, time, error, false);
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
            return new Stuck(partition, tenant, meter, source, id, time, error, true);
        }

        /** Whether the node failed, and not the job. */
        public boolean isOfTheMachine() {
            return lacksScratch() || lacksProcess();
        }

        public boolean lacksProcess() {
            return !hasEvent() && error.startsWith(NO_PROCESS);
        }

        public boolean lacksScratch() {
            return !hasEvent() && (error.startsWith(NO_SCRATCH) || error.startsWith(IN_BACKFILL + NO_SCRATCH));
        }

        /** Whether only adjustments wait for it. */
        public boolean inBackfill() {
            return error.startsWith(IN_BACKFILL);
        }

        /** To follow the name of what is stuck. */
        public String inOneLine() {
            String where = hasEvent() ? " on event " + id + " of tenant " + tenant + " in log " + partition : "";
            return "fails" + where + ": " + error.lines().findFirst().orElse("");
        }
    }
}
