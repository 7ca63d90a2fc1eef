package dev.switchyard.raft.host;

import dev.switchyard.raft.message.ReplicaId;
import dev.switchyard.raft.message.Report;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the replica that a move left on its target when it was given up. That deletes itself only on proof that it will never be a
 * member, which is a later configuration. Each new leader writes one, so this one hands over.
 */
final class Strays {
    private static final Logger LOG = LoggerFactory.getLogger(Strays.class);
    /** A move that has only failed is tried again much sooner. */
    private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(10);

    private final Engine engine;
    private @Nullable Long idleSinceNs;

    Strays(Engine engine) {
        this.engine = engine;
    }

    /** A replica that hears no leader keeps asking for reports. It must not block. */
    synchronized void askedBy(ReplicaId asker) {
        if (asker.since() <= engine.division().getRaftConf().getLogEntryIndex()) {
            return;
        }
        boolean copying = engine.appenders().size() >= engine.members().size();
        if (copying || !engine.division().getInfo().isLeader()) {
            idleSinceNs = null;
        } else if (idleSinceNs == null) {
            idleSinceNs = System.nanoTime();
        } else if (System.nanoTime() - idleSinceNs > PATIENCE_NS) {
            idleSinceNs = null;
            engine.replica().host().runInBackground(() -> handOver(asker));
        }
    }

    private void handOver(ReplicaId stray) {
        List<Report> prepared = Succession.preparedFollowers(engine).join();
        // A group that lacks a member has better things to do.
        if (prepared.size() == engine.members().size() - 1) {
            ReplicaId successor = Objects.requireNonNull(prepared.get(0).replica());
            LOG.info(
                    "Handing {} over to {}, so that {} learns that it is not needed",
                    engine.replica().group(),
                    successor,
                    stray);
            engine.replica().handOverDrained(engine, successor);
        }
    }
}
