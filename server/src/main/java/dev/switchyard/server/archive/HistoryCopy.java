package dev.switchyard.server.archive;

import dev.switchyard.conversion.archive.ClusterCut;
import dev.switchyard.conversion.archive.HistoryArchiver;
import dev.switchyard.core.archive.ArchiveOwner;
import dev.switchyard.core.archive.LogArchiver;
import dev.switchyard.core.archive.ObjectStore;
import dev.switchyard.core.backup.KeptWindows;
import dev.switchyard.core.control.Grant;
import dev.switchyard.core.control.Jobs;
import dev.switchyard.core.control.Past;
import dev.switchyard.core.ledger.reply.Stint;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.server.api.reads.RowReads;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.control.ControlPlane;
import dev.switchyard.server.http.Response;
import dev.switchyard.server.http.Streamed;
import dev.switchyard.server.ledger.BackupRoutes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a {@link HistoryArchiver} on the calls that {@code backup} makes. */
public final class HistoryCopy implements Copy {
    private static final Grant READER = new Grant("(archive)", Grant.Role.READ, null);

    private final ClusterLink control;
    private final HistoryArchiver archiver;

    public record Cluster(ControlPlane control, BackupRoutes backups, RowReads reads)
            implements HistoryArchiver.Source {
        @Override
        public @Nullable ClusterCut cut() {
            Past past = control.past();
            if (Past.holds(control.timeline(), past)) {
                return null;
            }
            Set<String> kept = control.jobs().keptBuilds().keySet();
            BackupRoutes.Standing ledger = backups.standing().join();
            List<Stint> stints = ledger.start().history().newest().routing().clusterVersion() < ClusterVersion.SECOND
                    ? null
                    : ClusterCut.withTurns(
                            backups.stints().join(),
                            past == null ? List.of() : past.turns(),
                            ledger.start()
                                    .history()
                                    .newest()
                                    .firstUnsealedS(ledger.start().settings()));
            Jobs jobs = control.jobs();
            Timeline timeline = control.timeline();
            // Else a restore would have a build that was caught, and not the flaws that this leaves.
            boolean lacksDoubt = timeline.routing().epochs().stream()
                    .skip(ledger.start().history().newest().routing().newestNumber())
                    .anyMatch(epoch -> epoch.order() != null && epoch.order().kind() == LedgerOrder.Kind.DOUBT);
            // Else it might have backfills to mend, and not the build for them.
            boolean lacksBuild = !jobs.keptBuilds().keySet().containsAll(kept);
            return lacksDoubt || lacksBuild
                    ? null
                    : ClusterCut.of(
                            ledger.start(), ledger.recorded(), ledger.inheritedThroughS(), timeline, jobs, stints);
        }

        @Override
        public void windows(long afterPosition, long throughPosition, Consumer<Bytes> frames) {
            Response page = backups.windows(reads, READER, afterPosition, throughPosition)
                    .join();
            Streamed rest = page.rest();
            try {
                for (Bytes part = page.body();
                        part != null;
                        part = rest == null ? null : rest.parts().next()) {
                    frames.accept(part);
                }
            } finally {
                if (rest != null) {
                    rest.release().run();
                }
            }
        }

        @Override
        public Bytes adjustments(long afterPosition, long throughPosition) {
            return backups.adjustments(afterPosition, throughPosition).join();
        }

        @Override
        public KeptWindows kept() {
            return backups.standing().join().start().history().kept();
        }

        @Override
        public Bytes jar(String sha256) {
            try {
                return Bytes.of(Files.readAllBytes(control.jar(sha256).join()));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    HistoryCopy(ClusterLink control, HistoryArchiver.Source cluster, ObjectStore store, ArchiveOwner owner) {
        this.control = control;
        archiver = new HistoryArchiver(store, owner, cluster);
    }

    @Override
    public boolean step() {
        if (control.timeline().timeS() / LogArchiver.SEGMENT_S > throughS() / LogArchiver.SEGMENT_S) {
            archiver.step();
        }
        return false;
    }

    @Override
    public long sinceS() {
        return 0;
    }

    @Override
    public long throughS() {
        return archiver.throughS();
    }
}
