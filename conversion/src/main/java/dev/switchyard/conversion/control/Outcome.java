package dev.switchyard.conversion.control;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.switchyard.protocol.Json;

/**
 * The answer to a command. When the outcome is unknown there is no answer: the call fails instead.
 *
 * @param message for people: what was done, or why not and what to do
 * @param reply the JSON object that {@code --json} prints for a command that is done; empty otherwise
 */
record Outcome(Kind kind, String message, JsonNode reply) {
    public enum Kind {
        @JsonProperty("done")
        DONE,
        /** The cluster's state does not allow it. Nothing changed. */
        @JsonProperty("refused")
        REFUSED,
        /** The command is wrong in any state. Nothing changed. */
        @JsonProperty("invalid")
        INVALID
    }

    public static Outcome done(String message, Object reply) {
        return new Outcome(Kind.DONE, message, Json.MAPPER.valueToTree(reply));
    }

    public static Outcome refused(String message) {
        return new Outcome(Kind.REFUSED, message, Json.MAPPER.createObjectNode());
    }

    /** With another clause in its message, and another field in its reply. */
    Outcome with(String clause, String field, String value) {
        return new Outcome(
                kind, message + "; " + clause, reply.<ObjectNode>deepCopy().put(field, value));
    }

    public boolean succeeded() {
        return kind == Kind.DONE;
    }
}
