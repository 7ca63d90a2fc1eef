package dev.switchyard.connectors.postgres;

import dev.switchyard.core.backup.Era;
import dev.switchyard.core.backup.History;
import dev.switchyard.core.invoice.SealedWindows;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Which of a cluster's windows came from an earlier one, and which may have lost events with it. Here each cluster is an era. */
record Inheritance(History history, Settings settings) {
    Inheritance {
        history = history.byCluster();
    }

    SealedWindows windows() {
        return new SealedWindows(history, settings);
    }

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
        return windows().restoredBy(window) != null;
    }

    /**
     * Whether a copy of the window outlasts a takeover. Only an era that both clusters share is sure to have sealed the same
     * totals. For an incomplete window, or a restored one that has expired, the cluster has no others.
     */
    boolean keepsCopy(Window window, int sharedEras) {
        Era era = windows().restoredBy(window);
        boolean expired = !history.kept().has(window);
        return windows().isIncomplete(window)
                || (era != null && (expired || history.eras().indexOf(era) < sharedEras));
    }

    /** The last adjustment that the shared eras handed on. */
    long sharedPosition(int sharedEras) {
        Era.Corrections next = sharedEras < history.eras().size()
                ? history.eras().get(sharedEras).corrections()
                : null;
        return next == null ? 0 : next.inheritedPosition();
    }

    /** When the last shared era was backed up. */
    Instant sharedUntil(int sharedEras) {
        return Instant.ofEpochSecond(sinceShared(sharedEras).get(0).timeS());
    }

    /** This cluster has all events that the last shared era had accepted before then. Null unless archives brought them here. */
    @Nullable
    Instant archivedThrough(int sharedEras) {
        List<Era> eras = sinceShared(sharedEras);
        List<Era> lost = eras.subList(0, eras.size() - 1);
        return !lost.isEmpty() && lost.stream().allMatch(era -> era.relivedFromS() != null)
                ? Instant.ofEpochSecond(Objects.requireNonNullElse(
                        lost.get(0).archivedThroughS(), lost.get(0).timeS()))
                : null;
    }

    /** Whether only planned moves led here from the last shared era. */
    boolean hasOnlyMoved(int sharedEras) {
        return sinceShared(sharedEras).size() - 1 <= history.movedFrom().size();
    }

    private List<Era> sinceShared(int sharedEras) {
        return history.eras()
                .subList(Math.max(0, sharedEras - 1), history.eras().size());
    }

    /** Whether a restored cluster could take events for the window while the one before it could still seal it without them. */
    boolean wasOpenInTwoClusters(Window window) {
        List<Era> eras = history.eras();
        return eras.subList(1, eras.size()).stream().anyMatch(era -> {
            long foundedS = foundedS(era);
            return window.startS() < era.completeFromS() && foundedS != 0 && foundedS < settings.sealsAtS(window);
        });
    }
}
