package dev.switchyard.core.ledger;

import dev.switchyard.core.timeline.Lane;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.util.List;

/**
 * How far the lanes have committed in one partition.
 *
 * @param timeS the ledger's log time; a lane that it does not know yet will start no earlier
 * @param busy the lanes whose commits it waits for, or will once an epoch takes effect, with their cursors
 * @param heldBack the owners that are far ahead and must wait, because the ledger is full
 */
public record Cursors(int partition, long timeS, List<Cursor> busy, List<Lane> heldBack) {
    public record Cursor(Lane lane, long tickS) {
        void write(Encoder out) {
            lane.write(out).putVarint(tickS);
        }

        static Cursor read(Decoder in) {
            return new Cursor(Lane.read(in), in.getVarint());
        }
    }

    public void write(Encoder out) {
        out.putVarint(partition).putVarint(timeS).putList(heldBack, lane -> lane.write(out));
        out.putList(busy, cursor -> cursor.write(out));
    }

    public static Cursors read(Decoder in) {
        int partition = in.getInt();
        long timeS = in.getVarint();
        List<Lane> heldBack = in.getList(Lane::read);
        return new Cursors(partition, timeS, in.getList(Cursor::read), heldBack);
    }

    /** The busy lanes whose workers should run. */
    public List<Cursor> toFeed() {
        return busy.stream().filter(cursor -> !heldBack.contains(cursor.lane)).toList();
    }

    /** The tick through which every owner has committed. */
    public long ownersS() {
        return busy.stream()
                .filter(cursor -> !cursor.lane.shadow())
                .mapToLong(Cursor::tickS)
                .min()
                .orElse(timeS);
    }

    /** No worker will ever need the partition's commits through this tick again. */
    public long settledS() {
        return busy.stream().mapToLong(Cursor::tickS).min().orElse(timeS);
    }
}
