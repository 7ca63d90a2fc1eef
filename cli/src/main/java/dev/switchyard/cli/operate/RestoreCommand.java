package dev.switchyard.cli.operate;

import dev.switchyard.cli.ArchiveOption;
import dev.switchyard.cli.Failure;
import dev.switchyard.cli.Lifespan;
import dev.switchyard.cli.Text;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.core.backup.BackupRecord;
import dev.switchyard.core.backup.Era;
import dev.switchyard.core.backup.RestoreProgress;
import dev.switchyard.core.backup.RestoreSlice;
import dev.switchyard.core.backup.UnrecordedHolds;
import dev.switchyard.core.control.Command.OpenRestored;
import dev.switchyard.core.control.Command.SetRetention;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.core.level.LevelDoubt;
import dev.switchyard.core.level.LevelHistory;
import dev.switchyard.core.revision.Flaw;
import dev.switchyard.core.revision.Unfinished;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description = {
            "Load a backup or an archive into a new cluster that was founded with --await-restore.",
            "Run again, it goes on where it stopped."
        },
        footer = {
            "%nIf the old cluster's log time had jumped into the future, a backup's windows that were not"
                    + " yet due to seal are left out, and named. If release 0.3.0 took the backup during a"
                    + " recompute, the windows of that are incomplete for good.",
            "%nA file from `backup --close` has 12 bytes for each identity. In a cluster with other --logs,"
                    + " --partitions or --spread, they can take several times the room."
        })
public final class RestoreCommand extends ClusterCommand {
    /** More than the log times of two sound clusters differ by. */
    private static final Duration JUMP = Duration.ofMinutes(1);

    private static final Duration LOADING = Duration.ofSeconds(10);
    private static final Duration RECHECK = Duration.ofMillis(200);

    @Parameters(
            paramLabel = "FILE|URL",
            description = "A file that `backup` made, or an archive: s3://bucket/prefix or a folder.")
    private String source = "";

    private Path file = Path.of("");

    @Option(names = "--check", description = "Only read and check it. This needs no cluster.")
    private boolean checkOnly;

    @Option(
            names = "--nothing-lost",
            description =
                    "The file is from `backup --close`, and no cluster has taken events since, so no window is incomplete. It marks the file and writes FILE.used, and refuses a file that has been used.")
    private boolean nothingLost;

    @Option(
            names = "--drop-late",
            description =
                    "With --nothing-lost: go on although the old cluster had unbilled late events, and give them up.")
    private boolean dropLate;

    @Option(names = "--end-levels", description = "Let a file's levels end that this cluster's job does not define.")
    private boolean endLevels;

    @Option(
            names = "--remember",
            converter = Lifespan.class,
            paramLabel = "TIME",
            description =
                    "From an archive of release 0.6 or earlier, take only the identities of the last TIME, which is quicker. Default: all that the old cluster had.")
    private @Nullable Duration remember;

    @Option(
            names = "--cut",
            paramLabel = "NUMBER",
            description = "From an archive that is damaged, take the older state that `restore` has offered.")
    private @Nullable Long cut;

    /** Null for a file. See {@link ArchiveRestore.Upload}. */
    private @Nullable LongSupplier relive;

    /** Null unless the file can pass {@code --nothing-lost}. */
    private @Nullable LastBackup last;

    private boolean leavesLate;
    private boolean clocksJumped;
    /** Until the logs have the identities, any event may have counted. */
    private long forgottenThroughS = Long.MAX_VALUE;

    private record Result(
            String clusterId,
            Instant takenAt,
            long windows,
            String sha256,
            @Nullable Instant completeFrom,
            List<String> leftOut) {}

    @Override
    public Integer call() throws IOException {
        if (!source.matches("(?s)\\w+:/.*") && !Files.isDirectory(Path.of(source))) {
            if (remember != null || cut != null) {
                throw Failure.wrongCall(
                        (cut == null ? "--remember" : "--cut") + " is for an archive, and " + source + " is none");
            }
            file = Path.of(source);
            return restoreFile();
        }
        if (nothingLost || dropLate) {
            throw Failure.wrongCall(
                    "--nothing-lost and --drop-late are for a file; an archive leaves no window incomplete");
        }
        StateRestore state = new StateRestore(ArchiveOption.url(source), cut, out);
        if (checkOnly && state.hasState()) {
            return state.check();
        }
        OptionalInt loaded = checkOnly ? OptionalInt.empty() : state.restore(api());
        if (loaded.isPresent()) {
            if (remember != null) {
                out.note("Every identity was restored. --remember is only for archives of release 0.6 or earlier.");
            }
            return loaded.getAsInt();
        }
        if (cut != null) {
            throw Failure.refused("--cut is for an archive that has state, and " + source + " has none");
        }
        ArchiveRestore archive = new ArchiveRestore(
                ArchiveOption.url(source), remember == null ? Long.MAX_VALUE : remember.toSeconds(), out);
        return checkOnly
                ? archive.check()
                : archive.restore(api(), connect(), (history, backup, relive) -> {
                    this.relive = relive;
                    upload(history, backup);
                });
    }

