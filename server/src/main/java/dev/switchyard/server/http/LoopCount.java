package dev.switchyard.server.http;

/** How many loops senders are spread over, besides the first. It grows quickly, and shrinks slowly. */
final class LoopCount {
    /** Requests begin to queue at this share of a loop's time. */
    private static final double BUSY = 0.7;
    /** A loop goes if the others would then be no busier than this. */
    private static final double EASY = 0.45;

    static final int EASY_LOOKS = 8;

    private final int most;
    private int count;
    private int easyLooks;
    private boolean wasBusy;

    LoopCount(int most) {
        this.most = most;
    }

    /** Takes the shares of their time that the busiest loop, and all together, have worked since the last look. */
    int look(double busiest, double total) {
        int fewer = count <= 2 ? 0 : count - 1;
        easyLooks = total <= EASY * Math.max(1, fewer) ? easyLooks + 1 : 0;
        // One look may only have seen a pause of the process.
        boolean staysBusy = wasBusy && busiest > BUSY;
        wasBusy = busiest > BUSY;
        if (staysBusy) {
            count = Math.min(most, Math.max(2, 2 * count));
            easyLooks = 0;
        } else if (easyLooks >= EASY_LOOKS) {
            count = fewer;
        }
        return count;
    }
}
