package dev.switchyard.core.backup;

import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The sealed windows that retention has left.
 *
 * @param fromS by size, the start of the first window that retention has not passed
 * @param spared those that it has passed and kept, since an incomplete window is billed from them. Each size's are in order.
 */
public record KeptWindows(Map<Long, Long> fromS, List<WindowRun> spared) {
    public static final KeptWindows ALL = new KeptWindows(Map.of(), List.of());

    public boolean has(Window window) {
        return window.startS() >= fromS(window.sizeS())
                || ofSize(window.sizeS(), spared)
                        .anyMatch(run -> run.fromS() <= window.startS() && window.startS() < run.toS());
    }

    public long fromS(long sizeS) {
        return fromS.getOrDefault(sizeS, Long.MIN_VALUE);
    }

    /** Without the earlier windows of that size, but for those to spare. None that has expired comes back. */
    public KeptWindows from(Window first, List<WindowRun> toSpare) {
        long sizeS = first.sizeS();
        long markS = Math.max(fromS(sizeS), first.startS());
        List<WindowRun> own = new ArrayList<>();
        Stream.concat(ofSize(sizeS, spared), Stream.of(new WindowRun(sizeS, fromS(sizeS), markS)))
                .flatMap(held -> ofSize(sizeS, toSpare)
                        .map(run -> new WindowRun(
                                sizeS, Math.max(held.fromS(), run.fromS()), Math.min(held.toS(), run.toS()))))
                .filter(run -> run.fromS() < run.toS())
                .sorted(Comparator.comparingLong(WindowRun::fromS))
                .forEach(run -> join(run, own));
        Map<Long, Long> marks = new TreeMap<>(fromS);
        marks.put(sizeS, markS);
        return new KeptWindows(
                marks,
                Stream.concat(spared.stream().filter(run -> run.sizeS() != sizeS), own.stream())
                        .toList());
    }

    private static void join(WindowRun next, List<WindowRun> runs) {
        WindowRun last = runs.isEmpty() ? null : runs.get(runs.size() - 1);
        if (last != null && next.fromS() <= last.toS()) {
            runs.set(runs.size() - 1, new WindowRun(last.sizeS(), last.fromS(), Math.max(last.toS(), next.toS())));
        } else {
            runs.add(next);
        }
    }

    public List<WindowRun> expired(long sizeS) {
        List<WindowRun> gone = new ArrayList<>();
        long nextS = Long.MIN_VALUE;
        for (WindowRun run : ofSize(sizeS, spared).toList()) {
            gone.add(new WindowRun(sizeS, nextS, run.fromS()));
            nextS = run.toS();
        }
        gone.add(new WindowRun(sizeS, nextS, fromS(sizeS)));
        gone.removeIf(run -> run.fromS() == run.toS());
        return gone;
    }

    private static Stream<WindowRun> ofSize(long sizeS, List<WindowRun> runs) {
        return runs.stream().filter(run -> run.sizeS() == sizeS);
    }
}
