package dev.switchyard.core.ledger;

import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.util.Arrays;

/**
 * A lane's commits after one tick are being made again, for their amendments alone. Release 0.2 could put a malformed
 * amendment in a snapshot, with a cursor that had passed it and no word of its partition. See journal/hostile-jobs.md.
 *
 * @param takenS by partition, the tick through which the rows of open windows are counted already
 */
record Redo(long afterS, long[] takenS) {
    static final Redo NONE = new Redo(Long.MAX_VALUE, new long[0]);

    /** With these cursors about to go back to that tick. */
    Redo from(long tickS, long[] cursorsS) {
        long[] throughS = new long[cursorsS.length];
        Arrays.setAll(throughS, partition -> Math.max(cursorsS[partition], takenS(partition)));
        return new Redo(Math.min(afterS, tickS), throughS);
    }

    long takenS(int partition) {
        return partition < takenS.length ? takenS[partition] : 0;
    }

    /** The lowest cursor before any went back. */
    long lowestS() {
        return Arrays.stream(takenS).min().orElse(0);
    }

    void write(Encoder out) {
        out.putVarint(afterS).putJson(takenS);
    }

    static Redo read(Decoder in) {
        return new Redo(in.getVarint(), in.getJson(long[].class));
    }
}
