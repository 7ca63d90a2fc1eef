package dev.switchyard.cli.setup;

import dev.switchyard.cli.Failure;
import dev.switchyard.cli.Lifespan;
import dev.switchyard.cli.Output;
import dev.switchyard.cli.Subcommand;
import dev.switchyard.cli.Table;
import dev.switchyard.core.control.cluster.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "certs",
        description = {
            "Make a cluster's certificate authority and node certificates.",
            "Run it again on the same folder to add a node. What exists is kept, unless --renew is given."
        })
public final class CertsCommand implements Subcommand {
    @Parameters(paramLabel = "NAME=HOST", description = "Nodes that are not founders.")
    private List<String> nodes = new ArrayList<>();

    @Option(names = "--charter", paramLabel = "FILE", description = "Take the founders from this charter.")
    private @Nullable Path charter;

    @Option(names = "--out", paramLabel = "DIR", description = "The folder of certificates. Default: certs.")
    private Path folder = Path.of("certs");

    @Option(
            names = "--also",
            paramLabel = "HOST",
            split = ",",
            description = "Further names that clients use for these nodes, such as a load balancer's.")
    private List<String> furtherHosts = new ArrayList<>();

    @Option(
            names = "--valid",
            converter = Lifespan.class,
            paramLabel = "TIME",
            description = "A node certificate's lifetime. Default: 825d.")
    private Duration lifetime = Certificates.NODE_LIFETIME;

    @Option(
            names = "--renew",
            description =
                    "Replace these nodes' certificates. The authority stays, and so do their names, unless you give others.")
    private boolean renew;

    @Mixin
    private Output out = new Output();

    private record Result(String ca, List<Issued> nodes) {}

    private record Issued(String name, String folder, boolean made) {}

    @Override
    public Integer call() throws IOException {
        List<Member> named = nodes.stream().map(Members::parse).toList();
        List<Member> members = new ArrayList<>(named);
        if (charter != null) {
            members.addAll(0, CharterFile.read(charter).founders());
        }
        if (members.isEmpty()) {
            throw Failure.wrongCall("give --charter FILE, or nodes as NAME=HOST");
        }
        Certificates certificates = new Certificates(folder);
        if (renew && !Files.exists(certificates.caFile())) {
            throw Failure.refused("there is no authority in " + folder
                    + " to renew from: give the cluster's folder of certificates with --out");
        }
        List<Issued> issued = new ArrayList<>();
        Table table = new Table("NODE", "FOLDER", "CERTIFICATE");
        for (Member member : members) {
            boolean make = renew || !certificates.has(member.name());
            if (make) {
                Set<String> hosts = hosts(member, named.contains(member), certificates);
                certificates.issue(member.name(), hosts, lifetime);
            }
            Path nodeFolder = certificates.folderOf(member.name());
            issued.add(new Issued(member.name(), nodeFolder.toAbsolutePath().toString(), make));
            table.row(member.name(), nodeFolder, make ? "made" : "kept");
        }
        return out.result(
                new Result(certificates.caFile().toAbsolutePath().toString(), issued),
                table + "\nCopy each node's folder to its machine, where a running node takes it up, and give clients "
                        + certificates.caFile()
                        + ".\nKeep ca.key off the nodes: it is needed only to add a node or renew a certificate.");
    }

    /** The node's own host comes first. The charter has only the address that a node was founded with. */
    private Set<String> hosts(Member member, boolean hostGiven, Certificates certificates) throws IOException {
        List<String> before = certificates.names(member.name());
        Set<String> hosts = new LinkedHashSet<>();
        hosts.add(hostGiven || before.isEmpty() ? member.host() : before.get(0));
        hosts.addAll(furtherHosts.isEmpty() ? before.stream().skip(1).toList() : furtherHosts);
        return hosts;
    }
}
