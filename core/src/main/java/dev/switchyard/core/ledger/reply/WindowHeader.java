package dev.switchyard.core.ledger.reply;

import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * All that is known of a final window but its rows.
 *
 * @param position where its newest change stands in the feed; 0 if it has no rows
 * @param amendedAtS the tick of each amendment: the first made version 2
 * @param builds for each owner, the builds whose commits added rows
 */
public record WindowHeader(
        Window window,
        long version,
        boolean sealed,
        long asOfS,
        long epoch,
        long position,
        List<Long> amendedAtS,
        Map<String, List<String>> builds) {

    /** As if so many versions had come before its first. */
    public WindowHeader after(long versions) {
        return versions == 0
                ? this
                : new WindowHeader(window, versions + version, sealed, asOfS, epoch, position, amendedAtS, builds);
    }

    /** Amendments are stored as gaps: a busy hour has 900, and a month of hours is one read. */
    public Encoder write(Encoder out) {
        out.putVarint(window.sizeS())
                .putSigned(window.startS())
                .putVarint(version)
                .putBoolean(sealed);
        out.putSigned(asOfS).putVarint(epoch).putVarint(position).putVarint(amendedAtS.size());
        long previousS = window.endS();
        for (long tickS : amendedAtS) {
            out.putSigned(tickS - previousS);
            previousS = tickS;
        }
        return out.putList(
                builds.entrySet(), owner -> out.putString(owner.getKey()).putList(owner.getValue(), out::putString));
    }

    public static WindowHeader read(Decoder in) {
        return read(in, true);
    }

    /** Unless {@code traced}, it leaves out the ticks of all amendments but the last, which {@link AsOf} needs. */
    public static WindowHeader read(Decoder in, boolean traced) {
        Window window = new Window(in.getVarint(), in.getSigned());
        return new WindowHeader(
                window,
                in.getVarint(),
                in.getBoolean(),
                in.getSigned(),
                in.getVarint(),
                in.getVarint(),
                readTicks(in, window.endS(), traced),
                readBuilds(in));
    }

    private static List<Long> readTicks(Decoder in, long fromS, boolean kept) {
        List<Long> ticksS = new ArrayList<>();
        long tickS = fromS;
        for (int left = in.getInt(); left > 0; left--) {
            tickS += in.getSigned();
            if (kept || left == 1) {
                ticksS.add(tickS);
            }
        }
        return ticksS;
    }

    private static Map<String, List<String>> readBuilds(Decoder in) {
        Map<String, List<String>> builds = new TreeMap<>();
        for (int left = in.getInt(); left > 0; left--) {
            builds.put(in.getString(), in.getList(Decoder::getString));
        }
        return builds;
    }
}
