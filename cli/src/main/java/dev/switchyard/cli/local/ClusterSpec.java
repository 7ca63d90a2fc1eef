package dev.switchyard.cli.local;

import dev.switchyard.cli.Failure;
import dev.switchyard.cli.setup.Founding;
import dev.switchyard.cli.setup.Members;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.FirstJob;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.protocol.Settings;
import java.util.List;
import java.util.stream.IntStream;

/** What a local cluster is founded with. */
public record ClusterSpec(
        int nodes,
        int port,
        Settings settings,
        Retention retention,
        boolean tls,
        boolean awaitsRestore,
        FirstJob firstJob,
        int charterFormat) {
    private static final int MAX_NODES = 200;

    public ClusterSpec {
        checkNodes(nodes, port);
    }

    public ClusterSpec(
            int nodes,
            int port,
            Settings settings,
            Retention retention,
            boolean tls,
            boolean awaitsRestore,
            FirstJob firstJob) {
        this(nodes, port, settings, retention, tls, awaitsRestore, firstJob, Charter.FORMAT);
    }

    public ClusterSpec(int nodes, int port, Settings settings, Retention retention, boolean tls) {
        this(nodes, port, settings, retention, tls, false, FirstJob.STOCK);
    }

    /** Without TLS, and with the default retention. */
    public static ClusterSpec of(int nodes, int port, Settings settings) {
        return new ClusterSpec(nodes, port, settings, Retention.defaults(settings), false);
    }

    static void checkNodes(int nodes, int port) {
        if (nodes < Founding.REPLICAS || nodes > MAX_NODES) {
            throw Failure.wrongCall("a local cluster has 3 to " + MAX_NODES + " nodes");
        }
        Members.checkPorts(port, nodes * Member.PORTS);
    }

    public static List<Member> members(int nodes, int port) {
        return IntStream.range(0, nodes)
                .mapToObj(i -> new Member("node-" + (i + 1), Members.LOOPBACK, port + i * Member.PORTS, null))
                .toList();
    }

    /** For tests: the JVM option by which odd nodes send runs as between zones and even ones as within one, so each leader meets both. */
    public static String mixedTraffic(String node) {
        return "-Dswitchyard.saveBytes=" + (node.charAt(node.length() - 1) % 2 == 1);
    }
}
