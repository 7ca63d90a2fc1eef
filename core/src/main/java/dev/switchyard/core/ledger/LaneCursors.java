package dev.switchyard.core.ledger;

import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Settings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Through which tick one lane has committed in each partition, with the chunks of commits that are still arriving. */
final class LaneCursors {
    private final long[] cursorsS;
    private final int shards;
    private final Map<Integer, List<Commit>> staged = new TreeMap<>();
    private long busyUntilS;
    private long lowestS = -1;
    /** Windows, and the root, see no cursor past this tick. */
    private long capS = Long.MAX_VALUE;

    LaneCursors(Settings settings, long timeS) {
        shards = settings.ledgerShards();
        cursorsS = new long[settings.logs()];
        Arrays.fill(cursorsS, timeS);
    }

    boolean isNext(Commit chunk) {
        return chunk.fromS() == cursorsS[chunk.partition()];
    }

    /** Takes a chunk of the next commit, and returns all the commit's chunks once they are here. */
    List<Commit> stage(Commit chunk) {
        List<Commit> chunks = staged.get(chunk.partition());
        if (chunks == null || chunks.get(0).attempt() != chunk.attempt() || !isNext(chunks.get(0))) {
            if (chunk.chunk() != 0) {
                return List.of();
            }
            chunks = new ArrayList<>();
            staged.put(chunk.partition(), chunks);
        }
        if (chunk.chunk() != chunks.size()) {
            return List.of();
        }
        chunks.add(chunk);
        if (!chunk.last()) {
            return List.of();
        }
        staged.remove(chunk.partition());
        return chunks;
    }

    void move(int partition, long toS) {
        if (toS > cursorsS[partition]) {
            cursorsS[partition] = toS;
            staged.remove(partition);
            lowestS = -1;
        }
    }

    /** Carries the cursors that have nothing left to commit over a tick, so that a dead standby holds nothing back. */
    void tick(long tickS, long nowBusyUntilS) {
        busyUntilS = Math.max(busyUntilS, nowBusyUntilS);
        for (int partition = 0; partition < cursorsS.length; partition++) {
            if (cursorsS[partition] >= busyUntilS) {
                move(partition, tickS);
            }
        }
    }

    void skipTo(long tickS) {
        for (int partition = 0; partition < cursorsS.length; partition++) {
            move(partition, tickS);
        }
    }

    /** The cursors of a shard's partitions, in order. */
    long[] ofShard(int shard) {
        long[] ownS = new long[cursorsS.length / shards];
        Arrays.setAll(ownS, i -> Math.min(capS, cursorsS[shard + i * shards]));
        return ownS;
    }

    void moveShard(int shard, long[] toS) {
        for (int i = 0; i < toS.length; i++) {
            move(shard + i * shards, toS[i]);
        }
    }

    void moveShard(int shard, long toS) {
        for (int partition = shard; partition < cursorsS.length; partition += shards) {
            move(partition, toS);
        }
    }

    void moveAllBut(int shard, long toS) {
        for (int partition = 0; partition < cursorsS.length; partition++) {
            if (partition % shards != shard) {
                move(partition, toS);
            }
        }
    }

    long lowestS(int shard) {
        return Arrays.stream(ofShard(shard)).min().orElseThrow();
    }

    long cursorS(int partition) {
        return cursorsS[partition];
    }

    long lowestS() {
        if (lowestS < 0) {
            lowestS = Arrays.stream(cursorsS).min().orElseThrow();
        }
        return Math.min(capS, lowestS);
    }

    /** It is not stored: whoever sets it does so again after a restart. */
    void capAt(long tickS) {
        capS = tickS;
    }

    long capS() {
        return capS;
    }

    /** Its workers must commit through this tick, whatever windows it has. */
    void keepBusyUntil(long tickS) {
        busyUntilS = Math.max(busyUntilS, tickS);
    }

    long busyUntilS() {
        return busyUntilS;
    }

    LedgerSummary.LaneProgress progress(Lane lane, boolean drained) {
        return new LedgerSummary.LaneProgress(lane, cursorsS.clone(), busyUntilS, drained);
    }

    void write(Encoder out) {
        out.putVarint(busyUntilS);
        Arrays.stream(cursorsS).forEach(out::putVarint);
        out.putList(staged.values(), chunks -> out.putList(chunks, chunk -> chunk.write(out)));
    }

    static LaneCursors read(Decoder in, Settings settings) {
        LaneCursors lane = new LaneCursors(settings, 0);
        lane.busyUntilS = in.getVarint();
        Arrays.setAll(lane.cursorsS, partition -> in.getVarint());
        in.getList(chunks -> chunks.getList(Commit::read))
                .forEach(chunks -> lane.staged.put(chunks.get(0).partition(), chunks));
        return lane;
    }
}
