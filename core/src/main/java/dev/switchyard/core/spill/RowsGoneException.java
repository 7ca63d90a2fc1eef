package dev.switchyard.core.spill;

/** The rows that a read began with are no longer kept. It may begin again. */
public final class RowsGoneException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public RowsGoneException(String message) {
        super(message);
    }

    /** A failed call carries this to an operator. */
    @Override
    @SuppressWarnings("OverrideThrowableToString")
    public String toString() {
        return String.valueOf(getMessage());
    }
}
