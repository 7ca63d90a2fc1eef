package dev.switchyard.server.ingest;

import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.ReplicaStatus;
import dev.switchyard.protocol.Settings;
import dev.switchyard.routing.Claim;
import dev.switchyard.routing.Grid;
import dev.switchyard.routing.IngestProtocol;
import dev.switchyard.routing.Layout;
import dev.switchyard.server.NodeConfig;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.transport.Loops;
import dev.switchyard.transport.RpcRegistry;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells clients and other nodes where groups are, and who this node's replicas believe to lead them. */
final class LeaderScout {
    /** With more, direct rounds would be 100 ms apart, so senders use the {@link Grid}. See {@code journal/real-network.md}. */
    private static final int MOST_DIRECT_NODES = Integer.getInteger("switchyard.mostDirectNodes", 46);

    private final NodeConfig config;
    private final ClusterLink link;
    private final Supplier<List<ReplicaStatus>> replicas;
    private final List<Port> ports = new CopyOnWriteArrayList<>();
    private List<Claim> claimsByName = List.of();
    private List<Member> members = List.of();
    private int portsTold;
    private volatile Set<GroupId> led = Set.of();

    private record Port(Function<Member, String> address, LeaderReports reports) {}

    LeaderScout(NodeConfig config, ClusterLink link, Supplier<List<ReplicaStatus>> replicas) {
        this.config = config;
        this.link = link;
        this.replicas = replicas;
    }

    void serve(RpcRegistry registry, Function<Member, String> address) {
        Port port = new Port(address, new LeaderReports());
        ports.add(port);
        registry.register(IngestProtocol.WATCH, port.reports);
        registry.register(IngestProtocol.LAYOUT, request -> {
            IngestProtocol.open(request);
            return CompletableFuture.completedFuture(layout(port).encode());
        });
    }

    /** Looks for changes. One thread calls it, often. */
    void look() {
        List<Claim> claims = replicas.get().stream()
                .map(this::claim)
                .sorted(Comparator.comparing(Claim::group))
                .toList();
        List<Member> known = link.members();
        if (!claims.equals(claimsByName) || !known.equals(members) || portsTold != ports.size()) {
            claimsByName = claims;
            led = claims.stream()
                    .filter(claim -> config.self().name().equals(claim.leader()))
                    .map(Claim::group)
                    .collect(Collectors.toUnmodifiableSet());
            members = known;
            portsTold = ports.size();
            ports.forEach(port -> port.reports.publish(withAddresses(claims, port)));
        }
        ports.forEach(port -> port.reports.release(Loops.nowMs()));
    }

    /** As of the last look. */
    boolean leads(GroupId group) {
        return led.contains(group);
    }

    boolean hasGrid() {
        return link.members().size() > MOST_DIRECT_NODES;
    }

    private Claim claim(ReplicaStatus status) {
        String leader = status.leading() ? config.self().name() : status.leader();
        return new Claim(status.group(), status.term(), leader, status.nodes());
    }

    private Layout layout(Port port) {
        List<Claim> placement = link.placement().entrySet().stream()
                .map(group -> new Claim(group.getKey(), 0, null, group.getValue()))
                .toList();
        Settings settings = config.charter().settings();
        return new Layout(
                settings.partitioner().withLogs(link.timeline().routing().logs(settings)),
                hasGrid(),
                withAddresses(placement, port));
    }

    /** Leaves out nodes that this one has not heard of yet. */
    private List<Claim> withAddresses(List<Claim> claims, Port port) {
        Map<String, String> addresses = new HashMap<>();
        Stream.of(config.charter().founders(), link.members(), List.of(config.self()))
                .flatMap(List::stream)
                .forEach(member -> addresses.put(member.name(), port.address.apply(member)));
        return claims.stream()
                .map(claim -> new Claim(
                        claim.group(),
                        claim.term(),
                        addresses.get(claim.leader()),
                        claim.replicas().stream()
                                .map(addresses::get)
                                .filter(Objects::nonNull)
                                .toList()))
                .toList();
    }
}