    private ClusterApi api() {
        return cluster.api().withPatience(Duration.ofSeconds(30));
    }

    private void warnOfUnfinished(BackupFile backup) {
        Unfinished left = backup.start().unfinished();
        left.flaws().stream()
                .filter(flaw -> !flaw.awaitsWord())
                .limit(3)
                .forEach(flaw -> out.note("WARNING: " + new Flaw(flaw.cause(), flaw.cells(), true, null).describe()
                        + ". Those invoices stay incomplete."));
        if (left.any()) {
            String undone = left.awaitsOnlyGuards()
                    ? "the guard had yet to judge backfills of "
                    : "restating had not finished for ";
            out.note("WARNING: " + undone + left.describe()
                    + ". Exports and some tenants' usage wait there until you accept that with `restate --abandon`.");
        }
    }

    private int restoreFile() throws IOException {
        List<Window> windows = new ArrayList<>();
        BackupFile backup = BackupFile.check(file, record -> {
            if (record instanceof BackupRecord.Sealed sealed && sealed.last()) {
                windows.add(sealed.header().window());
            } else if (record instanceof BackupRecord.End end) {
                leavesLate = end.leavesLate();
            }
        });
        String content = backup.windows() + " sealed windows as of " + backup.takenAt();
        if (checkOnly) {
            return out.result(result(backup, null, List.of()), file + " is whole: " + content + ".");
        }
        // A node of release 0.5 would pass the file on unread.
        int needed = backup.start().clusterVersion();
        if (needed >= ClusterVersion.SECOND
                && connect().get("/v1/status").path("cluster_version").asInt() < needed) {
            throw Failure.refused("the backup is of cluster version " + needed
                    + ", which this cluster has not reached; upgrade its nodes, and run `switchyard upgrade finalize`");
        }
        if (nothingLost && leavesLate && !dropLate) {
            throw Failure.refused(
                    "the old cluster's late list had unbilled events, or could not be read, and no backup holds it;"
                            + " run `late bill` there and back up again, or add --drop-late to give them up");
        }
        last = BackupFile.canVouch(backup.start()) ? new LastBackup(file, backup.start()) : null;
        if (nothingLost && last != null) {
            String id = connect().status().clusterId();
            // Its founding shows only once the restore has begun, which rules out an archive.
            last.requireUnusedBut(user -> user.id().equals(id));
            last.requireMarkable();
        }
        // Log time lags while the new cluster is down, and this machine's clock may be wrong, so both must say so.
        Instant takenBy = backup.takenAt().minus(JUMP);
        clocksJumped = takenBy.isAfter(Instant.now())
                && takenBy.isAfter(cluster.api().status().logTime());
        if (!endLevels) {
            requireLevelsOf(backup.start().history().newest().routing());
        }
        RestoreProgress done = uploadMended(backup, windows);
        warnOfUnfinished(backup);
        if (nothingLost) {
            warnOfOtherCode();
        }
        BackupCommand.silence(backup.start()).ifPresent(out::note);
        if (!nothingLost) {
            out.note(
                    "Backfills and restatements that the old cluster made after " + backup.takenAt()
                            + " are not in the file. Nothing here can tell whether there were any, or whether an event is resent with a new time."
                            + " So invoices count as incomplete until `switchyard confirm-restore`, unless its nodes still run release 0.5.");
        }
        if (nothingLost && backup.start().predatesClosing()) {
            out.note("A file of release 0.4 has no identities, so an event that is resent with a new time counts again."
                    + " New invoices count as incomplete until `switchyard confirm-restore --resends`.");
        }
        if (backup.start().mayHideBackfills()) {
            out.note("WARNING: "
                    + Flaw.ofUnlistedBackfills(
                                    backup.takenAt().getEpochSecond(),
                                    backup.start().settings())
                            .describe() + ".");
        }
        backup.start().waiting().stream()
                .limit(3)
                .forEach(some -> out.note("WARNING: for some tenants, "
                        + some.flaw(backup.start().settings()).describe() + ". Invoices count that as incomplete."));
        if (backup.start().history().eras().stream()
                .anyMatch(era -> era.routing().hasLevels())) {
            warnOfLevelsInDoubt();
        }
        long completeFromS = done.completeFromS();
        if (completeFromS == Long.MIN_VALUE) {
            return out.result(result(backup, null, List.of()), "Restored " + content + ".");
        }
        Instant completeFrom = Instant.ofEpochSecond(completeFromS);
        List<String> leftOut = leftOut(windows, backup.start().settings(), done.foundedS());
        return out.result(
                result(backup, completeFrom, leftOut),
                "Restored " + content + (leftOut.isEmpty() ? "" : ", but for " + leftOut.size())
                        + ".\nOther windows that start before " + completeFrom
                        + " may lack events that were lost with the old cluster.\nThey answer 410; add ?incomplete=true to read what this cluster has for them.");
    }

