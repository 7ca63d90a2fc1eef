package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Words;
import java.util.Arrays;

/** Some bytes for each event, end to end. The array goes on for at least a word after them. */
final class Slices {
    /** Where each event's bytes start, and then where the last end. */
    int[] starts = new int[1];

    /** Either {@link #own}, or that of a block, which is only read. */
    byte[] array = new byte[Words.COPY_SLACK];

    private byte[] own = array;

    void clear() {
        array = own;
        starts[0] = 0;
    }

    void growTo(int events) {
        starts = Arrays.copyOf(starts, events + 1);
    }

    /** The array, with room for so many bytes and for {@link Words#copy} from that place on. */
    byte[] room(int at, int bytes) {
        if (own.length - at < bytes + Words.COPY_SLACK) {
            own = Arrays.copyOf(own, 2 * at + bytes + Words.COPY_SLACK);
            array = own;
        }
        return own;
    }

    int length(int event) {
        return starts[event + 1] - starts[event];
    }

    /** Gives so many events, from this one on, the bytes of those of another column. */
    void copy(int first, Slices other, int from, int events) {
        int at = starts[first];
        int shift = at - other.starts[from];
        int bytes = other.starts[from + events] - other.starts[from];
        Words.copy(other.array, other.starts[from], room(at, bytes), at, bytes);
        for (int i = 1; i <= events; i++) {
            starts[first + i] = other.starts[from + i] + shift;
        }
    }

    /** The same for the events whose places are in {@code chosen}, from {@code from} on. */
    void copy(int first, Slices other, int[] chosen, int from, int events) {
        int end = starts[first];
        for (int i = 0; i < events; i++) {
            end += other.length(chosen[from + i]);
            starts[first + i + 1] = end;
        }
        byte[] out = room(starts[first], end - starts[first]);
        for (int i = 0; i < events; i++) {
            Words.copy(other.array, other.starts[chosen[from + i]], out, starts[first + i], length(first + i));
        }
    }

    /** Takes a block's bytes without a copy. The caller has put each event's length in {@link #starts}, from place 1 on. */
    void borrow(Bytes all, int count) {
        int[] at = starts;
        int end = all.offset();
        array = all.array();
        at[0] = end;
        for (int event = 1; event <= count; event++) {
            end += at[event];
            at[event] = end;
        }
        if (end != all.end()) {
            throw new MalformedException("a block's lengths disagree with its bytes");
        }
    }

    int bytes(int count) {
        return starts[count] - starts[0];
    }

    void write(Encoder out, int count) {
        out.putBytes(array, starts[0], bytes(count));
    }
}
