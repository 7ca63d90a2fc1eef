package dev.switchyard.raft.gate;

import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.raft.message.ReplicaId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The latest incarnation that a replica has heard of for each of its peers. A process with an earlier one has been replaced,
 * and lacks what its successor has promised, so nothing that it says counts. Reading takes no lock.
 */
public final class Incarnations {
    private volatile Map<ReplicaId, Long> latest = Map.of();

    /** 0 if it has heard of none. */
    public long of(ReplicaId peer) {
        return latest.getOrDefault(peer, 0L);
    }

    public boolean admits(ReplicaId peer, long incarnation) {
        return incarnation >= of(peer);
    }

    public Map<String, Long> all() {
        return latest.entrySet().stream()
                .collect(Collectors.toMap(known -> known.getKey().toString(), Map.Entry::getValue));
    }

    void encode(Encoder out) {
        Map<ReplicaId, Long> known = latest;
        out.putVarint(known.size());
        known.forEach((peer, incarnation) -> out.putString(peer.toString()).putFixed(incarnation));
    }

    void decode(Decoder in) {
        for (int left = in.getInt(); left > 0; left--) {
            note(ReplicaId.parse(in.getString()), in.getFixed());
        }
    }

    synchronized void note(ReplicaId peer, long incarnation) {
        if (incarnation > of(peer)) {
            Map<ReplicaId, Long> more = new HashMap<>(latest);
            more.put(peer, incarnation);
            latest = more;
        }
    }

    /** An id that is newer than all these members may be about to join them, and stays. */
    synchronized void dropAllWhoLeft(List<ReplicaId> members) {
        Map<ReplicaId, Long> left = new HashMap<>(latest);
        left.keySet()
                .removeIf(peer ->
                        !members.contains(peer) && members.stream().anyMatch(member -> member.since() > peer.since()));
        latest = left;
    }
}
