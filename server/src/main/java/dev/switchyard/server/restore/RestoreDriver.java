package dev.switchyard.server.restore;

import dev.switchyard.core.Messages;
import dev.switchyard.core.archive.ArchiveException;
import dev.switchyard.core.archive.ObjectStore;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.restore.DownloadProgress;
import dev.switchyard.core.restore.LoadProgress;
import dev.switchyard.core.restore.LoadProgress.Stage;
import dev.switchyard.core.restore.NodeRestore;
import dev.switchyard.core.restore.RestorePlan;
import dev.switchyard.core.restore.Revival;
import dev.switchyard.core.restore.StateArchive;
import dev.switchyard.core.restore.StateCut;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.server.control.ControlPlane;
import dev.switchyard.server.runtime.Loop;
import dev.switchyard.storage.objects.ObjectStores;
import dev.switchyard.transport.Failures;
import dev.switchyard.transport.Rpc;
import dev.switchyard.transport.RpcException;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Takes all nodes through a restore. It runs on the first member alone, whose disk so holds the one decision: once that says
 * {@code DECIDED}, every node has downloaded this plan and no other can follow. Each step is safe to repeat.
 */
final class RestoreDriver implements AutoCloseable {
    private static final long LOOK_EVERY_MS = 100;
    private static final Duration CALL = Duration.ofSeconds(5);
    /** A node that misses the swap hears of it from the others once it is back. */
    private static final long MOST_SWAP_MS = 10_000;

    private final RestoreFolder folder;
    private final ControlPlane control;
    private final Rpc rpc;
    private final ExecutorService thread = Executors.newSingleThreadExecutor(new DefaultThreadFactory("restore", true));
    /** Only the thread has them. */
    private final Set<String> changedKeys = new HashSet<>();

    private CompletableFuture<Void> running = CompletableFuture.completedFuture(null);
    private volatile LoadProgress progress = LoadProgress.at(Stage.NONE);

    RestoreDriver(RestoreFolder folder, ControlPlane control, Rpc rpc) {
        this.folder = folder;
        this.control = control;
        this.rpc = rpc;
    }

    LoadProgress progress() {
        return progress;
    }

    /** Goes on with a restore that was decided before this start. Any other waits to be asked for again. */
    synchronized void resume(RestorePlan decided) {
        progress = LoadProgress.of(Stage.STARTING, decided);
        running = CompletableFuture.runAsync(() -> swap(decided), thread);
    }

    /**
     * Begins, unless it is under way.
     *
     * @param cut null for the one that an earlier try chose, or else the newest
     */
    synchronized LoadProgress ask(String url, @Nullable Long cut) {
        if (running.isDone() && progress.stage() != Stage.STARTING) {
            progress = LoadProgress.at(Stage.CHECKING);
            running = CompletableFuture.runAsync(() -> run(url, cut), thread);
        }
        return progress;
    }

    private void run(String url, @Nullable Long wanted) {
        try (ObjectStore store = ObjectStores.openPatiently(url, why -> progress = progress.because(why))) {
            StateArchive archive = new StateArchive(store);
            Optional<Long> newest = archive.numbers().stream().max(Long::compare);
            if (newest.isEmpty()) {
                throw ArchiveException.lasting(
                        "it finds no state in " + url + "; a folder must be mounted on every node");
            }
            LoadProgress failed = restore(archive, url, wanted, newest.get());
            if (failed != null) {
                progress = failed;
            }
        } catch (RuntimeException e) {
            progress = LoadProgress.at(Stage.NO_STATE)
                    .because(folder.founded().self().name() + ": "
                            + Download.stoppedBy(e).getProblem());
        }
    }

    /** Returns why it has failed, or null. */
    private @Nullable LoadProgress restore(StateArchive archive, String url, @Nullable Long wanted, long newest) {
        long number = Objects.requireNonNullElse(wanted, newest);
        try {
            requireAwaiting();
            RestorePlan plan = begun();
            List<Member> members = control.members();
            boolean goesOn = plan.getUrl().equals(url)
                    && (wanted == null || wanted == plan.getCut().getNumber())
                    && membersOf(plan).equals(members);
            if (goesOn) {
                number = plan.getCut().getNumber();
            } else {
                plan = Heir.planFor(members, control.tokens())
                        .setGeneration(plan.getGeneration() + 1)
                        .setUrl(url)
                        .setCut(readable(archive.cut(number)))
                        .setRestoredAtS(control.timeline().timeS() + 1)
                        .build();
                new OwnArchive(folder.founded().charter(), plan.getCut()).requireUnusedCharter();
                takeAllThrough(Stage.CHECKING, NodeRestores.CHECK, plan);
            }
            takeAllThrough(Stage.DOWNLOADING, NodeRestores.LOAD, plan);
            requireAwaiting();
            new OwnArchive(folder.founded().charter(), plan.getCut()).claim();
            folder.write(plan, NodeRestore.Stage.DECIDED);
            progress = LoadProgress.of(Stage.STARTING, plan);
            swap(plan);
            return null;
        } catch (IOException | RuntimeException e) {
            DownloadProgress stopped = Download.stoppedBy(e);
            changedKeys.add(stopped.getChangedKey());
            boolean isDamage = e instanceof ArchiveException known && known.isLasting();
            return LoadProgress.at(progress.stage() == Stage.CHECKING ? Stage.REFUSED : Stage.STOPPED)
                    .because(stopped.getProblem() + (isDamage ? archive.offer(number, changedKeys) : ""));
        }
    }

