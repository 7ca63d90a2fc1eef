package dev.switchyard.core.partition;

/**
 * Tells when a leader's buffers have become far larger than its traffic. They grow to its largest run or batch, and a node may
 * lead hundreds of logs, each of which was busy once.
 */
final class BufferUse {
    private static final int NEGLIGIBLE_BYTES = 16 * 1024;
    private static final int SLACK = 8;

    private int grownToBytes;
    private int sinceTickBytes;

    void note(int bytes) {
        sinceTickBytes = Math.max(sinceTickBytes, bytes);
        grownToBytes = Math.max(grownToBytes, bytes);
    }

    /** Call it at each tick. After true, the buffers are taken to be empty. */
    boolean shouldShrink() {
        boolean oversized = grownToBytes > Math.max(NEGLIGIBLE_BYTES, (long) SLACK * sinceTickBytes);
        sinceTickBytes = 0;
        grownToBytes = oversized ? 0 : grownToBytes;
        return oversized;
    }
}
