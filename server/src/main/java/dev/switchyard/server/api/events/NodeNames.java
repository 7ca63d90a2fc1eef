package dev.switchyard.server.api.events;

import dev.switchyard.core.control.cluster.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** Members' names by their peer addresses, which senders are not shown. Any thread may ask. */
public final class NodeNames implements UnaryOperator<String> {
    private static final long FRESH_NS = 5_000_000_000L;

    /** A name goes into a header as it is, and a charter may have been edited by hand. */
    private static final Pattern PLAIN = Pattern.compile("[\\w.-]+");

    private record Known(Map<String, String> names, long atNs) {}

    private final Supplier<List<Member>> members;
    private volatile Known known = new Known(Map.of(), System.nanoTime() - FRESH_NS);

    public NodeNames(Supplier<List<Member>> members) {
        this.members = members;
    }

    /** Empty for a node that has only just joined. */
    @Override
    public String apply(String peerAddress) {
        long nowNs = System.nanoTime();
        if (nowNs - known.atNs >= FRESH_NS) {
            Map<String, String> names = new HashMap<>();
            members.get().stream()
                    .filter(member -> PLAIN.matcher(member.name()).matches())
                    .forEach(member -> names.put(member.peerAddress(), member.name()));
            known = new Known(names, nowNs);
        }
        return known.names.getOrDefault(peerAddress, "");
    }
}
