package dev.switchyard.chaos.faults;

import dev.switchyard.core.control.cluster.Member;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * The network between the nodes of one machine. Each node, and this process as their client, dials at a loopback address of its own, where this
 * listens, so it knows both ends of every connection. A cut holds bytes back as a dead link does, and they arrive when it
 * heals.
 */
public final class Wires implements AutoCloseable {
    /** Stands for the Java clients of this process, where a node's name would. */
    static final String CLIENTS = "(clients)";

    private static final String DIAL_HOST = "switchyard.dialHost";
    private static final int BUFFER_BYTES = 1 << 16;
    private static final long POLL_MS = 20;

    private record Direction(String from, String to) {}

    private final List<Member> members;
    private final Set<Direction> cuts = ConcurrentHashMap.newKeySet();
    private final List<ServerSocket> listeners = new ArrayList<>();
    private final ExecutorService threads = Executors.newCachedThreadPool();

    public Wires(List<Member> members) throws IOException {
        this.members = members;
        for (Member to : members) {
            for (Member from : members) {
                listen(from.name(), to, to.port() + Member.PORTS - 1);
            }
            listen(CLIENTS, to, to.port() + 1);
        }
        System.setProperty(DIAL_HOST, dialHost(CLIENTS));
    }

    private void listen(String from, Member to, int port) throws IOException {
        ServerSocket listener = new ServerSocket(port, 0, InetAddress.getByName(dialHost(from)));
        listeners.add(listener);
        threads.execute(() -> accept(listener, from, to));
    }

    /** The JVM option that sends a node's calls this way. */
    public String optionFor(String node) {
        return "-D" + DIAL_HOST + "=" + dialHost(node);
    }

    void cut(String from, String to) {
        if (!from.equals(to)) {
            cuts.add(new Direction(from, to));
        }
    }

    void heal() {
        cuts.clear();
    }

    private String dialHost(String node) {
        return "127.0.1." + (members.stream().map(Member::name).toList().indexOf(node) + 2);
    }

    private void accept(ServerSocket listener, String from, Member to) {
        while (!listener.isClosed()) {
            try {
                Socket caller = listener.accept();
                threads.execute(() -> relay(caller, from, to));
            } catch (IOException e) {
                return; // Closed.
            }
        }
    }

    private void relay(Socket caller, String from, Member to) {
        try (caller;
                Socket callee = new Socket(InetAddress.getByName(to.host()), caller.getLocalPort())) {
            threads.execute(() -> pump(callee, caller, new Direction(to.name(), from)));
            pump(caller, callee, new Direction(from, to.name()));
        } catch (IOException e) {
            // The callee is down, and the caller sees its connection close.
        }
    }

    private void pump(Socket source, Socket target, Direction direction) {
        byte[] buffer = new byte[BUFFER_BYTES];
        try (source;
                target) {
            target.setTcpNoDelay(true);
            for (int length = 0; length >= 0; ) {
                target.getOutputStream().write(buffer, 0, length);
                length = source.getInputStream().read(buffer);
                while (cuts.contains(direction)) {
                    Thread.sleep(POLL_MS);
                }
            }
        } catch (IOException | InterruptedException e) {
            // One end has gone, or the run is over. The other end is closed with it.
        }
    }

    @Override
    public void close() throws IOException {
        System.clearProperty(DIAL_HOST);
        for (ServerSocket listener : listeners) {
            listener.close();
        }
        threads.shutdownNow();
    }
}
