package dev.switchyard.core.restate;

/** Why restating cannot go on. The message is for the operator. */
public final class Obstacle extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** A log's leader says this of a replay, and only its words arrive. */
    public static final String JOB_FAILS = "the job fails on event ";

    /** Likewise, if no event was to blame. */
    public static final String WORKER_DIED = "its worker died";

    private enum Kind {
        REFUSED,
        UNSURE,
        PASSING
    }

    private final Kind kind;

    private Obstacle(String message, Kind kind) {
        super(message, null, false, false);
        this.kind = kind;
    }

    /** Nothing has changed, and the same request would be refused again. */
    public static Obstacle refused(String message) {
        return new Obstacle(message, Kind.REFUSED);
    }

    /** Something may have changed, and another try may succeed. */
    public static Obstacle unsure(String message) {
        return new Obstacle(message, Kind.UNSURE);
    }

    /** Likewise, and only for want of an answer. Long work tries again by itself. */
    public static Obstacle passing(String message) {
        return new Obstacle(message, Kind.PASSING);
    }

    public boolean isPassing() {
        return kind == Kind.PASSING;
    }

    public boolean isRefusal() {
        return kind == Kind.REFUSED;
    }

    boolean isFailureOfJob() {
        return isRefusal() && String.valueOf(getMessage()).contains(JOB_FAILS);
    }
}
