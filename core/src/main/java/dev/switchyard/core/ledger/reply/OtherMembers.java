package dev.switchyard.core.ledger.reply;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The members of some distinct rows that two tables leave out. A guard needs only their numbers. */
public final class OtherMembers {
    private final Map<ByteBuffer, DistinctRows.Pair> rows = new HashMap<>();

    /** A member that both sides have must come in one call. */
    void add(Bytes owners, Bytes other) {
        if (!owners.isEmpty() || !other.isEmpty()) {
            DistinctRows.count(
                    Differences.table(owners),
                    Differences.table(other),
                    name -> rows.computeIfAbsent(name, first -> new DistinctRows.Pair()));
        }
    }

    /** A copy, to which a table's members may be added. */
    DistinctRows.Pair of(ByteBuffer name) {
        DistinctRows.Pair known = rows.get(name);
        return known == null
                ? new DistinctRows.Pair()
                : new DistinctRows.Pair(known.owners().copy(), known.other().copy());
    }

    /** With those of other rows. */
    OtherMembers and(OtherMembers others) {
        OtherMembers all = new OtherMembers();
        all.rows.putAll(rows);
        all.rows.putAll(others.rows);
        return all;
    }

    Encoder write(Encoder out) {
        return out.putList(rows.entrySet(), row -> {
            out.putBytes(Bytes.of(row.getKey().array()));
            for (DistinctRows.Side side :
                    List.of(row.getValue().owners(), row.getValue().other())) {
                out.putVarint(side.count).putVarint(side.members).putVarint(side.alone);
            }
        });
    }

    static OtherMembers read(Decoder in) {
        OtherMembers all = new OtherMembers();
        for (int left = in.getInt(); left > 0; left--) {
            all.rows.put(ByteBuffer.wrap(in.getBytes().copy()), new DistinctRows.Pair(readSide(in), readSide(in)));
        }
        return all;
    }

    private static DistinctRows.Side readSide(Decoder in) {
        return new DistinctRows.Side(in.getVarint(), in.getVarint(), in.getVarint());
    }
}
