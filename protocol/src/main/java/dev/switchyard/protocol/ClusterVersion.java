package dev.switchyard.protocol;

/**
 * The number that says which formats and rules a cluster uses. Only {@code upgrade finalize} raises it, once every member
 * supports the next, so until then a node of a newer release writes nothing that the older one could not read.
 */
public final class ClusterVersion {
    /** Release 0.5. */
    public static final int FIRST = 1;

    /** Release 0.6. */
    public static final int SECOND = 2;

    /** Release 0.7. */
    public static final int THIRD = 3;

    /** The range that this build supports. It includes the newest version of the release before. */
    public static final int OLDEST = FIRST;

    public static final int NEWEST = THIRD;

    private ClusterVersion() {}
}
