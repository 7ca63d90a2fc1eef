package dev.switchyard.core.invoice;

import dev.switchyard.core.backup.Era;
import dev.switchyard.core.backup.History;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Which windows of a history have sealed, and which are incomplete, since they may have lost events with an earlier cluster. */
public record SealedWindows(History history, Settings settings) {
    public boolean isSealed(Window window) {
        return Era.thatSealed(window, history.eras(), settings) != null;
    }

    /** The start of the first window that the oldest eras had not sealed. A stuck job or a recompute keeps one from sealing when it is due. */
    public long sealedBeforeS(long sizeS, int eraCount) {
        List<Era> eras = history.eras().subList(0, eraCount);
        long throughS = eras.stream()
                .mapToLong(era -> Math.min(era.timeS(), era.sealedThroughS()))
                .reduce(0, Math::max);
        Window first = Window.containing(sizeS, throughS - Math.max(settings.latenessS(), settings.graceS()));
        while (throughS > 0 && Era.thatSealed(first, eras, settings) != null) {
            first = new Window(sizeS, first.endS());
        }
        return first.startS();
    }

    public boolean isIncomplete(Window window) {
        Era era = restoredBy(window);
        return window.startS() < (era == null ? history.newest() : era).completeFromS();
    }

    public List<WindowRun> incomplete(long sizeS) {
        return spans(sizeS, this::isIncomplete);
    }

    public List<WindowRun> sealed(long sizeS) {
        return spans(sizeS, this::isSealed);
    }

    private List<WindowRun> spans(long sizeS, Predicate<Window> wanted) {
        List<WindowRun> spans = new ArrayList<>();
        Long sinceS = null;
        for (long startS : edgesS(sizeS)) {
            boolean inside = wanted.test(new Window(sizeS, startS));
            if (inside && sinceS == null) {
                sinceS = startS;
            } else if (!inside && sinceS != null) {
                spans.add(new WindowRun(sizeS, sinceS, startS));
                sinceS = null;
            }
        }
        return spans;
    }

    /** The starts of the only windows that can differ from the one before. A backup may be years of windows old. */
    private SortedSet<Long> edgesS(long sizeS) {
        long sealDelayS = Math.max(settings.latenessS(), settings.graceS());
        List<Long> timesS = new ArrayList<>();
        for (Era era : history.eras()) {
            timesS.add(era.completeFromS() + sizeS - 1);
            era.routing().epochs().forEach(epoch -> timesS.add(epoch.effectiveFromS() + sizeS - 1));
            List<Long> ticksS = new ArrayList<>(era.committedS().values());
            era.holds().values().forEach(held -> ticksS.addAll(held.values()));
            ticksS.add(era.timeS());
            ticksS.forEach(tickS -> timesS.add(Math.min(Math.max(tickS, 0), era.timeS()) - sealDelayS));
        }
        SortedSet<Long> edgesS = new TreeSet<>();
        timesS.forEach(
                timeS -> edgesS.add(Window.containing(sizeS, Math.max(timeS, 0)).startS()));
        return edgesS;
    }

    /** Null unless an earlier cluster sealed it. */
    public @Nullable Era restoredBy(Window window) {
        List<Era> eras = history.eras();
        return Era.thatSealed(window, eras.subList(0, eras.size() - 1), settings);
    }
}
