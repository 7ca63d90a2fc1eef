package dev.switchyard.worker;

import dev.switchyard.core.worker.StockJob;
import dev.switchyard.job.Job;
import dev.switchyard.job.LevelSource;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes configured instances of a build's job. A jar sees the JDK, the job API and its own libraries, and not ours. */
final class JobLoader {
    /** Of the jar's class loader, which stack traces show. */
    static final String NAME = "job";

    /** A job that takes longer to configure is not loaded twice, since its node waits only so long. */
    private static final long QUICK_START_NANOS = 10_000_000_000L;

    private final Supplier<Job> instances;
    private final Map<String, String> settings;
    private final List<LevelSource> levels;
    private final Consumer<IllegalStateException> onSpoiled;
    /** Null for the stock job, which keeps no state. */
    private final @Nullable Witness witness;

    /**
     * Throws what the job does, if it cannot be made or configured.
     *
     * @param onSpoiled hears of a fault that puts the job's earlier additions in doubt too
     */
    JobLoader(
            @Nullable String jar,
            Map<String, String> settings,
            Consumer<IllegalStateException> onSpoiled,
            StockJob.Unmatched unmatched)
            throws MalformedURLException {
        this.onSpoiled = onSpoiled;
        this.settings = Map.copyOf(settings);
        instances = jar == null ? () -> new StockJob(unmatched) : provider(Path.of(jar));
        long beganAtNanos = System.nanoTime();
        Job first = configured(instances);
        levels = List.copyOf(first.levels());
        if (jar == null) {
            witness = null;
            return;
        }
        Job own = System.nanoTime() - beganAtNanos < QUICK_START_NANOS ? withOwnStatics(Path.of(jar), first) : first;
        witness = new Witness(inContextOf(own), onSpoiled, new SplittableRandom(), System::nanoTime);
    }

    List<LevelSource> levels() {
        return levels;
    }

    Job create() {
        Job job = configured(instances);
        return witness == null ? job : witness.watching(new UserJob(job, onSpoiled));
    }

    private Job configured(Supplier<Job> from) {
        Job job = from.get();
        Thread.currentThread().setContextClassLoader(job.getClass().getClassLoader());
        job.configure(settings);
        return job;
    }

    /** Some jobs cannot be loaded twice, such as those with a native library, or a table that fills half of the heap. */
    private Job withOwnStatics(Path jar, Job otherwise) throws MalformedURLException {
        try {
            return configured(provider(jar));
        } catch (RuntimeException | LinkageError | ServiceConfigurationError | OutOfMemoryError e) {
            System.err.println("The job cannot be loaded twice, so its check for state shares its static fields: " + e);
            return otherwise;
        }
    }

    /** It runs on the threads of other instances, whose classes its libraries must not find. */
    private Job inContextOf(Job job) {
        Job guarded = new UserJob(job, onSpoiled);
        return (event, meters) -> {
            Thread thread = Thread.currentThread();
            ClassLoader before = thread.getContextClassLoader();
            thread.setContextClassLoader(job.getClass().getClassLoader());
            try {
                guarded.process(event, meters);
            } finally {
                thread.setContextClassLoader(before);
            }
        };
    }

    private static Supplier<Job> provider(Path jar) throws MalformedURLException {
        ClassLoader loader = new URLClassLoader(NAME, new URL[] {jar.toUri().toURL()}, new ApiOnly());
        List<ServiceLoader.Provider<Job>> jobs =
                ServiceLoader.load(Job.class, loader).stream().toList();
        if (jobs.size() != 1) {
            throw new IllegalArgumentException("the jar must name exactly one job in META-INF/services/"
                    + Job.class.getName() + ", and names " + jobs.size());
        }
        return jobs.get(0);
    }

    private static final class ApiOnly extends ClassLoader {
        ApiOnly() {
            super(getPlatformClassLoader());
        }

        @Override
        protected Class<?> findClass(String name) throws ClassNotFoundException {
            if (!name.startsWith(Job.class.getPackageName() + ".")) {
                throw new ClassNotFoundException(name);
            }
            return Job.class.getClassLoader().loadClass(name);
        }
    }
}
