package dev.switchyard.protocol;

/** How many bytes have passed in the last whole second. One burst hardly shows in it. */
public final class ByteRate {
    private long second = Long.MIN_VALUE;
    private long bytes;
    private long bytesBefore;

    public void add(long more, long nowMs) {
        moveTo(nowMs);
        bytes += more;
    }

    /** How many pass in so long a time. */
    public long bytesIn(long spanMs, long nowMs) {
        moveTo(nowMs);
        return bytesBefore * spanMs / 1000;
    }

    private void moveTo(long nowMs) {
        long now = Math.floorDiv(nowMs, 1000);
        if (now > second) {
            bytesBefore = now == second + 1 ? bytes : 0;
            bytes = 0;
            second = now;
        }
    }
}
