package dev.switchyard.core.feed;

import dev.switchyard.protocol.Bytes;

/** An entry of a partition's log, on its way to a worker. */
public record LogEntry(long index, Bytes bytes) {}
