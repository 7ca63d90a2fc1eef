package dev.switchyard.cli.local;

import dev.switchyard.cli.setup.Certificates;
import dev.switchyard.cli.setup.ClockOffset;
import dev.switchyard.cli.setup.FoundingOrder;
import dev.switchyard.core.control.cluster.Member;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Starts a local cluster's nodes with the arguments and certificates that its folder calls for. */
final class NodeStarter {
    private static final Duration PORT_RELEASE_LIMIT = Duration.ofSeconds(2);

    private final ClusterFolder folder;
    private final NodeProcesses processes;
    private final Function<String, List<String>> javaOptions;

    NodeStarter(ClusterFolder folder, NodeProcesses processes, Function<String, List<String>> javaOptions) {
        this.folder = folder;
        this.processes = processes;
        this.javaOptions = javaOptions;
    }

    /** Returns the new processes' pids by name, and does not wait for them. */
    Map<String, Long> launch(
            List<Member> members, List<Member> starting, boolean found, Map<String, Duration> clockOffsets)
            throws IOException {
        Map<String, Long> pids = new HashMap<>();
        for (Member node : starting) {
            String name = node.name();
            List<String> arguments = new ArrayList<>(List.of(
                    name + "=" + address(node),
                    "--charter=" + folder.charterFile(),
                    "--data=" + folder.data(name),
                    "--join=" + members.stream().map(NodeStarter::address).collect(Collectors.joining(",")),
                    "--clock-offset=" + ClockOffset.format(clockOffsets.getOrDefault(name, Duration.ZERO))));
            if (found) {
                FoundingOrder.give(folder.data(name));
                arguments.add("--found");
            }
            if (folder.charter().tls()) {
                arguments.add("--certs=" + certify(node));
            }
            pids.put(
                    name, processes.launch(name, members.size(), javaOptions.apply(name), arguments, folder.log(name)));
        }
        return pids;
    }

    private Path certify(Member node) throws IOException {
        Certificates certificates = folder.certificates();
        if (!certificates.has(node.name()) || certificates.isDue(node.name())) {
            certificates.issue(node.name(), List.of(node.host(), "localhost"), Certificates.NODE_LIFETIME);
        }
        return certificates.folderOf(node.name());
    }

    private static String address(Member node) {
        return node.host() + ":" + node.port();
    }

    /** A node that was killed a moment ago may still hold its ports. */
    static void awaitPorts(List<Member> nodes) {
        for (Member node : nodes) {
            Poll.until(
                    PORT_RELEASE_LIMIT, () -> Ports.obstacle(node.host(), node).isEmpty());
            Ports.requireFree(node.host(), node);
        }
    }
}
