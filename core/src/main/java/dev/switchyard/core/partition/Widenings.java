package dev.switchyard.core.partition;

import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Widths;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** A log's count of served seconds at each widening, oldest first. Logs count apart, and these points let them compare. */
public record Widenings(List<Point> points) {
    public static final Widenings NONE = new Widenings(List.of());

    /** @param sinceS names the widening, as {@link Widths#sinceS()} does */
    public record Point(long sinceS, long served) {}

    /** A widening from before an upgrade is noted at the epoch that finalizes it. */
    Widenings after(Epoch epoch, long served) {
        Widths widths = epoch.widths();
        if (widths == null
                || widths.isEmpty()
                || epoch.clusterVersion() < ClusterVersion.SECOND
                || servedSince(widths.sinceS(), served).isPresent()) {
            return this;
        }
        return new Widenings(Stream.concat(points.stream(), Stream.of(new Point(widths.sinceS(), served)))
                .toList());
    }

    OptionalLong servedSince(long sinceS, long served) {
        return points.stream()
                .filter(point -> point.sinceS == sinceS)
                .mapToLong(point -> served - point.served)
                .findAny();
    }

    void write(Encoder out) {
        out.putList(points, point -> out.putVarint(point.sinceS).putVarint(point.served));
    }

    static Widenings read(Decoder in) {
        return new Widenings(in.getList(each -> new Point(each.getVarint(), each.getVarint())));
    }
}
