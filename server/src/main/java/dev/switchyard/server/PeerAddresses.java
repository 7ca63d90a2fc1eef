package dev.switchyard.server;

import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.server.control.ClusterLink;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Each node's peer address by name, kept current with the cluster's members. This node's is its own, whoever holds its name. */
final class PeerAddresses implements Function<String, @Nullable String> {
    private final Member self;
    private volatile Map<String, String> addresses;

    PeerAddresses(ClusterLink link, Member self) {
        this.self = self;
        addresses = of(link);
        link.onChange(() -> addresses = of(link));
    }

    private static Map<String, String> of(ClusterLink link) {
        return link.members().stream().collect(Collectors.toMap(Member::name, Member::peerAddress));
    }

    @Override
    public @Nullable String apply(String node) {
        return node.equals(self.name()) ? self.peerAddress() : addresses.get(node);
    }
}
