package dev.switchyard.raft.host;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.ReplicaStatus;
import dev.switchyard.raft.Replica;
import dev.switchyard.raft.ReplicatedMachine;
import dev.switchyard.transport.Network;
import dev.switchyard.transport.RpcClient;
import dev.switchyard.transport.RpcServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three hosts in one process under {@link LogLoad}. Arguments: FOLDER GROUPS ENTRY_BYTES ENTRIES_PER_S SECONDS. */
public final class LogBenchmark {
    private final Map<String, String> addresses = new ConcurrentHashMap<>();
    private final Map<Integer, Replica> leaders = new ConcurrentHashMap<>();
    private final List<RatisHost> hosts = new ArrayList<>();

    public static void main(String[] args) throws IOException {
        new LogBenchmark().run(Path.of(args[0]), LogLoad.parse(args));
        System.exit(0);
    }

    private void run(Path folder, LogLoad load) throws IOException {
        long startNs = System.nanoTime();
        for (String node : Hosts.ABC) {
            start(new RatisHost.Config(node, folder.resolve(node), null, 3 * load.groups(), () -> true));
        }
        hosts.parallelStream()
                .forEach(host -> IntStream.range(0, load.groups())
                        .forEach(group -> host.found(GroupId.partition(group), Hosts.ABC)));
        Hosts.await(
                () -> "all are current: "
                        + statuses().filter(status -> !status.current()).toList(),
                () -> statuses().filter(ReplicaStatus::current).count() == 3L * load.groups());
        System.out.printf(
                "current after %.1f s; leaders %s%n",
                (System.nanoTime() - startNs) / 1e9,
                statuses()
                        .filter(ReplicaStatus::leading)
                        .collect(Collectors.groupingBy(ReplicaStatus::leader, Collectors.counting())));
        long terms = statuses().mapToLong(ReplicaStatus::term).sum();
        load.run((group, entry) -> leaders.get(group).append(Bytes.of(entry)));
        System.out.println(
                "false elections: " + (statuses().mapToLong(ReplicaStatus::term).sum() - terms) / 3);
    }

    private Stream<ReplicaStatus> statuses() {
        return hosts.stream().flatMap(host -> host.replicas().values().stream()).map(Replica::status);
    }

    private void start(RatisHost.Config config) throws IOException {
        Network network = new Network(2);
        RpcServer server = new RpcServer(network.loops(), token -> true, 16 << 20, null);
        RatisHost host = new RatisHost(
                config, new RpcClient(network.loops(), "", null), server, addresses::get, this::idleMachine);
        host.start();
        hosts.add(host);
        addresses.put(config.node(), "127.0.0.1:" + server.listen("127.0.0.1", 0));
    }

    private ReplicatedMachine idleMachine(GroupId group, Replica replica) {
        return new ReplicatedMachine() {
            @Override
            public void restore(Path snapshot, long index) {}

            @Override
            public void apply(long index, Bytes entry) {}

            @Override
            public void leading(boolean leading) {
                if (leading) {
                    leaders.put(group.value(), replica);
                }
            }

            @Override
            public void close(boolean removed) {}
        };
    }
}
