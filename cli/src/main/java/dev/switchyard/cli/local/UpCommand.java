package dev.switchyard.cli.local;

import dev.switchyard.cli.ArchiveOption;
import dev.switchyard.cli.Failure;
import dev.switchyard.cli.Output;
import dev.switchyard.cli.Subcommand;
import dev.switchyard.cli.Table;
import dev.switchyard.cli.Text;
import dev.switchyard.cli.local.ClusterFolder.NodeEntry;
import dev.switchyard.cli.setup.ClockOffset;
import dev.switchyard.cli.setup.DataFolders;
import dev.switchyard.cli.setup.FirstJobOptions;
import dev.switchyard.cli.setup.Founding;
import dev.switchyard.cli.setup.Members;
import dev.switchyard.cli.setup.SettingsOptions;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.protocol.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "up",
        description = {
            "Start a cluster on this machine, one process for each node.",
            "On an existing folder it keeps the stored settings, and starts whatever is not running."
        })
public final class UpCommand implements Subcommand {
    @Option(names = "--dir", paramLabel = "DIR", required = true, description = "The cluster's folder.")
    private Path dir = Path.of("");

    @Option(names = "--nodes", paramLabel = "N", description = "Default: 3. More on an existing folder join it.")
    private int nodes = Founding.REPLICAS;

    @Option(names = "--port", paramLabel = "PORT", description = "The first of 3 ports for each node. Default: 7400.")
    private @Nullable Integer port;

    @Mixin
    private SettingsOptions options = new SettingsOptions();

    @Mixin
    private FirstJobOptions job = new FirstJobOptions();

    @Option(names = "--tls", description = "TLS on every port, with certificates made in DIR/certs.")
    private boolean tls;

    @Option(names = "--only", paramLabel = "NAME", description = "Start this one node, and return at once.")
    private @Nullable String only;

    @Option(
            names = "--clock-offset",
            paramLabel = "NAME=+90s",
            description = "Shift a node's wall clock until its next start, for skew tests.")
    private Map<String, String> clockOffsets = new LinkedHashMap<>();

    @Option(names = "--wait", paramLabel = "TIME", description = "How long to wait until it is ready. Default: 3m.")
    private Duration limit = LocalCluster.READY_LIMIT;

    @Mixin
    private Output out = new Output();

    private record Result(String dir, List<NodeEntry> processes) {}

    @Override
    public Integer call() throws IOException {
        Map<String, Duration> offsets = new HashMap<>();
        clockOffsets.forEach((name, offset) -> offsets.put(name, ClockOffset.parse(offset)));
        DataFolders.requireUsable(dir);
        LocalCluster cluster = LocalCluster.open(dir);
        if (cluster.founded() || only != null) {
            refuseOtherSettings(cluster);
        } else {
            int first = Objects.requireNonNullElse(port, Members.DEFAULT_PORT);
            ClusterSpec.checkNodes(nodes, first);
            Settings settings = options.settings(nodes);
            ArchiveOption.requireUnused(options.retention(settings).archive());
            cluster.found(
                    new ClusterSpec(
                            nodes,
                            first,
                            settings,
                            options.retention(settings),
                            tls,
                            options.awaitsRestore(),
                            job.forFounding(options.awaitsRestore())),
                    offsets,
                    limit);
        }
        String ending = "";
        if (only == null) {
            cluster.startAll(nodes, offsets);
            ending = ending(cluster.awaitReady(limit));
        } else if (Set.of(only).containsAll(offsets.keySet())) {
            cluster.start(only, offsets.getOrDefault(only, Duration.ZERO));
        } else {
            throw Failure.wrongCall("with --only " + only + ", --clock-offset can name no other node");
        }
        return report(cluster, ending);
    }

    private void refuseOtherSettings(LocalCluster cluster) throws IOException {
        int first = cluster.members().get(0).port();
        boolean otherPort = !Objects.requireNonNullElse(port, first).equals(first);
        Charter charter = cluster.charter();
        if (otherPort
                || (tls && !charter.tls())
                || (options.awaitsRestore() && !charter.awaitsRestore())
                || job.contradict(charter.firstJob())
                || options.contradict(charter.settings())) {
            throw Failure.refused(
                    dir
                            + " already holds a cluster, which keeps its stored settings, ports and jobs. Leave those options out to start it, or give another --dir");
        }
        // A script that repeats its first call must go on working, whatever `retention` has done since.
        if (options.contradict(charter.retention())) {
            throw Failure.refused(
                    dir
                            + " already holds a cluster. Start it without --retain-log, --remember and --archive, and change those with `switchyard retention`");
        }
        for (String name : clockOffsets.keySet()) {
            if (cluster.pid(name).isPresent()) {
                out.note(name + " is already running, so its clock stays as it is.");
            }
        }
    }

    private String ending(Status status) {
        status.warnings().forEach(warning -> out.note("WARNING: " + Text.line(warning)));
        boolean computes =
                status.nodes().stream().allMatch(node -> node.idleVersions().isEmpty());
        return (computes
                        ? "\nThe cluster is ready."
                        : "\nThe cluster takes events, but a job does not run; see `switchyard status`.")
                + " Its token is in " + dir.resolve("cluster.json") + ".";
    }

    private int report(LocalCluster cluster, String ending) {
        List<NodeEntry> entries = cluster.description().processes();
        Table table = new Table("NODE", "PID", "URL", "LOG");
        entries.stream()
                .filter(entry -> only == null || only.equals(entry.name()))
                .forEach(
                        entry -> table.row(entry.name(), entry.pid(), entry.url(), dir.resolve(entry.name() + ".log")));

        return out.result(new Result(cluster.dir().toString(), entries), table + ending);
    }
}
