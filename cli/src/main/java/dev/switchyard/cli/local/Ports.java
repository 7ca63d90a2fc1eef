package dev.switchyard.cli.local;

import dev.switchyard.cli.Failure;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.transport.FreePorts;
import java.util.Optional;
import java.util.stream.IntStream;

/** Finds out whether ports can be listened on. */
public final class Ports {
    private Ports() {}

    /** See {@link FreePorts#take}. */
    public static int freeRange(int count) {
        return FreePorts.take(count).orElseThrow(() -> Failure.refused("found no " + count + " free ports in a row"));
    }

    public static void requireFree(String host, Member node) {
        obstacle(host, node).ifPresent(obstacle -> {
            throw Failure.refused(obstacle);
        });
    }

    static Optional<String> obstacle(String host, Member node) {
        return IntStream.range(node.port(), node.port() + Member.PORTS)
                .mapToObj(port -> FreePorts.obstacle(host, port)
                        .map(reason -> node.name() + " cannot listen on " + host + ":" + port + ": " + reason))
                .flatMap(Optional::stream)
                .findFirst();
    }
}
