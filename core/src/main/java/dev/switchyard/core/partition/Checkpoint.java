package dev.switchyard.core.partition;

import dev.switchyard.core.refusal.ListEnds;
import dev.switchyard.core.timeline.EpochJson;
import dev.switchyard.core.timeline.LogCount;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.List;

/**
 * A place in a partition's log at which workers have committed everything but the parked events. Reading can resume
 * from it, and it is the partition's snapshot.
 *
 * @param served how many seconds the partition has been serving, without outages and backlogs of ticks
 * @param servedAtSplit that count when the logs last split; 0 if they never have
 */
public record Checkpoint(
        long index,
        long barrier,
        long nextBatch,
        long timeS,
        long served,
        Routing routing,
        List<Parked> parked,
        Missing missing,
        long servedAtSplit,
        Arrived arrived,
        ListEnds refusals,
        Widenings widenings) {
    public static final Checkpoint START = new Checkpoint(-1, -1, 0, 0, 0, Routing.EMPTY, List.of());

    private static final int FORMAT = 4;
    private static final int WITHOUT_WIDENINGS = 3;
    private static final int BEFORE_ARRIVALS = 2;
    private static final int ALWAYS_WHOLE = 1;

    /**
     * The parked events that a checkpoint leaves out.
     *
     * @param throughS when the last of their windows opens; 0 if there are none
     */
    public record Missing(long throughS, long bytes) {
        static final Missing NONE = new Missing(0, 0);
    }

    /** With all its parked events. */
    public Checkpoint(
            long index, long barrier, long nextBatch, long timeS, long served, Routing routing, List<Parked> parked) {
        this(
                index,
                barrier,
                nextBatch,
                timeS,
                served,
                routing,
                parked,
                Missing.NONE,
                0,
                Arrived.NONE,
                ListEnds.START,
                Widenings.NONE);
    }

    /** Where a log begins that splits from another. It goes on with its parent's count of served seconds, by which their identities expire. */
    static Checkpoint ofNewLog(LogCount split, long served, Routing routing, Arrived arrived, Widenings widenings) {
        return new Checkpoint(
                split.firstIndex(),
                -1,
                0,
                split.sinceS(),
                served,
                routing,
                List.of(),
                Missing.NONE,
                served,
                arrived,
                ListEnds.START,
                widenings);
    }

    /**
     * Every commit after this log time can be made from here. An event is committed by the time that its smallest window
     * closes, so from then on it does no harm to miss it.
     */
    long usableFromS(Settings settings) {
        return missing.throughS == 0
                ? timeS
                : Math.max(timeS, settings.closesAtS(Window.containing(settings.smallestS(), missing.throughS)));
    }

    long parkedBytes() {
        return parked.stream().mapToLong(Parked::bytes).sum();
    }

    Checkpoint withoutParked() {
        long throughS = parked.stream().mapToLong(Parked::opensAtS).reduce(missing.throughS, Math::max);
        Missing all = new Missing(throughS, missing.bytes + parkedBytes());
        return new Checkpoint(
                index,
                barrier,
                nextBatch,
                timeS,
                served,
                routing,
                List.of(),
                all,
                servedAtSplit,
                arrived,
                refusals,
                widenings);
    }

    public Bytes encode() {
        int format = widenings.points().isEmpty() ? WITHOUT_WIDENINGS : FORMAT;
        Encoder out = new Encoder().putByte(format).putSigned(index).putSigned(barrier);
        out.putVarint(nextBatch).putVarint(timeS).putVarint(served).putJson(routing);
        out.putList(parked, run -> run.write(out));
        arrived.write(out.putVarint(missing.throughS).putVarint(missing.bytes).putVarint(servedAtSplit));
        refusals.write(out);
        if (format == FORMAT) {
            widenings.write(out);
        }
        return out.bytes();
    }

    public static Checkpoint decode(Bytes bytes) {
        int format = new Decoder(bytes).getByte();
        boolean whole = format == ALWAYS_WHOLE;
        Decoder in = new Decoder(bytes).expectFormat(ALWAYS_WHOLE, FORMAT, "a partition checkpoint");
        return new Checkpoint(
                in.getSigned(),
                in.getSigned(),
                in.getVarint(),
                in.getVarint(),
                in.getVarint(),
                EpochJson.routing(in.getBytes()),
                in.getList(Parked::read),
                whole ? Missing.NONE : new Missing(in.getVarint(), in.getVarint()),
                whole ? 0 : in.getVarint(),
                format <= BEFORE_ARRIVALS ? Arrived.NONE : Arrived.read(in),
                format <= BEFORE_ARRIVALS ? ListEnds.START : ListEnds.read(in),
                format <= WITHOUT_WIDENINGS ? Widenings.NONE : Widenings.read(in));
    }
}
