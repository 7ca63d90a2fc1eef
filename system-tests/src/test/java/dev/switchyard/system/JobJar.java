package dev.switchyard.system;

import dev.switchyard.job.Job;
import dev.switchyard.job.testing.JobPacker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Puts a job that is written in a test into a jar file. */
public final class JobJar {
    private JobJar() {}

    public static Path build(Class<? extends Job> job, Path folder) {
        try {
            return Files.write(folder.resolve(job.getSimpleName() + ".jar"), JobPacker.pack(job));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
