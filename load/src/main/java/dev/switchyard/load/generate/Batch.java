package dev.switchyard.load.generate;

import dev.switchyard.choice.AckTiming;
import dev.switchyard.protocol.Verdict;
import org.jspecify.annotations.Nullable;

/** Events that are sent together and what became of them, a column for each field. One thread uses it at a time. */
public final class Batch {
    public final int[] series;
    public final long[] idHigh;
    public final long[] idLow;
    public final long[] timeMs;
    /** The value, always positive, in {@link Population#decimals() units}. */
    public final long[] units;
    /** Whether an event with this identity was accepted before this one was sent. */
    public final boolean[] resent;

    /** Whether it was only stored then. This copy is the same, and may be the one that its log takes. */
    public final boolean[] resentStored;

    /** For a stored event, its {@code logged_by}. */
    public final long[] loggedAtS;
    /** Whether some attempt to send the event got no verdict. */
    public final boolean[] inDoubt;

    private final byte[] verdicts;
    public int size;
    /** The {@link System#nanoTime} at which it first left the generator. */
    public long sentNs;
    /** When its sender had all verdicts. */
    public long ackedNs;
    /** What the reply said of its time, if it came over HTTP. */
    public @Nullable AckTiming timing;
    /** Whether it was also sent to a second node. */
    public boolean hedged;

    public Batch(int capacity) {
        series = new int[capacity];
        idHigh = new long[capacity];
        idLow = new long[capacity];
        timeMs = new long[capacity];
        units = new long[capacity];
        resent = new boolean[capacity];
        resentStored = new boolean[capacity];
        loggedAtS = new long[capacity];
        inDoubt = new boolean[capacity];
        verdicts = new byte[capacity];
    }

    public Verdict verdict(int event) {
        return Verdict.of(verdicts[event]);
    }

    public void answer(int event, Verdict verdict, long loggedS) {
        verdicts[event] = verdict.code();
        loggedAtS[event] = loggedS;
    }

    /** Whether this very event is known to count. */
    public boolean counts(int event) {
        Verdict verdict = verdict(event);
        return !resent[event]
                && (verdict == Verdict.ACCEPTED
                        || verdict == Verdict.STORED
                        || (verdict == Verdict.DUPLICATE && inDoubt[event]));
    }

    /** The same events, with no verdicts. Any thread may ask while the batch is under way. */
    public Batch unanswered() {
        Batch copy = new Batch(size);
        copy.size = size;
        for (int event = 0; event < size; event++) {
            copy.copy(event, this, event);
            copy.resent[event] = resent[event];
            copy.resentStored[event] = resentStored[event];
            copy.answer(event, Verdict.UNKNOWN, 0);
        }
        return copy;
    }

    void copy(int event, Batch from, int fromEvent) {
        series[event] = from.series[fromEvent];
        idHigh[event] = from.idHigh[fromEvent];
        idLow[event] = from.idLow[fromEvent];
        timeMs[event] = from.timeMs[fromEvent];
        units[event] = from.units[fromEvent];
        answer(event, from.verdict(fromEvent), from.loggedAtS[fromEvent]);
    }
}
