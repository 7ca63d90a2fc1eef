package dev.switchyard.client.api;

/** A call that did not give an answer. The message names the cause. */
public final class ApiException extends RuntimeException {
    private final int status;
    private final boolean outcomeUnknown;

    ApiException(int status, boolean outcomeUnknown, String message) {
        super(message);
        this.status = status;
        this.outcomeUnknown = outcomeUnknown;
    }

    /** The HTTP status, or 0 if no node replied. */
    public int status() {
        return status;
    }

    /** Whether a node may have acted on the request all the same. */
    public boolean outcomeUnknown() {
        return outcomeUnknown;
    }

    ApiException withUnknownOutcome() {
        return new ApiException(status, true, String.valueOf(getMessage()));
    }

    /** Whether the same call may work later. */
    public boolean isTransient() {
        return status == 0 || status == 429 || status >= 500;
    }
}
