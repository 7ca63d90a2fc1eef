package dev.switchyard.core.control.cluster;

/**
 * Something that comes in at a rate and is kept for a time, as a log's entries and its identities are.
 *
 * @param amount how much there is now
 * @param spanS how long that took to come
 */
public record Stock(long amount, long spanS, double perS, long keptS) {
    public static final Stock NONE = new Stock(0, 0, 0, 0);

    /** How much there will be, if what is there now came evenly. */
    public double after(double seconds) {
        double leftShare = Math.max(0, Math.min(1, (settlesS() - seconds) / Math.max(1, spanS)));
        return amount * leftShare + perS * Math.min(seconds, (double) settlesS());
    }

    /** From then on, it expires as fast as it comes. What is older than it should be is taken to be held back for good. */
    public long settlesS() {
        return Math.max(keptS, Math.max(1, spanS));
    }

    public Stock at(double otherPerS) {
        return new Stock(amount, spanS, otherPerS, keptS);
    }
}
