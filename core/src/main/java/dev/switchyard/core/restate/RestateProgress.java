package dev.switchyard.core.restate;

import dev.switchyard.core.revision.Draft;
import dev.switchyard.core.worker.Build;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How far an operator's restatement has come.
 *
 * @param pass counts from 1. A later one takes only the windows that were adjusted meanwhile.
 */
public record RestateProgress(
        Instant from,
        Instant to,
        @Nullable String tenant,
        String version,
        int pass,
        Instant doneUntil,
        Instant heardAt) {
    /** Empty for a mend. */
    public static Optional<RestateProgress> of(Draft draft) {
        return Optional.ofNullable(draft.plan().asked())
                .map(asked -> new RestateProgress(
                        Instant.ofEpochSecond(asked.target().fromS()),
                        Instant.ofEpochSecond(asked.target().untilS()),
                        asked.target().tenant(),
                        Build.versionOf(asked.build()),
                        draft.passes().size(),
                        Instant.ofEpochSecond(draft.doneUntilS()),
                        Instant.ofEpochSecond(draft.heardS())));
    }
}
