package dev.switchyard.cli.operate;

import dev.switchyard.cli.Failure;
import dev.switchyard.cli.Output;
import dev.switchyard.cli.Text;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.conversion.archive.RelivedControl;
import dev.switchyard.conversion.archive.Reliving;
import dev.switchyard.conversion.archive.RestorePoint;
import dev.switchyard.core.archive.ArchiveException;
import dev.switchyard.core.archive.ObjectStore;
import dev.switchyard.core.archive.Segment;
import dev.switchyard.core.archive.SegmentScan;
import dev.switchyard.core.backup.BackupRecord;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.JobVersion;
import dev.switchyard.core.control.Past;
import dev.switchyard.core.partition.KeySeeds;
import dev.switchyard.core.revision.Order;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.storage.objects.ObjectStores;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** {@code switchyard restore URL}. The archive's history goes the way of any backup, and its last windows are lived through before that ends. */
final class ArchiveRestore {
    private static final int READS_AT_ONCE = 16;
    private static final long PROGRESS_EVERY_NS = 10_000_000_000L;

    private final String url;
    private final long rememberS;
    private final Output out;

    private long saidNs = System.nanoTime();

    private record Result(String clusterId, Instant archivedThrough, long windows) {}

    /** Sends a backup's file to the ledger. */
    interface Upload {
        /** @param beforeLastByte gives the latest time of an event whose identity the logs lack */
        void run(Path file, BackupFile backup, LongSupplier beforeLastByte) throws IOException;
    }

    private interface Task {
        int run(RestorePoint point, Path file, BackupFile backup) throws IOException;
    }

    ArchiveRestore(String url, long rememberS, Output out) {
        this.rememberS = rememberS;
        this.url = url;
        this.out = out;
    }

    /** Reads all that a restore would. */
    int check() throws IOException {
        return withHistory(Long.MAX_VALUE, null, (point, file, backup) -> {
            RelivedControl.of(point, backup.sha256(), 1).jobs().jars().forEach(point::jar);
            for (SegmentScan scan :
                    point.scans(point.identitiesFromS(), point.throughS() - 1).values()) {
                for (Segment segment = scan.next(); segment != null; segment = scan.next()) {
                    sayProgress(segment.header().throughS());
                }
            }
            return report(point, backup, url + " can be restored: %s.");
        });
    }

    int restore(ClusterApi api, Operator operator, Upload upload) throws IOException {
        Optional<Past> begun = Stream.of(
                        api.get("/v1/restore/past?cluster_version=" + ClusterVersion.NEWEST, Past[].class))
                .filter(past -> !past.ticks().isEmpty())
                .findAny();
        long latestS = begun.map(
                        past -> past.ticks().get(past.ticks().size() - 1).lastS())
                .orElse(Long.MAX_VALUE);
        Settings own = operator.status().settings();
        return withHistory(latestS, own.partitioner(), (point, file, backup) -> {
            String objection = backup.start().objectionTo(own);
            if (objection != null) {
                throw Failure.refused(objection);
            }
            Command.Relive relive =
                    RelivedControl.of(point, backup.sha256(), operator.status().epoch());
            relive.jobs().jars().forEach(jar -> operator.upload(point.jar(jar).copy()));
            try (RestoredLogs logs = new RestoredLogs(api, backup.sha256(), own.logs())) {
                logs.execute(relive);
                // The backup's own retention has only the span that this restore reads.
                if (point.rememberedS() > operator.status().retention().rememberS()) {
                    operator.execute(new Command.SetRetention(null, Map.of(), point.rememberedS()));
                }
                long fedS = begun.map(Past::fedThroughS).orElse(0L);
                if (fedS != Past.ALL) {
                    SecureRandom random = new SecureRandom();
                    Reliving reliving = new Reliving(
                            point, own.partitioner(), new KeySeeds(random.nextLong(), random.nextLong()), logs);
                    finish(logs, operator.status().logTime(), () -> {
                        upload.run(file, backup, () -> {
                            reliving.run(fedS, this::sayProgress);
                            return point.forgottenThroughS();
                        });
                        logs.execute(RelivedControl.recomputes(point));
                        reliving.sendBackfills();
                    });
                }
                warn(point, relive, logs.refused());
            }

            return report(point, backup, "Restored %s.%nSend everything again from that time on, with backfill.");
        });
    }

