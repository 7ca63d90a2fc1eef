package dev.switchyard.worker;

import dev.switchyard.core.worker.StockJob;
import dev.switchyard.job.Job;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes configured instances of a build's job. A jar sees the JDK, the job API and its own libraries, and not ours. */
final class JobLoader {
    /** Of the jar's class loader, which stack traces show. */
    static final String NAME = "job";

    private final Supplier<Job> instances;
    private final Map<String, String> settings;
    private final Consumer<IllegalStateException> onLateUse;

    JobLoader(@Nullable String jar, Map<String, String> settings, Consumer<IllegalStateException> onLateUse)
            throws MalformedURLException {
        this.onLateUse = onLateUse;
        this.settings = Map.copyOf(settings);
        instances = jar == null ? StockJob::new : provider(Path.of(jar));
    }

    Job create() {
        Job job = instances.get();
        Thread.currentThread().setContextClassLoader(job.getClass().getClassLoader());
        job.configure(settings);
        return job instanceof StockJob ? job : new UserJob(job, onLateUse);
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
