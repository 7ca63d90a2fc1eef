package dev.switchyard.server.overload;

/** What a node is short of. */
public enum Pressure {
    /** Taking fewer events would free no core that anything waits for. */
    NONE,
    /** Threads queue for the cores, and the node's own work is most of the cause. */
    CPU,
    /** The same, and its workers have fallen behind the log. */
    WORKERS
}
