package dev.switchyard.core.rows;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Partitioner;

/** How many events each bucket has had in one window. Rows cannot tell, since a job adds to any number of them for an event. */
public final class EventCounts {
    private static final int PAGE = 64;

    /** Made as they are needed, since each late event may have a window to itself. */
    private final int[][] pages = new int[Partitioner.BUCKETS / PAGE][];

    public interface Visitor {
        void visit(int bucket, int events);
    }

    public void add(int bucket) {
        int[] page = pages[bucket / PAGE];
        if (page == null) {
            page = new int[PAGE];
            pages[bucket / PAGE] = page;
        }
        page[bucket % PAGE]++;
    }

    /** Empty if it has counted none. */
    public Bytes encode() {
        Encoder out = new Encoder();
        for (int number = 0; number < pages.length; number++) {
            int[] page = pages[number];
            for (int i = 0; page != null && i < PAGE; i++) {
                if (page[i] > 0) {
                    out.putVarint((long) number * PAGE + i).putVarint(page[i]);
                }
            }
        }
        return out.bytes();
    }

    /** Throws {@link MalformedException} unless {@link #encode} can have made them. */
    public static void forEach(Bytes encoded, Visitor visitor) {
        for (Decoder in = new Decoder(encoded); in.hasMore(); ) {
            int bucket = in.getInt();
            int events = in.getInt();
            if (bucket < 0 || bucket >= Partitioner.BUCKETS || events <= 0) {
                throw new MalformedException("it counts " + events + " events in bucket " + bucket);
            }
            visitor.visit(bucket, events);
        }
    }
}
