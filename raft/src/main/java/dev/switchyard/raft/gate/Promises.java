package dev.switchyard.raft.gate;

import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.raft.message.Position;
import dev.switchyard.raft.message.ReplicaId;
import dev.switchyard.raft.message.Report;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The highest term and the last entry that a replica has answered for, noted before each vote and acknowledgement in
 * memory that outlives the process. A restart that finds that entry on its disk has forgotten nothing, and need not wait at
 * the {@link Gate} for a peer that is down.
 *
 * <p>That holds only if the replica has not run elsewhere since. So each start without such proof draws a new
 * <i>incarnation</i>, which all its peers hear before its gate opens, and a proof counts once any peer knows no later one.
 * Incarnations grow, so that a dead process's last question cannot undo a later one. The clock only saves a round.
 */
public final class Promises {
    /** The low bits of an incarnation, which keep apart two that are drawn at one time. */
    private static final int RANDOM_BITS = 20;

    private enum Stage {
        /** It has a record from an earlier run, which no peer has borne out yet. */
        CLAIMING,
        /** It cannot tell what it has promised, and so keeps no record. */
        SUSPECT,
        RECORDING
    }

    private final ReplicaId self;
    private final BootRecord record;
    private final LongSupplier clockMs;
    private final RandomGenerator random;
    private final Map<String, Long> peers = new HashMap<>();
    private Stage stage = Stage.SUSPECT;
    private long incarnation;
    private long term;
    private Position last = Position.START;

    public Promises(ReplicaId self, BootRecord record, LongSupplier clockMs, RandomGenerator random) {
        this.self = self;
        this.record = record;
        this.clockMs = clockMs;
        this.random = random;
        drawAfter(0);
        Decoder in = record.read();
        if (in != null && in.getString().equals(self.toString())) {
            stage = Stage.CLAIMING;
            incarnation = in.getFixed();
            term = in.getVarint();
            last = new Position(in.getVarint(), in.getSigned());
            for (int left = in.getInt(); left > 0; left--) {
                peers.put(in.getString(), in.getFixed());
            }
        }
    }

    /**
     * Call it each time that the log is opened, before any peer is asked or answered.
     *
     * @param lastOnDisk the log's last entry, which must be durable
     * @return false if the disk has lost something, so that the replica belongs behind a closed gate
     */
    public synchronized boolean checkDisk(Predicate<Position> held, Position lastOnDisk) {
        boolean whole = held.test(last);
        if (!whole) {
            forget();
        }
        noteLog(lastOnDisk);
        return whole;
    }

    /** For a disk that may lack something. */
    public synchronized void forget() {
        stage = Stage.SUSPECT;
        drawAfter(incarnation);
        record.clear();
    }

    private void drawAfter(long earlier) {
        long time = Math.max(clockMs.getAsLong(), (earlier >> RANDOM_BITS) + 1);
        incarnation = time << RANDOM_BITS | random.nextInt(1 << RANDOM_BITS);
    }

    /** Takes the peers' answers to one round of questions, and opens the gate if they or the record allow it. */
    public synchronized void weigh(List<Report> reports, Report own, Gate gate) {
        List<Long> known = new ArrayList<>();
        for (Report report : reports) {
            if (report.replica() != null && report.incarnation() != null) {
                peers.merge(report.replica().toString(), report.incarnation(), Math::max);
            }
            if (report.replica() != null && own.members().contains(report.replica())) {
                known.add(report.incarnations().get(self.toString()));
            }
        }
        boolean allAnswered = known.size() >= own.members().size() - 1;
        known.removeIf(Objects::isNull);
        boolean outdated = known.stream().anyMatch(other -> other != incarnation);
        boolean forgotten = stage == Stage.CLAIMING && allAnswered && known.isEmpty();
        if (stage != Stage.RECORDING && (outdated || forgotten)) {
            if (stage == Stage.CLAIMING) {
                // What that record says of the peers is as old as the rest, and would make them wait for nothing.
                peers.clear();
            }
            incarnation = known.stream().reduce(incarnation, Math::max);
            forget();
            return; // The round must not count, since the peers have yet to hear of the new incarnation.
        }
        if (stage == Stage.CLAIMING && !known.isEmpty()) {
            gate.openOnProof(term);
        }
        save();
        gate.weigh(Stream.concat(reports.stream(), Stream.of(own)).toList());
    }

    /** Call it now and then. Once the disk has all that the gate guards, the record takes the gate's place. */
    public synchronized void review(Gate gate, long currentTerm) {
        // A peer that loses its disk next will learn from this one which terms are used.
        if (currentTerm >= gate.floorTerm()) {
            gate.noteOwnLog(last);
        }
        if (gate.isCaughtUp() && stage != Stage.RECORDING) {
            stage = Stage.RECORDING;
            term = Math.max(term, currentTerm);
            save();
        }
    }

    /** Before a vote, or an answer to a leader. */
    public synchronized void noteTerm(long answered) {
        if (answered > term) {
            term = answered;
            save();
        }
    }

    /** After each sync, before anyone learns of it. And before a leader's cut reaches the disk, so this can go back. */
    public synchronized void noteLog(Position lastDurable) {
        last = lastDurable;
        save();
    }

    /** Before the answer to a peer's question. */
    public synchronized void notePeer(ReplicaId peer, long itsIncarnation) {
        peers.merge(peer.toString(), itsIncarnation, Math::max);
        save();
    }

    /** Null while it may be an outdated one, which no peer must learn. */
    public synchronized @Nullable Long incarnation() {
        return stage == Stage.CLAIMING ? null : incarnation;
    }

    public synchronized Map<String, Long> peers() {
        return Map.copyOf(peers);
    }

    public synchronized boolean knowsAll(List<ReplicaId> members) {
        peers.keySet().removeIf(peer -> stage == Stage.RECORDING && !members.contains(ReplicaId.parse(peer)));
        return members.stream().allMatch(member -> member.equals(self) || peers.containsKey(member.toString()));
    }

    private void save() {
        if (stage != Stage.SUSPECT) {
            Encoder out = new Encoder()
                    .putString(self.toString())
                    .putFixed(incarnation)
                    .putVarint(term);
            out.putVarint(last.term()).putSigned(last.index()).putVarint(peers.size());
            peers.forEach((peer, known) -> out.putString(peer).putFixed(known));
            record.write(out.bytes());
        }
    }
}