    private interface Sending {
        void run() throws IOException;
    }

    private static void finish(RestoredLogs logs, Instant present, Sending sending) throws IOException {
        try {
            sending.run();
            logs.catchUpWith(present);
        } catch (ApiException | ArchiveException e) {
            throw Failure.unknown("the restore is part done; run it again: " + e.getMessage());
        }
    }

    private int withHistory(long latestS, @Nullable Partitioner fresh, Task task) throws IOException {
        ExecutorService readers = Executors.newFixedThreadPool(READS_AT_ONCE);
        Path file = Files.createTempFile("switchyard-restore", "");
        try (ObjectStore store = ObjectStores.openPatiently(url, why -> say("Waiting for the store: " + why))) {
            RestorePoint point = new RestorePoint(store, ObjectStores.readAhead(readers), latestS, rememberS, fresh);
            writeHistory(point, file);
            return task.run(point, file, BackupFile.check(file, record -> {}));
        } catch (ArchiveException e) {
            throw Failure.refused(String.valueOf(e.getMessage()));
        } finally {
            readers.shutdownNow();
            Files.deleteIfExists(file);
        }
    }

    private void writeHistory(RestorePoint point, Path file) throws IOException {
        try (OutputStream bytes = new BufferedOutputStream(Files.newOutputStream(file))) {
            BackupWriter backup = new BackupWriter(point.start(), bytes);
            point.forEachRecord(record -> backup.appendIfKept(record, point.kept()));
            point.placesOfBackfills().forEach(place -> backup.append(new BackupRecord.Adjusted(place)));
            backup.append(new BackupRecord.End(backup.written.windows(), point.kept(), false));
        }
    }

    private void sayProgress(long loggedS) {
        say("At the events of " + Instant.ofEpochSecond(loggedS) + ".");
    }

    private synchronized void say(String progress) {
        if (System.nanoTime() - saidNs > PROGRESS_EVERY_NS) {
            saidNs = System.nanoTime();
            out.note(progress);
        }
    }

    private void warn(RestorePoint point, Command.Relive relive, long refused) {
        point.start().unfinished().orders().stream()
                .filter(order ->
                        order.state() != Order.State.AUTOMATIC || order.target().fromS() < point.relivedFromS())
                .map(Order::describe)
                .distinct()
                .forEach(cause -> out.note("WARNING: some invoices wait: " + cause + "."));
        if (point.leavesIdentities()) {
            out.note("An event from before that --remember counts again if it is resent with a new time."
                    + " So new invoices count as incomplete until `switchyard confirm-restore --resends`.");
        }
        if (refused > 0) {
            out.note("WARNING: " + Text.count(refused, "archived event")
                    + " could not be counted. `switchyard late` and `refused` list them.");
        }
        point.jobs().versions().stream()
                .filter(old -> old.stage() == JobVersion.Stage.RETIRED
                        && relive.jobs()
                                .versions()
                                .contains(new JobVersion(old.name(), old.build(), JobVersion.Stage.DEPLOYED, null)))
                .forEach(old ->
                        out.note(old.name() + " was retired, and is deployed again, since it had windows to compute."));
    }

    private int report(RestorePoint point, BackupFile backup, String text) {
        point.logsThatEndEarly()
                .forEach(log -> out.note("WARNING: " + log
                        + " ends well before its cluster did. It was behind, or has lost its last objects."));
        Instant through = Instant.ofEpochSecond(point.throughS());
        return out.result(
                new Result(backup.start().clusterId(), through, backup.windows()),
                text.formatted(
                        backup.windows() + " sealed windows, and every event that was accepted before " + through));
    }
}
