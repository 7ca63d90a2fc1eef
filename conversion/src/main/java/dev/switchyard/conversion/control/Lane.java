package dev.switchyard.conversion.control;

/**
 * A job version in one role. Each lane has its own workers and its own cursors, so no other lane can hold an owner up.
 *
 * @param number the epoch that began its guard or its replay; 0 for an owner or a shadow
 */
record Lane(String version, Role role, long number) {
    public enum Role {
        OWNER,
        /** On trial: computes the smallest windows as of their close, and is skipped ahead if it lags. */
        SHADOW,
        /** The base of a guarded ramp: computes all that the candidate owns, until it seals. */
        GUARD,
        /** Has no worker. Its cursors say through when a candidate's windows have matched the base's. */
        CLEARANCE,
        /** Computes its version's unsealed windows again, from the retained log. */
        REPLAY,
        /** Computes again all that its version has computed as a guard, from the retained log. */
        GUARD_REPLAY;
    }

    public static Lane owner(String version) {
        return new Lane(version, Role.OWNER, 0);
    }
}
