package dev.switchyard.transport;

/** Reads the failures of calls. */
public final class Failures {
    private Failures() {}

    /** Anything else than an {@link RpcException} counts as {@code FAILED}: the call may have had its effect. */
    public static RpcException of(Throwable failure) {
        Throwable cause = Futures.cause(failure);
        return cause instanceof RpcException known
                ? known
                : new RpcException(RpcException.Kind.FAILED, String.valueOf(cause));
    }
}
