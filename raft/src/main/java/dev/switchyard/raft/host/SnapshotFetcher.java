package dev.switchyard.raft.host;

import dev.switchyard.raft.Disk;
import dev.switchyard.raft.Salvageable;
import dev.switchyard.raft.message.Manifest;
import dev.switchyard.raft.message.Peers;
import dev.switchyard.raft.store.SnapshotCopy;
import dev.switchyard.raft.store.Snapshots;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.util.JavaUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a peer's snapshot, one at a time: the leader's when this replica's log is too short, and any sound one when its
 * own is damaged. Nothing of its own goes before the copy has passed its checks, unless two other copies are sound.
 * A leader that makes do with a damaged one passes that on, since its group could otherwise commit nothing.
 */
final class SnapshotFetcher {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotFetcher.class);
    private static final int TICKS_BETWEEN_TRIES = 5;
    /** Long enough for another replica to be elected, and to answer what this one could not. */
    private static final int TRIES_BEFORE_MAKING_DO = 4;

    private final RatisReplica replica;
    private final MachineDriver driver;
    private final AtomicBoolean copying = new AtomicBoolean();
    private int ticks;
    private final AtomicInteger failedMends = new AtomicInteger();

    SnapshotFetcher(RatisReplica replica, MachineDriver driver) {
        this.replica = replica;
        this.driver = driver;
    }

    /** The leader repeats its offer with each heartbeat, so one may be passed over. */
    void offer(Peers.SnapshotOffer offer) {
        Engine engine = replica.serving();
        if (lacks(engine, offer.manifest())
                && replica.gate().isOpen()
                && !(offer.damaged() && mayMendIt(engine, offer.manifest()))) {
            inTurn(engine, () -> install(engine, offer));
        }
    }

    /** Whether the leader may still {@link Salvage} its snapshot from this replica's. */
    private boolean mayMendIt(Engine engine, Manifest damaged) {
        return driver.created() instanceof Salvageable machine
                && machine.canSalvage(damaged.last().index())
                && engine.snapshots().latest() != null;
    }

    /** Only the ticker calls it. */
    void tick(Engine engine) {
        boolean damaged = engine.snapshots().damagedFile() != null;
        Restorer.Outcome restored = engine.loading().restored();
        if (damaged == (restored == Restorer.Outcome.SOUND)) {
            replica.recheck(engine, damaged ? "its snapshot is damaged" : "it no longer needs the damaged file");
        }
        if (restored != Restorer.Outcome.IDLE) {
            failedMends.set(0);
        }
        if (restored == Restorer.Outcome.IDLE
                && failedMends.get() >= TRIES_BEFORE_MAKING_DO
                && !copying.get()
                && replica.restorer().mayMakeDo()) {
            replica.reopen(
                    engine, "no peer has a sound snapshot, so it goes on with its own", replica.restorer()::makeDoNext);
        } else if (damaged && restored != Restorer.Outcome.SOUND && ticks++ % TICKS_BETWEEN_TRIES == 0) {
            inTurn(engine, () -> mend(engine));
        }
    }

    private void inTurn(Engine engine, Disk.Step copy) {
        Semaphore turns = replica.host().bulk().snapshotCopies();
        if (!turns.tryAcquire()) {
            return;
        }
        if (!copying.compareAndSet(false, true)) {
            turns.release();
            return;
        }
        replica.host()
                .runInBackground(() -> {
                    try {
                        copy.run();
                    } catch (SnapshotCopy.NoRoomException e) {
                        replica.custodian().makeRoom(engine, e.wantedBytes());
                        throw e;
                    }
                })
                .whenComplete((done, failure) -> {
                    replica.troubles().note(Troubles.Task.COPY, failure);
                    copying.set(false);
                    turns.release();
                });
    }

    private static boolean lacks(Engine engine, Manifest snapshot) {
        return engine.division().getRaftLog().getLastCommittedIndex()
                < snapshot.last().index();
    }

    private void install(Engine engine, Peers.SnapshotOffer offer) throws IOException {
        Manifest manifest = offer.manifest();
        Path draft = new SnapshotCopy(replica.host().peers(), offer, engine.snapshots())
                .run(name -> offer.damaged() && driver.created().bearsDamage(name));
        if (lacks(engine, manifest) || engine.snapshots().damagedFile() != null) {
            // A log that holds the snapshot's last entry may go on to later ones that this replica has acknowledged.
            replica.restartIfRunning(engine, () -> {
                boolean replacesLog = !engine.holds(manifest.last());
                engine.snapshots().publish(draft, manifest, replacesLog);
                if (offer.damaged()) {
                    // This finds the damage, so the older snapshot stays.
                    engine.snapshots().load();
                }
                if (replacesLog) {
                    // What it held past that entry was never committed, so the gate must not take it for lost.
                    replica.promises().noteLog(manifest.last());
                }
            });
        }
        Disk.delete(draft);
    }

    private void mend(Engine engine) throws IOException {
        IOException failure = new IOException("no peer has a sound one");
        for (String node : engine.memberNodes()) {
            if (!node.equals(replica.host().node()) && replica.runs(engine)) {
                try {
                    mendFrom(engine, node);
                    return;
                } catch (SnapshotCopy.NoRoomException e) {
                    throw e;
                } catch (IOException | CompletionException e) {
                    LOG.debug("Could not copy {} from {}", replica.group(), node, e);
                    failure = new IOException(
                            node + ": " + JavaUtils.unwrapCompletionException(e).getMessage(), e);
                }
            }
        }
        if (engine.snapshots().mendFromParity()) {
            replica.restartIfRunning(replica.running(), engine.snapshots()::load);
            return;
        }
        failedMends.incrementAndGet();
        if (!replica.salvage().attempt(engine)) {
            throw failure;
        }
    }

    private void mendFrom(Engine engine, String node) throws IOException {
        Manifest manifest = replica.host()
                .peers()
                .soundSnapshot(node, replica.group())
                .join()
                .manifest();
        var offer = manifest == null ? null : new Peers.SnapshotOffer(replica.group(), replica.id(), node, manifest);
        long index = manifest == null ? -1 : manifest.last().index();
        Snapshots snapshots = engine.snapshots();
        long own = snapshots.last().index();
        long first = firstIndex(engine);
        if (offer != null && index > own) {
            install(engine, offer);
        } else {
            // Replicas trim at different entries, so the peer also gives those between its snapshot and this log.
            Path entries = snapshots.newDraft();
            Path draft = entries;
            try {
                var between = new PeerEntries(replica, node).copy(index + 1, first - 1, entries);
                if (offer != null) {
                    draft = new SnapshotCopy(replica.host().peers(), offer, snapshots).run();
                }
                Path copied = draft;
                replica.restartIfRunning(engine, () -> {
                    // One that makes do may have trimmed its log meanwhile.
                    if (firstIndex(engine) == first && snapshots.last().index() == own) {
                        engine.stored().archive().add(between);
                        snapshots.replace(copied, manifest);
                    }
                });
            } finally {
                Disk.delete(entries);
                Disk.delete(draft);
            }
        }
        LOG.info("Took a snapshot of {} from {}, and kept the log", replica.group(), node);
    }

    private static long firstIndex(Engine engine) {
        long afterSnapshot = engine.snapshots().last().index() + 1;
        long recent = engine.log().getStartIndex();
        return engine.stored().archive().files().stream()
                .mapToLong(filed -> filed.file().first())
                .reduce(recent < 0 ? afterSnapshot : Math.min(recent, afterSnapshot), Math::min);
    }
}
