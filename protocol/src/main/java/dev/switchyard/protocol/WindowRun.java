package dev.switchyard.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The consecutive windows of one size that fill {@code [fromS, toS)}. */
public record WindowRun(long sizeS, long fromS, long toS) {
    /**
     * The largest windows that fit, with smaller ones at the edges, in order of time. An empty span has none.
     *
     * @param sizesS ascending, each a multiple of the one before; both bounds are boundaries of the first
     */
    public static List<WindowRun> tiles(long fromS, long toS, List<Long> sizesS) {
        List<WindowRun> tiles = new ArrayList<>();
        if (fromS >= toS) {
            return tiles;
        }
        for (int size = sizesS.size() - 1; size > 0; size--) {
            long sizeS = sizesS.get(size);
            long firstS = Window.containing(sizeS, fromS - 1).endS();
            long endS = Window.containing(sizeS, toS).startS();
            if (firstS < endS) {
                tiles.addAll(tiles(fromS, firstS, sizesS));
                tiles.add(new WindowRun(sizeS, firstS, endS));
                tiles.addAll(tiles(endS, toS, sizesS));
                return tiles;
            }
        }
        return List.of(new WindowRun(sizesS.get(0), fromS, toS));
    }

    /** The same time, with windows of the next smaller size in place of these. One of the smallest size stays. */
    public static List<WindowRun> divide(List<WindowRun> runs, Set<Window> windows, List<Long> sizesS) {
        List<WindowRun> tiles = new ArrayList<>();
        for (WindowRun run : runs) {
            long smallerS = sizesS.get(Math.max(0, sizesS.indexOf(run.sizeS) - 1));
            for (long index = 0; index < run.count(); index++) {
                Window window = run.window(index);
                long sizeS = windows.contains(window) ? smallerS : run.sizeS;
                boolean continues = !tiles.isEmpty() && tiles.get(tiles.size() - 1).sizeS == sizeS;
                long fromS = continues ? tiles.remove(tiles.size() - 1).fromS : window.startS();
                tiles.add(new WindowRun(sizeS, fromS, window.endS()));
            }
        }
        return tiles;
    }

    public static WindowRun of(Window only) {
        return new WindowRun(only.sizeS(), only.startS(), only.endS());
    }

    public long count() {
        return (toS - fromS) / sizeS;
    }

    public Window window(long index) {
        return new Window(sizeS, fromS + index * sizeS);
    }
}
