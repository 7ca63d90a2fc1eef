package dev.switchyard.cli.setup;

import dev.switchyard.cli.Failure;
import dev.switchyard.core.control.cluster.FirstJob;
import java.io.IOException;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What a new cluster runs as {@code v1}. */
public final class FirstJobOptions {
    @Mixin
    private BuildOptions build = new BuildOptions();

    @Option(
            names = "--stock-job",
            description = "Run the stock job as v1. That is the default without --await-restore.")
    private boolean stock;

    /** A window belongs to whoever owned it when it opened, so a job that is deployed later misses the open hour. */
    public FirstJob forFounding(boolean awaitsRestore) throws IOException {
        if (awaitsRestore && !isGiven()) {
            throw Failure.wrongCall("--await-restore needs the job that bills from the first window on: "
                    + "give --jar and --set as for `deploy`, or --stock-job");
        }
        return job();
    }

    /** Whether a job was named that differs from the one that a cluster was founded with. */
    public boolean contradict(FirstJob founded) throws IOException {
        return isGiven() && !job().isSameAs(founded);
    }

    private boolean isGiven() {
        return stock || !build.isEmpty();
    }

    private FirstJob job() throws IOException {
        byte[] jar = build.jar();
        if (stock && jar != null) {
            throw Failure.wrongCall("give either --jar or --stock-job");
        }
        return FirstJob.of(jar, build.settings());
    }
}
