package dev.switchyard.server.ingest;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.transport.RpcHandler;
import dev.switchyard.transport.RpcRegistry;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/** Sees when most calls of Java clients come through other nodes. One client behind a firewall is no reason to move a leader. */
public final class ClientReach {
    private static final int LOOKS_TO_BE_SURE = 4;

    /** Clients call a node that leads nothing only every 10 s, for their watches. */
    private static final int LOOKS_TO_FORGET = 15;

    /** Detours that carry less than this part of a node's events are not worth a handover. */
    private static final int INTAKE_PART = 10;

    private final LongAdder served = new LongAdder();
    private final LongAdder delivered = new LongAdder();
    private final LongAdder deliveredBytes = new LongAdder();
    private int detouredLooks;
    private int quietLooks;

    /** Counts the calls to what is registered through it, whichever way they came. */
    public RpcRegistry counting(RpcRegistry clientPort) {
        return (method, handler) -> clientPort.register(method, new RpcHandler() {
            @Override
            public CompletableFuture<Bytes> handle(Bytes body) {
                served.increment();
                return handler.handle(body);
            }

            @Override
            public byte[] arrayFor(int bytes) {
                return handler.arrayFor(bytes);
            }
        });
    }

    /** One of those calls came by a detour. */
    void delivered(int bytes) {
        deliveredBytes.add(bytes);
        delivered.increment();
    }

    /**
     * One thread calls it, once a second.
     *
     * @param intakeBytes what its leaders are sent in a second, by any way
     */
    public boolean mostDetour(long intakeBytes) {
        long detoured = delivered.sumThenReset();
        long all = served.sumThenReset();
        boolean weighs = INTAKE_PART * deliveredBytes.sumThenReset() >= intakeBytes;
        if (2 * detoured > all && weighs) {
            detouredLooks = Math.min(LOOKS_TO_BE_SURE, detouredLooks + 1);
            quietLooks = 0;
        } else if (++quietLooks >= LOOKS_TO_FORGET) {
            detouredLooks = 0;
        } else if (all > 0) {
            detouredLooks = Math.max(0, detouredLooks - 1);
        }
        return detouredLooks == LOOKS_TO_BE_SURE;
    }
}
