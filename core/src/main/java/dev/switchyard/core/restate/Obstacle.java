package dev.switchyard.core.restate;

/** Why restating cannot go on. The message is for the operator. */
public final class Obstacle extends RuntimeException {
    private static final long serialVersionUID = 1;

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
}
