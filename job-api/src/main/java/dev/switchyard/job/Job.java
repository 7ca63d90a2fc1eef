package dev.switchyard.job;

import java.util.Map;
import java.util.Set;

/**
 * Turns one event into additions to its tenant's meters.
 *
 * <p>A jar names its job in {@code META-INF/services/dev.switchyard.job.Job}. Each instance is used by one thread at a
 * time. An event can be processed more than once, of which exactly one run counts, so a job must keep no state between
 * events and have no side effects. If it throws, its version's windows stay pending until the version is patched.
 */
public interface Job {
    /** Receives the version's {@code --set} values before any event. Throw to refuse the deployment. */
    default void configure(Map<String, String> settings) {}

    /**
     * The {@linkplain Meter#level levels} that it sets, asked after {@link #configure}. Any other level ends where this job
     * takes over, since it would not see that one stop. For the same reason, it fails on an event of a source's type for
     * which it does not call {@link Meters#setLevel}.
     */
    default Set<LevelSource> levels() {
        return Set.of();
    }

    /** Adds nothing to filter the event out. Neither argument may be used after the call returns. */
    void process(Event event, Meters meters);
}
