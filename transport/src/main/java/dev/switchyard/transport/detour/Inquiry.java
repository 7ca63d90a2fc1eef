package dev.switchyard.transport.detour;

import dev.switchyard.transport.Rpc;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds out why an address is silent. Silence alone may be a dead node, a pause at either end or a long queue, and a detour
 * mends none of those. So a link counts as cut only once the address has answered through a third node several times, while
 * it has answered neither on the usual way nor on a connection that carries nothing else.
 */
final class Inquiry {
    /** Most silences are long polls, and end with the first ping. */
    private static final long ASK_OTHERS_AFTER_MS = 100;

    /** A new connection takes four round trips with TLS, and each of these is two. */
    private static final int ANSWERS_THROUGH_A_NODE = 4;

    /** TCP sends a lost packet again after 200 ms. */
    private static final long LEAST_PROBE_MS = 300;

    enum Finding {
        OPEN,
        /** The way that is in use works. */
        ANSWERS,
        /** That one is slow or broken, but the link is not cut. */
        DIRECT,
        /** Only {@link #via} reaches the address. */
        CUT,
        /** Nobody who was asked reaches it. */
        SILENT
    }

    private final String address;
    private final Ping usual;
    private final Rpc rpc;
    private final Rpc probes;
    private final Supplier<List<String>> vias;
    private final long beganMs;
    private @Nullable List<Witness> witnesses;
    private @Nullable Ping probe;
    private long probedMs;
    private String via = "";

    private final class Witness {
        final String node;
        Ping ping;
        int answers;

        Witness(String node) {
            this.node = node;
            ping = Ping.through(rpc, node, address);
        }
    }

    /** @param usual a ping on the way that is in use */
    Inquiry(String address, Ping usual, Rpc rpc, Rpc probes, Supplier<List<String>> vias, long nowMs) {
        this.address = address;
        this.usual = usual;
        this.rpc = rpc;
        this.probes = probes;
        this.vias = vias;
        beganMs = nowMs;
    }

    Finding look(long nowMs) {
        if (usual.isAnswered()) {
            return Finding.ANSWERS;
        }
        if (probe != null && probe.isAnswered()) {
            return Finding.DIRECT;
        }
        if (witnesses == null) {
            if (usual.hasFailed() || nowMs - beganMs >= ASK_OTHERS_AFTER_MS) {
                witnesses = vias.get().stream().map(Witness::new).toList();
            }
            return Finding.OPEN;
        }
        for (Witness witness : witnesses) {
            if (witness.ping.isAnswered() && provesCut(witness, nowMs)) {
                via = witness.node;
                return Finding.CUT;
            }
        }
        return witnesses.stream().allMatch(witness -> witness.ping.hasFailed()) ? Finding.SILENT : Finding.OPEN;
    }

    String via() {
        return via;
    }

    private boolean provesCut(Witness witness, long nowMs) {
        // Only now, so that a node which has stalled finds no rush of connections when it wakes.
        if (probe == null) {
            probe = Ping.direct(probes, address);
            probedMs = nowMs;
        } else if (++witness.answers >= ANSWERS_THROUGH_A_NODE && nowMs - probedMs >= LEAST_PROBE_MS) {
            return true;
        }
        witness.ping = Ping.through(rpc, witness.node, address);
        return false;
    }
}
