package dev.switchyard.chaos.faults;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;

/** The node processes that faults act on, by name. Killing or signalling a node reaches its workers too. */
public interface Machines {
    List<String> names();

    /** Does nothing if it runs. */
    void start(String node, Duration clockOffset);

    /** Of a node that is down, until it next ends. */
    void startWithMemoryFor(String node, long identities);

    /** Chooses what its next start runs: this release, or the one that the cluster is upgraded from. */
    void install(String node, boolean thisRelease);

    /** With SIGTERM. */
    void stop(String node);

    void kill(String node);

    void killAll();

    void signal(String node, String signal);

    /** Empty unless it runs. */
    OptionalLong pid(String node);

    Path data(String node);
}
