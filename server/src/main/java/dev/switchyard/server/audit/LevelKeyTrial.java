package dev.switchyard.server.audit;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.CommandCheck;
import dev.switchyard.core.control.PatchedCode;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.level.KeySample;
import dev.switchyard.core.rows.RowShare;
import dev.switchyard.core.rows.WindowTables;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.Task;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.ledger.LedgerClient;
import dev.switchyard.server.ledger.RowSink;
import dev.switchyard.server.partition.Replay;
import dev.switchyard.server.worker.SideWorkers;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A jar only declares where a level's key comes from. So before a build can take traffic, it is
 * run on the latest events that set one, and must give them the keys that the ledger has.
 */
final class LevelKeyTrial {
    private static final int WINDOWS_SEARCHED = 128;
    private static final int LOGS_READ = 8;

    /** A patch is urgent, and must get through though the ledger or a log does not answer. */
    private static final long PATIENCE_S = 10;

    private final Settings settings;
    private final ClusterLink link;
    private final LedgerClient ledger;
    private final Replays replays;
    private final CompletableFuture<Optional<String>> respelt = new CompletableFuture<>();

    LevelKeyTrial(Settings settings, ClusterLink link, LedgerClient ledger, Replays replays) {
        this.settings = settings;
        this.link = link;
        this.ledger = ledger;
        this.replays = replays;
    }

    /** Once. A malformed command is left to control, which says more. */
    CompletableFuture<Void> require(Command command) {
        Routing routing = link.timeline().routing();
        Optional<Build> build = routing.hasLevels() && CommandCheck.invalid(command, settings) == null
                ? takingTraffic(command, routing.newest())
                : Optional.empty();
        List<String> levels = build.map(next -> levelsAtRisk(next, routing)).orElse(List.of());
        if (levels.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        // A recompute replaces the keys of unsealed windows.
        long agoS = command instanceof Command.Patch patch && patch.recompute() ? settings.latenessS() : 0;
        Window newest = Window.containing(settings.smallestS(), link.timeline().timeS() - agoS - settings.smallestS());
        var unused = search(build.orElseThrow(), levels, newest, WINDOWS_SEARCHED)
                .exceptionally(failure -> Optional.empty())
                .thenAccept(respelt::complete);
        return respelt.completeOnTimeout(Optional.empty(), PATIENCE_S, TimeUnit.SECONDS)
                .thenAccept(found -> found.ifPresent(words -> {
                    throw new Problem(
                            409,
                            words
                                    + ", so what runs now would bill for ever; keep the keys as they are, or give the changed meter a new name");
                }));
    }

    /** A rollback or a waiting step gives traffic to an idle version, and a guard may see no event of a level. */
    private Optional<Build> takingTraffic(Command command, Epoch now) {
        Map<String, Build> builds = link.builds();
        if (command instanceof Command.Patch patch && patch.like() == null) {
            return Optional.ofNullable(builds.get(patch.version()))
                    .map(old -> PatchedCode.of(old, patch, SideWorkers.TRIAL_ID));
        }
        String version = null;
        if (command instanceof Command.RampSet step && step.percent() > 0) {
            version = step.version();
        } else if (command instanceof Command.RampStart plan) {
            version = plan.version();
        } else if (command instanceof Command.Patch patch) {
            version = patch.like();
        }
        return Optional.ofNullable(version)
                .filter(name -> !now.owners().containsKey(name))
                .map(builds::get);
    }

    /** Control compares two definitions of the stock job exactly. */
    private List<String> levelsAtRisk(Build next, Routing routing) {
        Map<String, Build> builds = link.builds();
        return routing.newest().owners().keySet().stream()
                .filter(owner ->
                        Stream.of(next, builds.getOrDefault(owner, next)).anyMatch(build -> build.jarSha256() != null))
                .flatMap(owner -> routing.levelsOf(owner).stream())
                .toList();
    }

    private CompletableFuture<Optional<String>> search(Build build, List<String> levels, Window window, int left) {
        if (left == 0 || respelt.isDone()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        KeySample sample = new KeySample(levels);
        RowSink sink = new RowSink() {
            @Override
            public void add(int place, Bytes block) {
                sample.add(block);
            }

            @Override
            public long limitBytes() {
                return Long.MAX_VALUE;
            }
        };
        return ledger.read(window, 1, Selection.ALL, sink).thenCompose(read -> {
            WindowHeader header = read.get(0).rows().header();
            return header == null || sample.buckets().isEmpty()
                    ? search(build, levels, Window.containing(window.sizeS(), window.startS() - 1), left - 1)
                    : compare(build, header, sample);
        });
    }

    private CompletableFuture<Optional<String>> compare(Build build, WindowHeader header, KeySample sample) {
        Window window = header.window();
        Task.Scope scope = new Task.Scope(window, sample.buckets());
        int logs = link.timeline().routing().logs(settings);
        List<Replay> orders = Stream.concat(
                        sample.buckets().stream()
                                .mapToObj(settings.partitioner().withLogs(logs)::logsOf)
                                .flatMap(List::stream),
                        IntStream.range(0, logs).boxed())
                .distinct()
                .limit(LOGS_READ)
                .map(log -> new Replay(
                        log,
                        Build.versionOf(build.id()),
                        build,
                        scope,
                        header.asOfS(),
                        window.sizeS(),
                        RowShare.ALL,
                        Audits.LEAST_ROW_BYTES))
                .toList();
        WindowTables again = new WindowTables(window.sizeS());
        return replays.run(orders, again)
                .thenApply(fit -> sample.respeltIn(again.of(window).encode()));
    }
}
