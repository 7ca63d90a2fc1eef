package dev.switchyard.core.control.cluster;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A node. It listens on three ports: HTTP on {@code port}, Java clients on the next, and other nodes on the third. */
public record Member(
        String name, String host, int port, @Nullable String zone) {
    public static final int PORTS = 3;

    /** Also if none has a zone. */
    public static boolean areInOneZone(List<Member> members) {
        return members.stream().allMatch(member -> Objects.equals(member.zone, members.get(0).zone));
    }

    public String clientAddress() {
        return host + ":" + (port + 1);
    }

    public String peerAddress() {
        return host + ":" + (port + 2);
    }
}
