package dev.switchyard.choice;

import java.util.List;
import java.util.Locale;

/** What a request with events waits for, in order. From {@link #GATEWAY} on, they follow the log that answered last. */
public enum Phase {
    /** From the request's head to the end of its body. */
    READ(true),
    /** For its turn on a node that is overloaded. */
    QUEUE(true),
    DECODE(true),
    /** Until two replicas of an inbox have it on disk. Only a request for stored acks waits for it. */
    STORE(true),
    /** For the round that takes it from the node. It includes attempts that found no leader. */
    GATEWAY(true),
    /** For a relay's round. */
    RELAY(false),
    /** On the way between nodes, and in the sockets of a node that is not running. */
    NETWORK(false),
    /** For the leader's thread, and for identities on its disk. */
    LEADER(false),
    /** Until the leader appends the batch. */
    CUT(false),
    /** Until two replicas have it on disk. */
    COMMIT(false),
    /** From the last verdict until the reply is made. */
    REPLY(true),
    /** From when half of the events had verdicts until all had. This time is also in the other phases. */
    SLOWEST(false);

    public static final List<Phase> ALL = List.of(values());

    private final boolean own;
    private final String label = name().toLowerCase(Locale.ROOT);

    Phase(boolean own) {
        this.own = own;
    }

    /** Whether the request would have spent this time whichever node had taken it. */
    boolean isElsewhere() {
        return !own && this != SLOWEST;
    }

    /** Its place in {@link #ALL}. */
    @SuppressWarnings("EnumOrdinal")
    public int index() {
        return ordinal();
    }

    /** Its name in the header, in metrics and in tables. */
    public String label() {
        return label;
    }
}
