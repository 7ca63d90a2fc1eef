package dev.switchyard.core.restate;

/** Why restating cannot go on. The message is for the operator. */
public final class Obstacle extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** A log's leader says this of a replay, and only its words arrive. */
    public static final String JOB_FAILS = "the job fails on event ";

    private final boolean refusal;

    private Obstacle(String message, boolean refusal) {
        super(message, null, false, false);
        this.refusal = refusal;
    }

    /** Nothing has changed, and the same request would be refused again. */
    public static Obstacle refused(String message) {
        return new Obstacle(message, true);
    }

    /** Something may have changed, and another try may succeed. */
    public static Obstacle unsure(String message) {
        return new Obstacle(message, false);
    }

    public boolean isRefusal() {
        return refusal;
    }

    boolean isFailureOfJob() {
        return refusal && String.valueOf(getMessage()).contains(JOB_FAILS);
    }
}
