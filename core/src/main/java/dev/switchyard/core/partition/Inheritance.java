package dev.switchyard.core.partition;

/**
 * A new log's first snapshot: a checkpoint that is the same on every replica, and one replica's identities of the parent
 * through an index. Those of the partitions that the parent keeps do no harm.
 */
public record Inheritance(Checkpoint start, long identitiesThrough) {}
