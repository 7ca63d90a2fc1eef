package dev.switchyard.cli.load;

import dev.switchyard.chaos.check.Checker;
import dev.switchyard.chaos.check.Report;
import dev.switchyard.chaos.clients.Clients;
import dev.switchyard.chaos.faults.Fault;
import dev.switchyard.chaos.faults.Nemesis;
import dev.switchyard.chaos.faults.Wires;
import dev.switchyard.chaos.history.History;
import dev.switchyard.cli.Connection;
import dev.switchyard.cli.Failure;
import dev.switchyard.cli.Output;
import dev.switchyard.cli.Subcommand;
import dev.switchyard.cli.local.ClusterSpec;
import dev.switchyard.cli.local.Ports;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.FirstJob;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.protocol.Acks;
import dev.switchyard.protocol.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "chaos",
        description = {
            "Records what clients send and get back while nodes fail, and checks the record against each promise.",
            "It starts a cluster of its own and inflicts the faults. With --dir or --url it only records and checks, for"
                    + " faults from outside: it deploys and ramps there, so never name a cluster that bills. For that reason it ignores SWITCHYARD_URL.",
            "Exits 1 if a promise is broken."
        })
public final class ChaosCommand implements Subcommand {
    private static final Duration RECOVERY_LIMIT = Duration.ofMinutes(2);
    private static final int MAX_NODES = 15;
    private static final int MAX_RATE = 20_000;

    /** Short, so that windows seal, identities expire and logs are trimmed within a run. */
    private static final Retention RETENTION = new Retention(15, Map.of());

    /** Its nodes live too briefly for the optimizing compiler to pay off. */
    static final String QUICK_START = "-XX:TieredStopAtLevel=1";

    @Mixin
    private Connection cluster = new Connection();

    @Option(
            names = "--for",
            paramLabel = "TIME",
            description = "How long to go on, once each fault has had a turn. Default: 2m.")
    private Duration duration = Duration.ofMinutes(2);

    @Option(names = "--seed", paramLabel = "N", description = "Of the events, commands and faults. Default: 1.")
    private long seed = 1;

    @Option(names = "--rate", paramLabel = "EVENTS_PER_S", description = "Recorded events. Default: 1000.")
    private int rate = 1000;

    @Option(
            names = "--commands",
            paramLabel = "none|ramps|all",
            description = "What the operator does; all also breaks jobs and patches them. Default: all.")
    private Clients.Commands commands = Clients.Commands.ALL;

    @Option(names = "--acks", paramLabel = "stored|judged", description = "What senders ask for. Default: judged.")
    private Acks acks = Acks.JUDGED;

    @Option(
            names = "--faults",
            paramLabel = "FAULT",
            split = ",",
            description = "Default: all of ${COMPLETION-CANDIDATES}.")
    private @Nullable List<Fault> faults;

    @Option(
            names = "--upgrade-from",
            paramLabel = "FOLDER",
            description =
                    "An unpacked release, 0.5 or later, that the cluster begins with. Faults restart nodes with either release, and a rolling upgrade follows them.")
    private @Nullable Path previous;

    @Option(names = "--nodes", paramLabel = "N", description = "Of its own cluster. Default: 4.")
    private int nodes = 4;

    @Option(
            names = "--port",
            paramLabel = "PORT",
            description = "The first port of its own cluster. Default: a free one.")
    private @Nullable Integer port;

    @Option(
            names = "--record",
            paramLabel = "FILE",
            description = "Where to keep the record. Default: a new temporary file, kept only if a promise is broken.")
    private @Nullable Path recordFile;

    @Option(
            names = "--lose-cluster",
            description =
                    "In place of the other faults: destroy every node, twice, restore from the archive, and check every invoice.")
    private boolean loseCluster;

    @Option(names = "--check", paramLabel = "FILE", description = "Only check a record that was made earlier.")
    private @Nullable Path earlier;

