package dev.switchyard.core.control;

import dev.switchyard.core.control.cluster.Tokens;
import dev.switchyard.protocol.Json;
import org.jspecify.annotations.Nullable;

/**
 * One run of a command.
 *
 * @param id unique to the run, so that a copy sent to the next leader gets the first one's answer
 * @param actor the token's name
 * @param seenRevision the config's revision from no later than when it was sent, for {@link Precedence}; null if unknown
 */
public record Request(
        String id, String actor, Command command, @Nullable Long seenRevision) {
    public Request(String id, String actor, Command command) {
        this(id, actor, command, null);
    }

    /** The same for every attempt of its sender's, each of which a node gives an id of its own. */
    String asResent() {
        return Tokens.hash(actor + " " + seenRevision + " " + Json.MAPPER.valueToTree(command));
    }
}