    /** The windows that a jump had sealed, and for which this cluster still takes events. */
    private List<String> leftOut(List<Window> windows, Settings settings, long foundedS) {
        List<Window> early = windows.stream()
                .filter(window -> settings.sealsAtS(window) > foundedS)
                .toList();
        early.stream()
                .mapToLong(settings::sealsAtS)
                .max()
                .ifPresent(lastS ->
                        out.note("The old cluster's clocks had jumped, and sealed " + Text.count(early.size(), "window")
                                + " with rows too soon, from "
                                + early.stream()
                                        .min(Comparator.comparingLong(Window::startS))
                                        .orElseThrow()
                                + " on. They are LEFT OUT here. Keep the file: a cluster that is founded after "
                                + Instant.ofEpochSecond(lastS) + " restores them too."));
        return early.stream().map(Window::toString).toList();
    }

    private static Result result(BackupFile backup, @Nullable Instant completeFrom, List<String> leftOut) {
        return new Result(
                backup.start().clusterId(), backup.takenAt(), backup.windows(), backup.sha256(), completeFrom, leftOut);
    }

    /** A file that lacks its holds is sent as a copy that has them, under its own SHA-256. */
    private RestoreProgress uploadMended(BackupFile backup, List<Window> windows) throws IOException {
        BackupRecord.Start mended = UnrecordedHolds.addTo(backup.start(), windows);
        if (mended.equals(backup.start())) {
            return upload(file, backup);
        }
        Path copy = Files.createTempFile("switchyard-restore", "");
        try {
            BackupFile.copy(file, mended, copy);
            out.note(
                    "An earlier release took this backup during a recompute, so windows that it may have held count as unsealed.");
            return upload(copy, backup);
        } finally {
            Files.deleteIfExists(copy);
        }
    }

    /** The last byte ends the restore and starts the windows' retention, so that is set, and the identities are sent, before it. */
    private RestoreProgress upload(Path source, BackupFile backup) throws IOException {
        ClusterApi api = api();
        boolean begun = false;
        boolean opened = false;
        try (RandomAccessFile in = new RandomAccessFile(source.toFile(), "r")) {
            IdentityTrailer identities = source.equals(file) ? backup.identities() : null;
            long lastByte = (source.equals(file) ? backup.historyBytes() : in.length()) - 1;
            RestoreProgress progress = offer(api, backup, 0, new byte[0]);
            if (nothingLost && last != null) {
                last.requireUnusedBut(heir(progress)::equals);
            }
            while (!progress.done()) {
                long offset = progress.offset();
                if (offset == lastByte) {
                    begun = true;
                    keepAsLongAs(backup.start());
                    carryIdentities(api, backup);
                    forgottenThroughS = relive == null ? forgottenThroughS : relive.getAsLong();
                }
                // With no identities to wait for, senders need not wait for a long history either.
                boolean opens = relive == null && identities == null && progress.windows() > 0;
                if (!opened && last != null && (opens || offset == lastByte)) {
                    mark(last, heir(progress));
                }
                if (!opened && opens) {
                    opened = true;
                    open(api);
                }
                byte[] slice = new byte[(int) Math.max(1, Math.min(RestoreSlice.MAX_BYTES, lastByte - offset))];
                in.seek(offset);
                in.readFully(slice);
                begun = true;
                progress = offer(api, backup, offset, slice);
            }
            open(api);
            return progress;
        } catch (ApiException | Failure e) {
            boolean refused = e instanceof ApiException call && call.status() == HttpURLConnection.HTTP_CONFLICT;
            throw begun && !refused
                    ? Failure.unknown("the restore is part done; run it again with the same file: " + e.getMessage())
                    : e;
        }
    }

    /** An ordinary restore vouches for nothing, so it may take a file that is used, or that lies where nothing can be written. */
    private void mark(LastBackup backup, LastBackup.Cluster heir) throws IOException {
        try {
            if (nothingLost || !backup.isUsed()) {
                backup.markRestored(heir, nothingLost);
            }
        } catch (Failure | IOException e) {
            if (nothingLost) {
                throw e;
            }
            out.note("Warning: " + (e instanceof Failure ? e.getMessage() : "cannot read " + file + ".used: " + e));
        }
    }