    private RestorePlan begun() throws IOException {
        NodeRestore earlier = folder.read();
        return earlier == null ? RestorePlan.getDefaultInstance() : earlier.getPlan();
    }

    private void requireAwaiting() {
        if (!folder.founded().charter().awaitsRestore()) {
            throw ArchiveException.lasting(
                    "this cluster was founded without --await-restore, so it may have answered for those windows already");
        }
        if (!control.isInTouch()) {
            throw ArchiveException.unreachable("control has no leader; status shows why");
        }
        if (!control.timeline().routing().neverOpened() || control.past() != null) {
            throw ArchiveException.lasting(
                    "this cluster has been opened, or has begun another restore; found a new one with --await-restore");
        }
    }

    private static StateCut readable(StateCut cut) {
        if (Revival.charterOf(cut).format() > Charter.FORMAT) {
            throw ArchiveException.lasting("a later release wrote that archive");
        }
        return cut;
    }

    /** Returns once every node is done. It throws if one has stopped, or has been silent for too long. */
    private void takeAllThrough(Stage stage, int method, RestorePlan plan) {
        progress = LoadProgress.of(stage, plan);
        Map<String, Long> heardMs = new HashMap<>();
        membersOf(plan).forEach(member -> heardMs.put(member.name(), Loop.nowMs()));
        while (!Thread.currentThread().isInterrupted()) {
            Map<String, DownloadProgress> answers = askAll(plan, method);
            answers.forEach((node, answer) -> {
                heardMs.put(node, Loop.nowMs());
                if (answer.getStopped()) {
                    changedKeys.add(answer.getChangedKey());
                    throw ArchiveException.lasting(node + ": " + answer.getProblem());
                }
            });
            Map.Entry<String, Long> quietest = Collections.min(heardMs.entrySet(), Map.Entry.comparingByValue());
            if (Loop.nowMs() - quietest.getValue() > NodeRestores.MOST_SILENCE.toMillis()) {
                throw ArchiveException.unreachable(
                        quietest.getKey()
                                + " does not answer, and a restore needs every node. Start it, or found the cluster again without it");
            }
            LoadProgress sum = report(LoadProgress.of(stage, plan), answers);
            boolean allAnswered = answers.size() == heardMs.size();
            progress = allAnswered ? sum : sum.waitingFor(quietest.getKey());
            if (allAnswered && answers.values().stream().allMatch(DownloadProgress::getDone)) {
                return;
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(LOOK_EVERY_MS));
        }
        throw ArchiveException.unreachable("this node is stopping");
    }

    /** This node goes last, so that it is there to tell the others. One that refuses its secret has started again. */
    private void swap(RestorePlan plan) {
        Member self = folder.founded().self();
        List<Member> left = new ArrayList<>(membersOf(plan));
        left.removeIf(member -> member.name().equals(self.name()));
        long untilMs = Loop.nowMs() + MOST_SWAP_MS;
        while (!left.isEmpty()
                && Loop.nowMs() < untilMs
                && !Thread.currentThread().isInterrupted()) {
            Map<Member, CompletableFuture<Boolean>> told = new HashMap<>();
            left.forEach(member -> told.put(
                    member,
                    rpc.call(member.peerAddress(), NodeRestores.SWAP, CALL, Messages.bytes(plan))
                            .handle((done, failure) ->
                                    failure == null || Failures.of(failure).kind() == RpcException.Kind.DENIED)));
            left.removeIf(member -> Objects.requireNonNull(told.get(member)).join());
            if (!left.isEmpty()) {
                progress = progress.waitingFor(left.get(0).name());
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(LOOK_EVERY_MS));
            }
        }
        while (!Thread.currentThread().isInterrupted()
                && !rpc.call(self.peerAddress(), NodeRestores.SWAP, CALL, Messages.bytes(plan))
                        .handle((done, failure) -> failure == null)
                        .join()) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(LOOK_EVERY_MS));
        }
    }

    /** By node, without those that do not answer. */
    private Map<String, DownloadProgress> askAll(RestorePlan plan, int method) {
        Bytes body = Messages.bytes(plan);
        Map<String, DownloadProgress> answers = new ConcurrentSkipListMap<>();
        CompletableFuture.allOf(membersOf(plan).stream()
                        .map(member -> rpc.call(member.peerAddress(), method, CALL, body)
                                .thenAccept(reply ->
                                        answers.put(member.name(), Messages.parse(DownloadProgress.parser(), reply)))
                                .exceptionally(silent -> null))
                        .toArray(CompletableFuture[]::new))
                .join();
        return answers;
    }

    private static LoadProgress report(LoadProgress stage, Map<String, DownloadProgress> answers) {
        LoadProgress sum = stage.with(
                answers.values().stream().mapToLong(DownloadProgress::getBytes).sum(),
                answers.values().stream()
                        .mapToLong(DownloadProgress::getTotalBytes)
                        .sum());
        return answers.entrySet().stream()
                .filter(answer -> !answer.getValue().getProblem().isEmpty())
                .findFirst()
                .map(waiting ->
                        sum.because(waiting.getKey() + ": " + waiting.getValue().getProblem()))
                .orElse(sum);
    }

    private List<Member> membersOf(RestorePlan plan) {
        return Heir.of(plan, folder.founded().charter()).charter().founders();
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}
