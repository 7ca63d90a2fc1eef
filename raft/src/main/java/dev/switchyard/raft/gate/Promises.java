package dev.switchyard.raft.gate;

import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.raft.message.Position;
import dev.switchyard.raft.message.ReplicaId;
import dev.switchyard.raft.message.Report;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The highest term and the last entry that a replica has answered for, noted before each vote and acknowledgement in
 * memory that outlives the process. A restart that finds that entry on its disk has forgotten nothing, and need not wait at
 * the {@link Gate} for a peer that is down.
 *
 * <p>That holds only if the replica has not run elsewhere since. So each start without such proof draws a new
 * <i>incarnation</i>, which all its peers hear before its gate opens, and a proof counts once any peer knows no later one.
 */
public final class Promises {
    private static final SecureRandom RANDOM = new SecureRandom();

    private enum Stage {
        /** It has a record from an earlier run, which no peer has borne out yet. */
        CLAIMING,
        /** It cannot tell what it has promised, and so keeps no record. */
        SUSPECT,
        RECORDING
    }

    private final ReplicaId self;
    private final BootRecord record;
    private final Map<String, Long> peers = new HashMap<>();
    private Stage stage = Stage.SUSPECT;
    private long incarnation = RANDOM.nextLong();
    private long term;
    private Position last = Position.START;

    public Promises(ReplicaId self, BootRecord record) {
        this.self = self;
        this.record = record;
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

    /** Call it once the log is open, and before any peer is asked. */
    public synchronized void checkDisk(Predicate<Position> held) {
        if (stage == Stage.CLAIMING && !held.test(last)) {
            forget();
        }
    }

    /** For a disk that may lack something. */
    public synchronized void forget() {
        stage = Stage.SUSPECT;
        incarnation = RANDOM.nextLong();
        record.clear();
    }

    /**
     * Takes one round of the peers' reports, and opens the gate if one bears the record out.
     *
     * @return false if the round must not count, since the peers have yet to hear of a new incarnation
     */
    public synchronized boolean weigh(List<Report> reports, List<ReplicaId> members, Gate gate) {
        List<Long> known = new ArrayList<>();
        for (Report report : reports) {
            if (report.replica() != null && report.incarnation() != null) {
                peers.putIfAbsent(report.replica().toString(), report.incarnation());
            }
            if (report.replica() != null && members.contains(report.replica())) {
                known.add(report.incarnations().get(self.toString()));
            }
        }
        known.removeIf(Objects::isNull);
        if (stage == Stage.CLAIMING && known.stream().anyMatch(other -> other != incarnation)) {
            forget();
            return false;
        }
        if (stage == Stage.CLAIMING && !known.isEmpty()) {
            gate.openOnProof(term);
        }
        save();
        return true;
    }

    /** From when the gate has nothing more to guard against. */
    public synchronized void startRecording(long highestTerm, Supplier<Position> lastEntry) {
        if (stage != Stage.RECORDING) {
            stage = Stage.RECORDING;
            term = Math.max(term, highestTerm);
            last = lastEntry.get();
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

    /** Before a follower acknowledges entries. A leader may have cut its log, so this can go back. */
    public synchronized void noteLog(Supplier<Position> lastEntry) {
        last = lastEntry.get();
        save();
    }

    /** Before a leader counts its own copy of an entry. */
    public synchronized void noteEntry(Position entry) {
        if (entry.compareTo(last) > 0) {
            last = entry;
            save();
        }
    }

    /** Before the answer to a peer's question. */
    public synchronized void notePeer(ReplicaId peer, long itsIncarnation) {
        peers.put(peer.toString(), itsIncarnation);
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
