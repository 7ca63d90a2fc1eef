package dev.switchyard.cli.setup;

import dev.switchyard.cli.Failure;
import dev.switchyard.cli.Output;
import dev.switchyard.cli.Subcommand;
import dev.switchyard.cli.local.Ports;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.raft.DiskRoom;
import dev.switchyard.server.Node;
import dev.switchyard.server.NodeConfig;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "node",
        description = {
            "Run one node in the foreground.",
            "It listens on three ports in a row: HTTP, Java clients and other nodes."
        },
        footer = {
            "%nTo shorten later starts, it stores 60 MB of classes in CACHE_DIRECTORY, or else lib/."
                    + " That file may be deleted at any time.",
            "%nOpen files: under a low `ulimit -n` it keeps a quarter for its files and peers, or 512 and"
                    + " 32 for each replica if that is more, and closes the connections of clients beyond the rest."
                    + " That leaves 352 under a limit of 1,024 in a cluster of three. It starts no worker while"
                    + " fewer than 32 descriptors are free, which `status` says. If they run out in the middle of a"
                    + " start, it exits with status 70."
        })
public final class NodeCommand implements Subcommand {
    private static final Logger LOG = LoggerFactory.getLogger(NodeCommand.class);

    @Parameters(
            paramLabel = "NAME[=HOST[:PORT][@ZONE]]",
            description = "A founder's name, or the name and address of a node that joins.")
    private String node = "";

    @Option(names = "--charter", paramLabel = "FILE", description = "What `init` wrote. Default: charter.json.")
    private Path charterFile = Path.of("charter.json");

    @Option(names = "--data", paramLabel = "DIR", required = true, description = "Where it keeps its data.")
    private Path data = Path.of("");

    @Option(
            names = "--found",
            description =
                    "Take part in founding a new cluster, and else join. Safe at every start, since a founding also uses up"
                            + " an empty file: DIR/found on one founder, or the one that `init` left beside the charter.")
    private boolean found;

    @Option(
            names = "--join",
            paramLabel = "HOST[:PORT]",
            split = ",",
            description = "Nodes to ask for the cluster, besides the founders.")
    private List<String> seeds = new ArrayList<>();

    @Option(names = "--certs", paramLabel = "DIR", description = "This node's folder from `switchyard certs`.")
    private @Nullable Path certs;

    @Option(names = "--bind", paramLabel = "HOST", description = "The interface to listen on. Default: its own host.")
    private @Nullable String bindHost;

    @Option(names = "--no-tls", description = "Allow plain text beyond loopback, in a cluster founded without TLS.")
    private boolean noTls;

    @Option(names = "--clock-offset", paramLabel = "TIME", description = "Shift its wall clock, for tests: +90s, -2m.")
    private String clockOffset = "0";

    @Mixin
    private Output out = new Output();

    @Override
    public Integer call() throws Exception {
        NodeConfig config = config();
        AutoCloseable running = start(config);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(running), "shutdown"));
        URI url = Members.url(config.self(), config.charter().tls());
        out.result(
                Map.of("name", config.self().name(), "url", url), config.self().name() + " listens on " + url);
        ClassArchive.keepUp();
        Thread.currentThread().join();
        return 0;
    }

    private static AutoCloseable start(NodeConfig config) {
        try {
            return Node.start(config);
        } catch (IOException e) {
            throw Failure.refused(Objects.requireNonNullElse(e.getMessage(), e.toString()));
        }
    }

    private static void stop(AutoCloseable running) {
        try {
            running.close();
        } catch (Exception e) {
            LOG.warn("The node did not stop cleanly", e);
        }
    }

    private NodeConfig config() throws IOException, InterruptedException {
        Charter charter = CharterFile.read(charterFile);
        Member self = self(charter);
        DataFolders.requireUsable(data);
        String listenOn = Objects.requireNonNullElse(bindHost, self.host());
        if (charter.tls()) {
            checkCertificates(self);
        } else {
            checkPlainText(listenOn);
        }
        Duration offset = ClockOffset.parse(clockOffset);
        List<String> peers = seeds.stream().map(Members::peerAddress).toList();
        Ports.requireFree(listenOn, self);
        // A node that holds replicas can answer for them without any room.
        if (!Files.isDirectory(data.resolve("logs"))) {
            DiskRoom.await(data);
        }
        if (found && charter.founders().stream().map(Member::name).anyMatch(self.name()::equals)) {
            FoundingOrder.take(charterFile, data);
        }
        return new NodeConfig(charter, self, listenOn, peers, data.toAbsolutePath(), found, certs, offset);
    }

    private Member self(Charter charter) {
        if (node.contains("=")) {
            return Members.parse(node);
        }
        return charter.founders().stream()
                .filter(founder -> founder.name().equals(node))
                .findAny()
                .orElseThrow(() -> Failure.wrongCall(node + " is not one of the founders ("
                        + charter.founders().stream().map(Member::name).collect(Collectors.joining(", "))
                        + "). To join as a new node, give its address too: " + node + "=HOST[:PORT]"));
    }

    private void checkCertificates(Member self) throws IOException {
        if (noTls) {
            throw Failure.wrongCall("this cluster was founded with TLS, which one node cannot switch off");
        }
        if (certs == null) {
            throw Failure.wrongCall("this cluster uses TLS: give --certs DIR, as made by `switchyard certs`");
        }
        CertificateCheck.require(certs, self.host());
    }

    private void checkPlainText(String listenOn) {
        if (certs != null) {
            throw Failure.wrongCall("this cluster was founded without TLS, so --certs would have no effect");
        }
        if (!noTls && !Members.isLoopback(listenOn)) {
            throw Failure.refused("this cluster was founded without TLS, so on " + listenOn
                    + " tokens and events would cross the network in plain text. Add --no-tls to accept that");
        }
    }
}