    @Mixin
    private Output out = new Output();

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (rate < 1 || rate > MAX_RATE || nodes > MAX_NODES) {
            throw Failure.wrongCall("--rate is 1 to " + MAX_RATE + ", and --nodes at most " + MAX_NODES
                    + ". For more traffic, also run `switchyard load`");
        }
        if (cluster.isGiven() && (faults != null || previous != null)) {
            throw Failure.wrongCall((faults != null ? "--faults" : "--upgrade-from")
                    + " is only for a cluster of its own; leave out --dir and --url");
        }
        if (loseCluster) {
            return loseCluster();
        }
        Report report = earlier != null ? Checker.check(History.read(earlier)) : recordAndCheck();
        out.result(report, report.describe());
        return report.kept() ? 0 : Failure.REFUSED;
    }

    private int loseCluster() throws IOException, InterruptedException {
        if (cluster.isGiven() || faults != null || previous != null || earlier != null) {
            throw Failure.wrongCall(
                    "--lose-cluster starts clusters of its own, and takes only --seed, --rate, --acks and --port");
        }
        LostCluster.Result result = new LostCluster(seed, rate, acks == Acks.STORED, firstPort(), out::note).run();
        out.result(result, result.describe());
        return result.kept() ? 0 : Failure.REFUSED;
    }

    private Report recordAndCheck() throws IOException, InterruptedException {
        Path file = recordFile == null ? Files.createTempFile("switchyard-chaos-", ".jsonl.gz") : recordFile;
        Report report = cluster.isGiven() ? observe(file) : inflict(file);
        if (report.kept() && recordFile == null) {
            Files.delete(file);
        } else {
            out.note("The record is in " + file);
        }
        return report;
    }

    private Report observe(Path file) throws IOException, InterruptedException {
        try (History history = new History(file);
                Clients clients = new Clients(cluster.endpoint(), history, seed, rate, commands, acks == Acks.STORED)) {
            Thread.sleep(duration.toMillis());
            finish(clients);
        }
        return Checker.check(History.read(file));
    }

    private int firstPort() {
        return port == null ? Ports.freeRange(nodes * Member.PORTS) : port;
    }

    private Report inflict(Path file) throws IOException, InterruptedException {
        int firstPort = firstPort();
        Settings settings =
                Settings.of(List.of(2L, 6L), 12, 3, 1, nodes).withSpread(1).withLedgerShards(seed % 2 == 0 ? nodes : 1);
        int format = previous == null ? Charter.FORMAT : Charter.PREVIOUS_FORMAT;
        ClusterSpec spec = new ClusterSpec(nodes, firstPort, settings, RETENTION, false, false, FirstJob.STOCK, format);
        InstalledReleases releases = new InstalledReleases(previous);
        try (Wires wires = new Wires(ClusterSpec.members(nodes, firstPort));
                ScratchCluster own = new ScratchCluster(
                        ScratchCluster.defaultParent(),
                        out::note,
                        node -> Stream.concat(
                                        Stream.of(
                                                wires.optionFor(node),
                                                QUICK_START,
                                                "-XX:+UseSerialGC",
                                                ClusterSpec.mixedTraffic(node)),
                                        releases.javaOptions(node).stream())
                                .toList())) {
            own.up(spec);
            try (History history = new History(file);
                    Clients clients =
                            new Clients(own.nodes.endpoint(), history, seed, rate, commands, acks == Acks.STORED)) {
                Nemesis nemesis = new Nemesis(
                        new LocalMachines(own.nodes, releases), wires, own.nodes.endpoint(), history, clients, seed);
                nemesis.run(Objects.requireNonNullElse(faults, List.of(Fault.values())), duration, out::note);
                if (previous != null) {
                    nemesis.upgrade(out::note);
                }
                finish(clients);
            }
            Report report = Checker.check(History.read(file));
            if (report.kept()) {
                own.succeeded();
            }
            return report;
        }
    }

    private void finish(Clients clients) throws InterruptedException {
        out.note("Sending is over. Waiting for the last windows to seal.");
        clients.finish(RECOVERY_LIMIT);
    }
}
