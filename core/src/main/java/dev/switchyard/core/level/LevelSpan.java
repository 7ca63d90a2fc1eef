package dev.switchyard.core.level;

import dev.switchyard.core.revision.Cells;
import dev.switchyard.core.revision.Tenants;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The windows whose levels a read bills. Each begins with the levels that the largest windows before it have left.
 *
 * @param runs consecutive, and not empty
 * @param sizesS all of the cluster's, ascending
 */
public record LevelSpan(List<WindowRun> runs, List<Long> sizesS) {
    public long fromS() {
        return runs.get(0).fromS();
    }

    public long toS() {
        return runs.get(runs.size() - 1).toS();
    }

    public long largestS() {
        return sizesS.get(sizesS.size() - 1);
    }

    /** The latest time for a checkpoint that it can start from. */
    public long openingS() {
        return Window.containing(largestS(), fromS()).startS();
    }

    /** The latest time for a checkpoint that it can leave: where the last of the largest windows that it reads ends. */
    public long closingS() {
        return runs.get(runs.size() - 1).sizeS() == largestS()
                ? toS()
                : Window.containing(largestS(), toS() - 1).startS();
    }

    /** Before any event's time, so that no level holds there. */
    public long earliestS() {
        return Window.containing(largestS(), Long.MIN_VALUE / EventFormat.NANOS_PER_SECOND - 1)
                .startS();
    }

    /** The other windows that it needs, beside a checkpoint. */
    public List<WindowRun> before(long checkpointS) {
        List<WindowRun> needed = new ArrayList<>();
        for (WindowRun run : runs) {
            for (int size = sizesS.indexOf(run.sizeS()); size < sizesS.size(); size++) {
                long fromS = size + 1 < sizesS.size()
                        ? Window.containing(sizesS.get(size + 1), run.fromS()).startS()
                        : checkpointS;
                needed.add(new WindowRun(
                        sizesS.get(size),
                        fromS,
                        Window.containing(sizesS.get(size), run.toS() - 1).startS()));
            }
        }
        return without(needed, runs);
    }

    public static List<WindowRun> without(List<WindowRun> runs, List<WindowRun> others) {
        Tenants all = Tenants.named(null);
        return Cells.of(runs, all).minus(Cells.of(others, all)).runs();
    }

    /** In order: where a run begins or ends, and where smaller windows take the levels of a larger one. */
    long[] boundariesS() {
        LongStream.Builder all = LongStream.builder().add(openingS()).add(toS());
        for (WindowRun run : runs) {
            int size = sizesS.indexOf(run.sizeS());
            sizesS.subList(size, sizesS.size())
                    .forEach(sizeS ->
                            all.add(Window.containing(sizeS, run.fromS()).startS()));
            if (size + 1 < sizesS.size()) {
                long largerS = sizesS.get(size + 1);
                LongStream.iterate(
                                Window.containing(largerS, run.fromS()).endS(),
                                atS -> atS < run.toS(),
                                atS -> atS + largerS)
                        .forEach(all);
            }
        }
        return all.build().sorted().distinct().toArray();
    }

    /** The place in {@link #sizesS} of the window that it bills at that time; -1 if it bills none. */
    int sizeAt(long timeS) {
        return runs.stream()
                .filter(run -> run.fromS() <= timeS && timeS < run.toS())
                .mapToInt(run -> sizesS.indexOf(run.sizeS()))
                .findAny()
                .orElse(-1);
    }

    /** A time that no event can have becomes the nearest that one can. */
    static long nanos(long timeS) {
        if (Math.abs(timeS) > Long.MAX_VALUE / EventFormat.NANOS_PER_SECOND) {
            return timeS < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
        }
        return timeS * EventFormat.NANOS_PER_SECOND;
    }
}
