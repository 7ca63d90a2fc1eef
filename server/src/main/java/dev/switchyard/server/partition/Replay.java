package dev.switchyard.server.partition;

import dev.switchyard.core.rows.RowShare;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.Task;

/**
 * Asks for some windows' rows, computed again from one partition's retained log.
 *
 * @param asOfS the tick through which events count
 * @param grainS the size of the windows whose rows are kept apart
 * @param maxBytes the memory that the rows may take; past it, the answer is empty
 */
public record Replay(
        int partition,
        String version,
        Build build,
        Task.Scope scope,
        long asOfS,
        long grainS,
        RowShare rows,
        long maxBytes) {}
