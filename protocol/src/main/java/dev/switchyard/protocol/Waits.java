package dev.switchyard.protocol;

/**
 * Where a run of events spent its time between reaching a node and having its verdicts. They decide nothing.
 *
 * @param relayMs for the relay's round
 * @param networkMs from the relay to the leader and back
 * @param queueMs until the leader began to judge it
 * @param cutMs until the leader appended its batch
 * @param commitMs until two replicas had the batch, and the leader had applied it
 * @param leader the leader's address if a relay called it, and else empty
 */
public record Waits(long relayMs, long networkMs, long queueMs, long cutMs, long commitMs, String leader) {
    public static final Waits NONE = new Waits(0, 0, 0, 0, 0, "");

    /** The core does not know when the run came, so its queue counts from the clock's zero until {@link #between}. */
    public static Waits inBatch(long judgedAtMs, long appendedAtMs) {
        return new Waits(0, 0, judgedAtMs, appendedAtMs - judgedAtMs, 0, "");
    }

    /** Completes those of {@link #inBatch}, by the same clock. */
    public Waits between(long arrivedAtMs, long answeredAtMs) {
        return new Waits(0, 0, queueMs - arrivedAtMs, cutMs, answeredAtMs - queueMs - cutMs, "");
    }

    /** @param callMs how long the relay's call of the leader took */
    public Waits relayed(long roundMs, long callMs, String calledAddress) {
        return new Waits(roundMs, Math.max(0, callMs - totalMs()), queueMs, cutMs, commitMs, calledAddress);
    }

    public long totalMs() {
        return relayMs + networkMs + queueMs + cutMs + commitMs;
    }

    public void write(Encoder out) {
        out.putSigned(relayMs).putSigned(networkMs).putSigned(queueMs).putSigned(cutMs);
        out.putSigned(commitMs).putString(leader);
    }

    public static Waits read(Decoder in) {
        return new Waits(
                in.getSigned(), in.getSigned(), in.getSigned(), in.getSigned(), in.getSigned(), in.getString());
    }
}
