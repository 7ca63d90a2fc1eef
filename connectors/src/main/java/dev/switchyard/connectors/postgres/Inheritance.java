package dev.switchyard.connectors.postgres;

import dev.switchyard.core.backup.Era;
import dev.switchyard.core.backup.History;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Which of a cluster's windows came from a backup, and which may have lost events with an earlier cluster. */
record Inheritance(History history, Settings settings) {
    /** An archive that was further behind may lack what no sender still has. */
    private static final long USUAL_ARCHIVE_LAG_S = 60;

    /** The windows that start in {@code [sinceS, untilS)}. */
    record Span(long sinceS, long untilS) {}

    /** No earlier window can have had rows. A backup of release 0.3 does not say when its cluster was founded. */
    long firstStartS(long sizeS) {
        long foundedS = history.eras().stream().mapToLong(this::foundedS).min().orElseThrow();
        return Window.containing(sizeS, Math.max(0, foundedS - settings.latenessS()))
                .startS();
    }

    private long foundedS(Era era) {
        return era.equals(history.newest()) ? history.foundedS() : era.foundedS();
    }

    boolean isRestored(Window window) {
        return restoredBy(window) != null;
    }

    /**
     * Whether a copy of the window outlasts a takeover. Only an era that both clusters share is sure to have sealed the same
     * totals. For an incomplete window, or a restored one that has expired, the cluster has no others.
     */
    boolean keepsCopy(Window window, int sharedEras) {
        Era era = restoredBy(window);
        boolean expired = !history.kept().has(window);
        return isIncomplete(window)
                || (era != null && (expired || history.eras().indexOf(era) < sharedEras));
    }

    /** Whether this cluster counts again what the last shared era had for the window: from its archive, or as senders repeat it. */
    boolean countsAgain(Window window, int sharedEras) {
        List<Era> lost = history.eras().stream()
                .limit(history.eras().size() - 1L)
                .skip(Math.max(0, sharedEras - 1))
                .toList();
        return !lost.isEmpty()
                && lost.stream().allMatch(era -> era.relivedFromS() != null)
                && window.startS() <= lost.get(0).timeS() + USUAL_ARCHIVE_LAG_S;
    }

    boolean isIncomplete(Window window) {
        Era era = restoredBy(window);
        return window.startS() < (era == null ? history.newest() : era).completeFromS();
    }

    /** Whether a restored cluster could take events for the window while the one before it could still seal it without them. */
    boolean wasOpenInTwoClusters(Window window) {
        List<Era> eras = history.eras();
        return eras.subList(1, eras.size()).stream().anyMatch(era -> {
            long foundedS = foundedS(era);
            return window.startS() < era.completeFromS() && foundedS != 0 && foundedS < settings.sealsAtS(window);
        });
    }

    List<Span> incomplete(long sizeS) {
        List<Span> spans = new ArrayList<>();
        Long sinceS = null;
        for (long startS : edgesS(sizeS)) {
            boolean incomplete = isIncomplete(new Window(sizeS, startS));
            if (incomplete && sinceS == null) {
                sinceS = startS;
            } else if (!incomplete && sinceS != null) {
                spans.add(new Span(sinceS, startS));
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

    private @Nullable Era restoredBy(Window window) {
        List<Era> eras = history.eras();
        return Era.thatSealed(window, eras.subList(0, eras.size() - 1), settings);
    }
}
