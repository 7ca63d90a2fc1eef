package dev.switchyard.core.worker;

import dev.switchyard.job.Job;
import java.util.List;

/** Where a {@link Computation} runs its job. A log carries more events than a slow job can take on one thread. */
public interface JobThreads {
    /** Into how many parts to cut the next block of events. Totals do not depend on it. */
    int parts();

    /** A configured instance, for one more part. */
    Job newJob();

    /** Returns when all have ended. If any threw, it throws what the first of those in the list did. */
    void runAll(List<Runnable> parts);

    /** Runs everything in one part, on the caller's thread. */
    static JobThreads only(Job job) {
        return new JobThreads() {
            @Override
            public int parts() {
                return 1;
            }

            @Override
            public Job newJob() {
                return job;
            }

            @Override
            public void runAll(List<Runnable> parts) {
                parts.forEach(Runnable::run);
            }
        };
    }
}
