package dev.switchyard.worker;

import dev.switchyard.job.Event;
import dev.switchyard.job.Job;
import dev.switchyard.job.Meters;
import dev.switchyard.job.internal.DeclaredLevels;
import dev.switchyard.job.internal.JobCall;
import java.util.function.Consumer;

/** A job from a jar, which may do with threads whatever it likes. */
final class UserJob implements Job {
    private final Job job;
    private final DeclaredLevels levels;
    private final Consumer<IllegalStateException> onLateUse;

    UserJob(Job job, Consumer<IllegalStateException> onLateUse) {
        this.job = job;
        levels = new DeclaredLevels(job);
        this.onLateUse = onLateUse;
    }

    @Override
    public void process(Event event, Meters meters) {
        JobCall.run(job, levels, event, meters, onLateUse);
        // A job that was interrupted has most likely given up part of its work.
        if (Thread.interrupted()) {
            throw new IllegalStateException("the job interrupted its thread");
        }
    }
}