    private LastBackup.Cluster heir(RestoreProgress progress) {
        return new LastBackup.Cluster(connect().status().clusterId(), progress.foundedS());
    }

    private void open(ClusterApi api) {
        if (!connect().execute(new OpenRestored()).reply().path("closed").asBoolean()) {
            Opening.await(api);
        }
    }

    private void carryIdentities(ClusterApi api, BackupFile backup) throws IOException {
        IdentityTrailer identities = backup.identities();
        if (identities != null && clocksJumped) {
            out.note("The identities are left out, so that the events of windows that are left out can be sent again.");
        } else if (identities != null) {
            new IdentityRestore(api, backup.sha256())
                    .run(
                            identities,
                            backup.start()
                                    .settings()
                                    .partitioner()
                                    .with(backup.start()
                                            .history()
                                            .newest()
                                            .routing()
                                            .widths()),
                            connect().status().settings(),
                            out::note);
            forgottenThroughS = identities.forgottenThroughS();
        }
    }

    private RestoreProgress offer(ClusterApi api, BackupFile backup, long offset, byte[] slice) {
        String path = "/v1/restore?backup=" + backup.sha256() + "&offset=" + offset + "&nothing_lost=" + nothingLost
                + "&clocks_jumped=" + clocksJumped + "&drop_late=" + dropLate + "&forgotten_through="
                + forgottenThroughS;
        return api.postRepeatable(path, slice, RestoreProgress.class);
    }

    private void requireLevelsOf(Routing old) {
        Set<String> ending = new TreeSet<>();
        old.newest().owners().keySet().forEach(owner -> ending.addAll(old.levelsOf(owner)));
        // Control learns a job's levels as it loads, which may be after `up` has returned.
        for (long beganNs = System.nanoTime(); !ending.isEmpty(); LockSupport.parkNanos(RECHECK.toNanos())) {
            boolean isLastLook = System.nanoTime() - beganNs > LOADING.toNanos();
            Status.Version first = connect().status().versions().get(0);
            List<String> added =
                    first.addedLevels().stream().filter(ending::contains).toList();
            if (!added.isEmpty()) {
                throw Failure.refused(
                        "this cluster was open before v1 defined " + String.join(" or ", added)
                                + ", so those levels would end where the backup does. Found a cluster with the old one's"
                                + " --meters or --jar. To keep this one, add --end-levels, and then send every key that is running again");
            }
            first.levels().forEach(ending::remove);
            if (isLastLook && !ending.isEmpty()) {
                throw Failure.refused("v1 does not define " + String.join(" or ", ending)
                        + ", so those levels would end where the backup does. Found the cluster with the old one's"
                        + " --meters or --jar, or add --end-levels if that is meant");
            }
        }
    }

    private void warnOfOtherCode() {
        BackupRecord.Start now = api().get("/v1/backup", BackupRecord.Start.class);
        Era.ownersLeftBehind(now.history().eras(), now.settings())
                .forEach(owner -> out.note(
                        "An earlier cluster's %s had another jar or other settings than the v1 after it, so its tenants' backfills into its windows wait. Run: switchyard restate %s --with VERSION --later-backfills"
                                .formatted(owner.version(), owner.options())));
    }

    private void warnOfLevelsInDoubt() {
        BackupRecord.Start now = api().get("/v1/backup", BackupRecord.Start.class);
        new LevelHistory(now.history(), now.settings())
                .doubts(now.unfinished()).stream()
                        .filter(LevelDoubt::isOpen)
                        .limit(3)
                        .forEach(doubt ->
                                out.note("WARNING: later invoices count as incomplete too: " + doubt.describe() + "."));
    }

    /** A new cluster's default retention would delete what the old one was told to keep. */
    private void keepAsLongAs(BackupRecord.Start old) {
        Operator operator = connect();
        Map<Long, Long> longerS = new TreeMap<>();
        Retention own = operator.status().retention();
        own.windowsS().forEach((sizeS, keptS) -> {
            Long oldS = old.retention().windowsS().get(sizeS);
            if (oldS != null) {
                out.note("Restored " + Durations.format(sizeS) + " windows expire "
                        + Durations.format(Math.max(oldS, keptS)) + " from now; `switchyard retention` changes that.");
            }
            if (oldS == null || oldS > keptS) {
                longerS.put(sizeS, oldS == null ? 0 : oldS);
            }
        });
        Long logS = old.retention().logS() > own.logS() ? old.retention().logS() : null;
        Long rememberS =
                old.retention().rememberS() > own.rememberS() ? old.retention().rememberS() : null;
        if (!longerS.isEmpty() || logS != null || rememberS != null) {
            operator.execute(new SetRetention(logS, longerS, rememberS));
            out.note("Data is now kept as long as in the old cluster; see `switchyard retention`.");
        }
    }
}
