package dev.switchyard.raft.gate;

import dev.switchyard.raft.message.ReplicaId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Which peers answer a replica's questions. It counts ticks, so that a pause of this process is not blamed on them. */
public final class Attendance {
    private final int ticksToBeMissed;
    private final Map<ReplicaId, Long> heardAtTick = new HashMap<>();
    private long ticks;
    private long askingSinceTick;

    public Attendance(int ticksToBeMissed) {
        this.ticksToBeMissed = ticksToBeMissed;
    }

    /** Nobody is missed who has not been asked. */
    public synchronized void tick(boolean asking) {
        ticks++;
        if (!asking) {
            askingSinceTick = ticks;
        }
    }

    synchronized void hear(ReplicaId peer) {
        heardAtTick.values().removeIf(tick -> ticks - tick > ticksToBeMissed);
        heardAtTick.put(peer, ticks);
    }

    public synchronized boolean answers(ReplicaId peer) {
        Long heard = heardAtTick.get(peer);
        return heard != null && ticks - heard <= ticksToBeMissed / 3;
    }

    synchronized List<ReplicaId> missedAmong(List<ReplicaId> peers) {
        return peers.stream()
                .filter(peer -> ticks - Math.max(askingSinceTick, heardAtTick.getOrDefault(peer, 0L)) > ticksToBeMissed)
                .toList();
    }
}
