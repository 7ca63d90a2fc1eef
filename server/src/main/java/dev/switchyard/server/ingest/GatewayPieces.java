package dev.switchyard.server.ingest;

import dev.switchyard.protocol.PieceTable;
import java.security.SecureRandom;
import java.util.concurrent.TimeUnit;

/** The table with which a node's threads pack rests. It is replaced now and then, since a table never forgets a key or a word. */
public final class GatewayPieces {
    private static final long LIFE_NS = TimeUnit.MINUTES.toNanos(10);
    private static final long CROWDED_LIFE_NS = TimeUnit.SECONDS.toNanos(15);

    /** Leaders tell tables apart by their ids alone, so those must differ on cloned machines too. */
    private final SecureRandom ids = new SecureRandom();

    private volatile PieceTable table = new PieceTable(ids.nextLong());
    private volatile long sinceNs = System.nanoTime();

    /** Threads that race here only make a table that is soon dropped. */
    public PieceTable current() {
        long nowNs = System.nanoTime();
        if (nowNs - sinceNs > (table.isCrowded() ? CROWDED_LIFE_NS : LIFE_NS)) {
            sinceNs = nowNs;
            table = new PieceTable(ids.nextLong());
        }
        return table;
    }
}
