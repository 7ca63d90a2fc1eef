package dev.switchyard.cli.load;

import dev.switchyard.chaos.faults.Machines;
import dev.switchyard.cli.local.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;

/** A local cluster, as the target of faults. */
record LocalMachines(LocalCluster cluster, InstalledReleases releases) implements Machines {
    @Override
    public List<String> names() {
        return cluster.names();
    }

    @Override
    public void start(String node, Duration clockOffset) {
        if (cluster.pid(node).isEmpty()) {
            cluster.start(node, clockOffset);
        }
    }

    @Override
    public void startWithMemoryFor(String node, long identities) {
        cluster.withMoreJavaOptions(List.of("-Dswitchyard.mostIdentities=" + identities))
                .start(node, Duration.ZERO);
    }

    @Override
    public void install(String node, boolean thisRelease) {
        releases.install(node, thisRelease);
    }

    @Override
    public void stop(String node) {
        cluster.stop(node);
    }

    @Override
    public void kill(String node) {
        cluster.kill(node);
    }

    @Override
    public void killAll() {
        cluster.killAll();
    }

    @Override
    public void signal(String node, String signal) {
        cluster.signal(node, signal);
    }

    @Override
    public OptionalLong pid(String node) {
        return cluster.pid(node);
    }

    @Override
    public Path data(String node) {
        return cluster.data(node);
    }
}
