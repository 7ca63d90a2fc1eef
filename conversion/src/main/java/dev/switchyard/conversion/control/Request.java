package dev.switchyard.conversion.control;

import org.jspecify.annotations.Nullable;

/**
 * One run of a command.
 *
 * @param id unique to the run, so that a copy sent to the next leader gets the first one's answer
 * @param actor the token's name
 * @param seenRevision the config's revision from no later than when it was sent, for {@link Precedence}; null if unknown
 */
record Request(
        String id, String actor, Command command, @Nullable Long seenRevision) {}
