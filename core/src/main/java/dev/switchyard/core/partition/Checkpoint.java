package dev.switchyard.core.partition;

import dev.switchyard.core.timeline.EpochJson;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.util.List;

/**
 * A place in a partition's log at which workers have committed everything but the parked events. Reading can resume
 * from it, and it is the partition's snapshot.
 *
 * @param served how many seconds the partition has been serving, without outages and backlogs of ticks
 */
public record Checkpoint(
        long index, long barrier, long nextBatch, long timeS, long served, Routing routing, List<Parked> parked) {
    public static final Checkpoint START = new Checkpoint(-1, -1, 0, 0, 0, Routing.EMPTY, List.of());
    private static final int FORMAT = 1;

    public Bytes encode() {
        Encoder out = new Encoder().putByte(FORMAT).putSigned(index).putSigned(barrier);
        out.putVarint(nextBatch).putVarint(timeS).putVarint(served).putJson(routing);
        return out.putList(parked, run -> run.write(out)).bytes();
    }

    public static Checkpoint decode(Bytes bytes) {
        Decoder in = new Decoder(bytes).expectFormat(FORMAT, "a partition checkpoint");
        return new Checkpoint(
                in.getSigned(),
                in.getSigned(),
                in.getVarint(),
                in.getVarint(),
                in.getVarint(),
                EpochJson.routing(in.getBytes()),
                in.getList(Parked::read));
    }
}
