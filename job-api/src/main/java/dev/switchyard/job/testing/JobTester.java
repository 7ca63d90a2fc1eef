package dev.switchyard.job.testing;

import dev.switchyard.job.Event;
import dev.switchyard.job.Job;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.function.Supplier;

/**
 * Runs a job on events without a cluster, in any test framework.
 *
 * <p>A cluster may process an event again, in another worker and after other events. So each event is also given to a
 * fresh instance of the job, and to the first one a second time, and a job that answers differently fails.
 */
public final class JobTester {
    private final Supplier<? extends Job> jobs;
    private final Map<String, String> settings;

    private JobTester(Supplier<? extends Job> jobs, Map<String, String> settings) {
        this.jobs = jobs;
        this.settings = settings;
    }

    public static JobTester of(Supplier<? extends Job> jobs) {
        return new JobTester(jobs, Map.of());
    }

    /** Finds the job as a worker does, which also checks its {@code META-INF/services} file. */
    public static JobTester ofServiceFile() {
        List<ServiceLoader.Provider<Job>> found =
                ServiceLoader.load(Job.class).stream().toList();
        if (found.size() != 1) {
            throw new AssertionError(
                    "META-INF/services/" + Job.class.getName() + " must name one job, but names " + found.size());
        }
        return of(found.get(0));
    }

    /** A copy with one more of what {@code --set} gives. */
    public JobTester set(String key, String value) {
        Map<String, String> more = new HashMap<>(settings);
        more.put(key, value);
        return new JobTester(jobs, Map.copyOf(more));
    }

    public List<MeterTotal> run(Event... events) {
        return run(List.of(events));
    }

    /** The totals of a window with these accepted events, by tenant and meter. What the job throws is passed on. */
    public List<MeterTotal> run(List<? extends Event> events) {
        return Addition.totals(additions(events), null);
    }

    /** As {@link #run}, and each level has its value for the span that ends then. */
    public List<MeterTotal> runUntil(Instant end, Event... events) {
        return Addition.totals(additions(List.of(events)), end);
    }

    private List<Addition> additions(List<? extends Event> events) {
        Job job = start();
        List<Addition> all = new ArrayList<>();
        for (Event event : events) {
            List<Addition> added = Additions.of(job, event);
            requireSame(event, added, Additions.of(job, event));
            requireSame(event, added, Additions.of(start(), event));
            all.addAll(added);
        }
        return all;
    }

    private Job start() {
        Job job = jobs.get();
        job.configure(settings);
        return job;
    }

    private static void requireSame(Event event, List<Addition> added, List<Addition> replayed) {
        List<MeterTotal> first = Addition.totals(added, event.time().plusSeconds(1));
        List<MeterTotal> again = Addition.totals(replayed, event.time().plusSeconds(1));
        if (!first.equals(again)) {
            throw new AssertionError("the job depends on more than the event and its settings: for " + event
                    + " it added " + first + ", and on a replay " + again);
        }
    }
}
