package dev.switchyard.core.partition;

import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a log keeps of its {@link Arrival}s: how far they have come, so that a restore can go on, and their keys.
 *
 * @param lastIndex of the last one in the log
 */
public record Arrived(long backup, long position, long lastIndex, List<KeySeeds> keys) {
    public static final Arrived NONE = new Arrived(0, 0, -1, List.of());

    /** How much of that backup the log has had. */
    public long positionIn(long askedBackup) {
        return askedBackup == backup ? position : 0;
    }

    Arrived after(Arrival next, long index) {
        List<KeySeeds> all = Stream.concat(keys.stream(), next.identities().keys().stream())
                .distinct()
                .toList();
        return new Arrived(next.backup(), next.position(), index, all);
    }

    /** A replica that is founded late would have its parent's later position, and ignore what its peers take in. */
    Arrived forNewLog() {
        return new Arrived(0, 0, lastIndex, keys);
    }

    void write(Encoder out) {
        out.putFixed(backup).putVarint(position).putSigned(lastIndex).putList(keys, key -> key.write(out));
    }

    static Arrived read(Decoder in) {
        return new Arrived(in.getFixed(), in.getVarint(), in.getSigned(), in.getList(KeySeeds::read));
    }
}
