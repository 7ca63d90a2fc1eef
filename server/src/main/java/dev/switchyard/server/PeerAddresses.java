package dev.switchyard.server;

import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.server.control.ClusterLink;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Each node's peer address by name, kept current with the cluster's members. */
final class PeerAddresses implements Function<String, @Nullable String> {
    private volatile Map<String, String> addresses;

    PeerAddresses(ClusterLink link) {
        addresses = of(link);
        link.onChange(() -> addresses = of(link));
    }

    private static Map<String, String> of(ClusterLink link) {
        return link.members().stream().collect(Collectors.toMap(Member::name, Member::peerAddress));
    }

    @Override
    public @Nullable String apply(String node) {
        return addresses.get(node);
    }
}
