package dev.switchyard.core.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.switchyard.core.control.Jobs;
import dev.switchyard.core.revision.Head;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The extent of a ledger's sealed history at one moment.
 *
 * @param eras oldest first: those that it was restored from, then its own
 * @param position every window that was sealed by then has a place in the feed of changes up to this one
 * @param keptFromS by size, the start of the first window that retention had kept
 * @param unsealed how many windows had rows but were not sealed
 * @param foundedS the ledger's first tick; 0 in a backup from a release up to 0.3
 * @param spared as in {@link KeptWindows}
 * @param losses within its eras, oldest first
 */
public record History(
        List<Era> eras,
        long position,
        Map<Long, Long> keptFromS,
        int unsealed,
        long foundedS,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<WindowRun> spared,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Loss> losses) {
    public History {
        eras = List.copyOf(eras);
        keptFromS = Map.copyOf(keptFromS);
        if (eras.isEmpty()) {
            throw new IllegalArgumentException("a history needs an era");
        }
    }

    public History(List<Era> eras, long position, Map<Long, Long> keptFromS, int unsealed, long foundedS) {
        this(eras, position, keptFromS, unsealed, foundedS, List.of(), List.of());
    }

    public KeptWindows kept() {
        return new KeptWindows(keptFromS, spared);
    }

    /** A cluster that is founded again from its charter keeps its id, but begins another history. */
    public boolean continues(History earlier) {
        boolean sameFounding =
                earlier.foundedS == 0 ? earlier.newest().timeS() >= foundedS : earlier.foundedS == foundedS;
        return sameFounding && earlier.position <= position;
    }

    /** With the corrections of its own cluster. */
    public History with(Era.Corrections corrections) {
        return withNewest(newest().with(corrections));
    }

    /** With the builds of its own cluster. */
    public History with(Jobs jobs) {
        return withNewest(newest().with(EraBuilds.of(jobs, newest().routing())));
    }

    /** See {@link Era#relivedFromS}. */
    public History relivedFrom(long startS, long archivedThroughS) {
        return withNewest(newest().relivedFrom(startS, archivedThroughS));
    }

    /** The window's adjustments up to this position are of events that the newest cluster's logs do not have. */
    public long positionWithoutEvents(Window window, long inheritedPosition) {
        long position = inheritedPosition;
        for (int i = eras.size() - 2; i >= 0 && eras.get(i).handsOnEventsOf(window); i--) {
            position = Objects.requireNonNull(eras.get(i).corrections()).inheritedPosition();
        }
        return position;
    }

    History withNewest(Era era) {
        List<Era> all = new ArrayList<>(eras);
        all.set(all.size() - 1, era);
        return new History(all, position, keptFromS, unsealed, foundedS, spared, losses);
    }

    /**
     * The same with an era for each cluster, and so with no losses. It tells a reader of one of them what the later ones have of it. Levels and
     * corrections cannot be worked out from it, since those go on through a loss.
     */
    public History byCluster() {
        List<Era> parts = new ArrayList<>();
        for (int i = 0; i < eras.size(); i++) {
            Era rest = eras.get(i);
            long eraFoundedS = i == eras.size() - 1 ? foundedS : rest.foundedS();
            for (Loss loss : losses) {
                if (loss.era() == i) {
                    Era.Corrections made = rest.corrections();
                    parts.add(loss.asPartOf(rest, eraFoundedS, made == null ? 0 : made.inheritedPosition()));
                    rest = rest.with(new Era.Corrections(
                            loss.adjustedThrough(), rest.heads().toList()));
                }
            }
            parts.add(rest);
        }
        return new History(parts, position, keptFromS, unsealed, foundedS, spared, List.of());
    }

    /** By era, the number of the newest restatement that it has from so many of the first clusters. Later eras are left out. */
    public List<Long> restatementsOfFirst(int clusters) {
        List<Long> numbers = new ArrayList<>();
        int left = clusters;
        for (int i = 0; i < eras.size() && left > 0; i++) {
            int era = i;
            List<Loss> within =
                    losses.stream().filter(loss -> loss.era() == era).toList();
            numbers.add(
                    left <= within.size()
                            ? within.get(left - 1).restatements()
                            : Head.newestNumber(eras.get(i).heads().toList()));
            left -= within.size() + 1;
        }
        return numbers;
    }

    public Era newest() {
        return eras.get(eras.size() - 1);
    }

    /** The earlier eras from which only planned moves led here, oldest first. No event of theirs was lost. */
    public List<Era> movedFrom() {
        if (!losses.isEmpty()) {
            return byCluster().movedFrom();
        }
        int first = eras.size() - 1;
        while (first > 0 && hasMoved(first - 1)) {
            first--;
        }
        return eras.subList(first, eras.size() - 1);
    }

    /**
     * By the id of an earlier cluster, the log time from which a restore may have lost what it accepted. It leaves out a
     * restore into a cluster of the first version, since senders of release 0.5 may have gone on there.
     */
    public Map<String, Instant> lostAfter(Settings settings) {
        if (!losses.isEmpty()) {
            return byCluster().lostAfter(settings);
        }
        Map<String, Instant> lost = new HashMap<>();
        Instant end = null;
        for (int i = eras.size() - 2; i >= 0; i--) {
            Era era = eras.get(i);
            boolean atSecondVersion = era.restoredAtS() != null
                    || eras.get(i + 1).routing().epochs().get(0).clusterVersion() >= ClusterVersion.SECOND;
            if (atSecondVersion && !hasMoved(i)) {
                Instant own = Instant.ofEpochSecond(keptBeforeS(era, settings));
                end = end == null || own.isBefore(end) ? own : end;
            }
            if (end != null && era.clusterId() != null) {
                lost.put(era.clusterId(), end);
            }
        }
        return lost;
    }

    /** A backup has only sealed windows, and an event may be accepted before its time, though not before the first founding. */
    private long keptBeforeS(Era era, Settings settings) {
        return Objects.requireNonNullElse(
                era.archivedThroughS(),
                Math.max(eras.get(0).foundedS(), era.firstUnsealedS(settings) - settings.maxFutureS()));
    }

    private boolean hasMoved(int era) {
        return eras.get(era).relivedFromS() == null
                && eras.get(era).completeFromS() == eras.get(era + 1).completeFromS();
    }
}
