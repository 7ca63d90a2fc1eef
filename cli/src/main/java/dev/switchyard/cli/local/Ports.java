package dev.switchyard.cli.local;

import dev.switchyard.cli.Failure;
import dev.switchyard.cli.setup.Members;
import dev.switchyard.core.control.cluster.Member;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds out whether ports can be listened on. */
public final class Ports {
    /** Below the kernel's range for outgoing connections, which could take a port while its node is down. */
    private static final int END = 32_768;

    /** Tests that need fixed ports have the 2,000 below it. */
    private static final int FIRST = 22_000;

    private static final int TRIES = 200;

    /** Held for the life of this process. */
    private static final List<DatagramSocket> RESERVATIONS = new ArrayList<>();

    private Ports() {}

    /** The first of this many free loopback ports in a row. No other call, in any process, gets them while this one lives. */
    public static int freeRange(int count) {
        return ThreadLocalRandom.current()
                .ints(TRIES, FIRST, END - count)
                .filter(first -> IntStream.range(first, first + count)
                        .allMatch(port -> obstacle(Members.LOOPBACK, port).isEmpty()))
                .filter(first -> IntStream.range(first, first + count).allMatch(Ports::reserve))
                .findFirst()
                .orElseThrow(() -> Failure.refused("found no " + count + " free ports in a row"));
    }

    /** A port looks free until its node has started, and while that is down. So the UDP port of that number marks it as taken. */
    private static synchronized boolean reserve(int port) {
        try {
            return RESERVATIONS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
        } catch (SocketException taken) {
            return false;
        }
    }

    public static void requireFree(String host, Member node) {
        obstacle(host, node).ifPresent(obstacle -> {
            throw Failure.refused(obstacle);
        });
    }

    static Optional<String> obstacle(String host, Member node) {
        return IntStream.range(node.port(), node.port() + Member.PORTS)
                .mapToObj(port -> obstacle(host, port)
                        .map(reason -> node.name() + " cannot listen on " + host + ":" + port + ": " + reason))
                .flatMap(Optional::stream)
                .findFirst();
    }

    private static Optional<String> obstacle(String host, int port) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(host, port));
            return Optional.empty();
        } catch (IOException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }
}
