package dev.switchyard.routing;

import dev.switchyard.protocol.Verdicts;
import dev.switchyard.transport.RpcException;

/** Why some events got no verdicts. */
record Setback(Kind kind, String message) {
    static final Setback NO_LEADER = new Setback(Kind.NOT_TAKEN, "its log has no leader that can be reached");
    static final Setback OVERLOADED = new Setback(Kind.OVERLOADED, "the cluster is overloaded");
    static final Setback NO_ROOM = new Setback(
            Kind.OVERLOADED,
            "a node has no memory or disk for new events: add nodes, or shorten `switchyard retention --remember`");
    static final Setback UNCONFIRMED = new Setback(Kind.IN_DOUBT, "its log's leader did not confirm it");
    static final Setback UNSTORED = new Setback(Kind.IN_DOUBT, "no node confirmed that it is stored");
    static final Setback STALLED =
            new Setback(Kind.NOT_TAKEN, "its log has stopped answering, and other events needed the client's memory");
    static final Setback CLOSED = new Setback(Kind.NOT_TAKEN, "the sender was closed before it had a verdict");

    enum Kind {
        NOT_TAKEN,
        OVERLOADED,
        DENIED,
        IN_DOUBT
    }

    static Setback of(Verdicts.Outcome outcome) {
        return switch (outcome) {
            case NOT_LEADER -> NO_LEADER;
            case OVERLOADED -> OVERLOADED;
            case NO_ROOM -> NO_ROOM;
            default -> UNCONFIRMED;
        };
    }

    static Setback of(RpcException failure) {
        return switch (failure.kind()) {
            case UNREACHABLE, NOT_LEADER -> NO_LEADER;
            case DENIED -> new Setback(Kind.DENIED, "a node refused the sender: " + failure.getMessage());
            case NO_REPLY, FAILED -> new Setback(Kind.IN_DOUBT, UNCONFIRMED.message + ": " + failure.getMessage());
        };
    }
}
