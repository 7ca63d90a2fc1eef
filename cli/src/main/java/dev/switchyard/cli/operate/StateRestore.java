package dev.switchyard.cli.operate;

import dev.switchyard.cli.Failure;
import dev.switchyard.cli.Output;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.core.archive.ArchiveException;
import dev.switchyard.core.archive.ArchiveOwner;
import dev.switchyard.core.archive.ObjectStore;
import dev.switchyard.core.restore.GroupArchive;
import dev.switchyard.core.restore.GroupCut;
import dev.switchyard.core.restore.LoadProgress;
import dev.switchyard.core.restore.LoadProgress.Stage;
import dev.switchyard.core.restore.RestorePlan;
import dev.switchyard.core.restore.StateArchive;
import dev.switchyard.core.restore.StateCut;
import dev.switchyard.server.restore.NodeRestores;
import dev.switchyard.storage.objects.ObjectStores;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** {@code switchyard restore URL}, for an archive that holds state. The nodes load it, and this only asks them to and watches. */
final class StateRestore {
    private static final String PATH = "/v1/restore/state";
    private static final Duration LOOK_EVERY = Duration.ofMillis(100);
    private static final long SAY_EVERY_NS = 5_000_000_000L;

    /** Longer than nodes take to start again, before they listen. */
    private static final Duration SILENCE = Duration.ofMinutes(5);

    private static final Set<Stage> UNDER_WAY = Set.of(Stage.NONE, Stage.CHECKING, Stage.DOWNLOADING, Stage.STARTING);

    private record Result(
            @Nullable String clusterId,
            @Nullable Instant archivedThrough,
            @Nullable Long cut) {}

    private final String url;
    private final @Nullable Long cut;
    private final Output out;
    private long saidNs = System.nanoTime();

    /** @param cut null for the newest */
    StateRestore(String url, @Nullable Long cut, Output out) {
        this.url = url;
        this.cut = cut;
        this.out = out;
    }

    /** Archives of 0.6 and earlier have none. */
    boolean hasState() {
        return inArchive(archive -> !archive.numbers().isEmpty());
    }

    /** Null if this machine cannot tell. Only the nodes need to reach an archive that has state, and only the command an older one. */
    private @Nullable Boolean hasStateFromHere() {
        try (ObjectStore store = ObjectStores.open(url)) {
            return ArchiveOwner.of(store) == null
                    ? null
                    : !new StateArchive(store).numbers().isEmpty();
        } catch (ArchiveException e) {
            return null;
        }
    }

    /** Reads all that a restore would. */
    int check() {
        StateCut checked = inArchive(archive -> {
            long number = cut != null ? cut : Collections.max(archive.numbers());
            try {
                StateCut chosen = archive.cut(number);
                chosen.getGroupsList().parallelStream().forEach(group -> readAll(archive.of(group), group));
                return chosen;
            } catch (ArchiveException e) {
                Set<String> changed = e.changedKey().map(Set::of).orElse(Set.of());
                throw Failure.refused(e.getMessage() + (e.isLasting() ? archive.offer(number, changed) : ""));
            }
        });
        return report(
                LoadProgress.of(
                        Stage.DONE, RestorePlan.newBuilder().setCut(checked).build()),
                url + " can be restored, with %s.");
    }

    private void readAll(GroupArchive archive, GroupCut group) {
        archive.files(group.getSnapshot()).forEach(file -> file.getPiecesList().forEach(archive::read));
        archive.runsOf(group).forEach(archive::read);
    }

    /** Returns the exit code; or nothing, with nothing changed, if the archive has no state. */
    OptionalInt restore(ClusterApi api) {
        Boolean hasState = hasStateFromHere();
        if (Objects.equals(hasState, false)) {
            return OptionalInt.empty();
        }
        LoadProgress end = watch(api);
        if (end.stage() == Stage.NO_STATE && hasState == null) {
            out.note("Looking for an archive of an earlier release, since the nodes cannot load this one: "
                    + end.problem());
            return OptionalInt.empty();
        }
        if (end.stage() == Stage.NO_STATE || end.stage() == Stage.REFUSED) {
            throw Failure.refused(String.valueOf(end.problem()));
        }
        if (end.url() != null && (!url.equals(end.url()) || (cut != null && !cut.equals(end.cut())))) {
            throw Failure.refused("this cluster has been given cut " + end.cut() + " of " + end.url());
        }
        if (end.stage() != Stage.DONE) {
            throw Failure.unknown("the restore is part done, and goes on if you run it again: " + end.problem());
        }
        return OptionalInt.of(report(end, "Restored %s.%nSend everything again from that time on, with backfill."));
    }

    /** Until the restore has ended, is another archive's, or has waited too long for a node to start. */
    private LoadProgress watch(ClusterApi api) {
        ClusterApi patient = api.withPatience(SILENCE);
        LoadProgress progress = ask(api);
        long heardNs = System.nanoTime();
        while (UNDER_WAY.contains(progress.stage()) && (progress.url() == null || url.equals(progress.url()))) {
            // At the earlier stages the first node gives up.
            if (progress.stage() != Stage.STARTING || progress.silentNode() == null) {
                heardNs = System.nanoTime();
            } else if (System.nanoTime() - heardNs > NodeRestores.MOST_SILENCE.toNanos()) {
                break;
            }
            say(describe(progress));
            LockSupport.parkNanos(LOOK_EVERY.toNanos());
            // The first node forgets what it was asked for if it starts again.
            progress = progress.stage() == Stage.NONE ? ask(patient) : patient.get(PATH, LoadProgress.class);
        }
        return progress;
    }

    private LoadProgress ask(ClusterApi api) {
        return api.postRepeatable(
                PATH + "?url=" + ClusterApi.escape(url) + (cut == null ? "" : "&cut=" + cut),
                new byte[0],
                LoadProgress.class);
    }

    private static String describe(LoadProgress progress) {
        String doing = switch (progress.stage()) {
            case DOWNLOADING ->
                "The nodes have %,d of %,d MB"
                        .formatted(progress.bytes() / 1_000_000, progress.totalBytes() / 1_000_000);
            case STARTING -> "The nodes are starting with it";
            default -> "The nodes are looking at the archive";
        };
        return doing + (progress.problem() == null ? "." : ": " + progress.problem());
    }

    private <T> T inArchive(Function<StateArchive, T> read) {
        try (ObjectStore store = ObjectStores.openPatiently(url, why -> say("Waiting for the store: " + why))) {
            return read.apply(new StateArchive(store));
        } catch (ArchiveException e) {
            throw Failure.refused(String.valueOf(e.getMessage()));
        }
    }

    private synchronized void say(String progress) {
        if (System.nanoTime() - saidNs > SAY_EVERY_NS) {
            saidNs = System.nanoTime();
            out.note(progress);
        }
    }

    private int report(LoadProgress done, String text) {
        return out.result(
                new Result(done.clusterId(), done.archivedThrough(), done.cut()),
                text.formatted("all that was accepted before " + done.archivedThrough()));
    }
}
