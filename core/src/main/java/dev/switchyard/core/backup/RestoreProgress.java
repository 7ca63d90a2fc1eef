package dev.switchyard.core.backup;

import org.jspecify.annotations.Nullable;

/**
 * Where a restore stands just after a slice was offered.
 *
 * @param offset where the next slice must begin
 * @param completeFromS once done: windows that start earlier are either from the backup or incomplete
 * @param foundedS the cluster's first tick; windows that were due to seal later are not restored
 * @param refusal why the slice was refused, if it was
 */
public record RestoreProgress(
        boolean done,
        long offset,
        long windows,
        long completeFromS,
        long foundedS,
        @Nullable String refusal) {}
