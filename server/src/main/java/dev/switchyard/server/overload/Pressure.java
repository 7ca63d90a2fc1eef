package dev.switchyard.server.overload;

/** What a node is short of. */
public enum Pressure {
    /** Taking fewer events would free no core that anything waits for. */
    NONE,
    /** Its own work queues for the cores or for a log's thread, here or on its leaders. */
    CPU,
    /** Its cores are saturated, and its workers have fallen behind the log. */
    WORKERS
}
