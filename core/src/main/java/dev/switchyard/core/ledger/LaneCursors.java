package dev.switchyard.core.ledger;

import dev.switchyard.core.ledger.reply.LedgerSummary;
import dev.switchyard.core.ledger.table.RowSpace;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.LogCount;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Settings;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Through which tick one lane has committed in each partition, with the chunks of commits that are still arriving. */
final class LaneCursors {
    private long[] cursorsS;
    private final int shards;
    private final Map<Integer, StagedCommit> staged = new TreeMap<>();
    private long busyUntilS;
    private long lowestS = -1;
    private Redo redo = Redo.NONE;
    /** Windows, and the root, see no cursor past this tick. */
    private long capS = Long.MAX_VALUE;

    /** @param bornS by log, the tick at which it begins */
    LaneCursors(Settings settings, long timeS, long[] bornS) {
        shards = settings.ledgerShards();
        cursorsS = Arrays.stream(bornS).map(firstS -> Math.max(firstS, timeS)).toArray();
    }

    /** Adds the logs of a split. Windows wait for them from the next tick on. */
    void addLogs(LogCount split) {
        int before = cursorsS.length;
        cursorsS = Arrays.copyOf(cursorsS, split.logs());
        Arrays.fill(cursorsS, before, cursorsS.length, split.sinceS());
        lowestS = -1;
    }

    boolean isNext(Commit chunk) {
        if (chunk.partition() >= cursorsS.length || (!chunk.checked() && chunk.toS() > redo.afterS())) {
            return false;
        }
        long cursorS = cursorsS[chunk.partition()];
        // A redo's cursor is the second before a tick, which a jump may have passed over.
        return chunk.fromS() == cursorS
                || (cursorS == redo.afterS() && chunk.fromS() < cursorS && chunk.toS() > cursorS);
    }

    /** Asks for a shard's commits after a tick again. Those that an earlier release logged no longer count. */
    void redoAfter(long tickS, int shard) {
        redo = redo.from(tickS, cursorsS);
        for (int partition = shard; partition < cursorsS.length; partition += shards) {
            cursorsS[partition] = Math.min(cursorsS[partition], tickS);
            unstage(partition);
        }
        lowestS = -1;
    }

    /** Whether the commit has been taken once before. */
    boolean isRedone(Commit commit) {
        return commit.toS() <= redo.takenS(commit.partition());
    }

    /** Whether a redo keeps it behind where windows have seen it. */
    boolean isSetBack() {
        return lowestS() < Math.min(capS, redo.lowestS());
    }

    /** For a lane that is removed. */
    void discard() {
        staged.values().forEach(StagedCommit::discard);
        staged.clear();
    }

    /** Takes a chunk of the next commit. If that makes it whole, returns its earlier chunks, which last until {@link #unstage}. */
    @Nullable
    StagedCommit stage(Chunk whole, RowSpace space) {
        Commit chunk = whole.commit();
        StagedCommit earlier = staged.get(chunk.partition());
        if (earlier == null || !earlier.isOf(chunk)) {
            if (chunk.chunk() != 0) {
                return null;
            }
            unstage(chunk.partition());
            earlier = new StagedCommit(space);
        }
        if (chunk.chunk() != earlier.size()) {
            return null;
        }
        if (chunk.last()) {
            return earlier;
        }
        earlier.add(whole);
        staged.put(chunk.partition(), earlier);
        return null;
    }

    void unstage(int partition) {
        StagedCommit earlier = staged.remove(partition);
        if (earlier != null) {
            earlier.discard();
        }
    }

    void move(int partition, long toS) {
        if (toS > cursorsS[partition]) {
            cursorsS[partition] = toS;
            unstage(partition);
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
        // A log that is not known here yet can have committed nothing.
        for (int i = 0; i < Math.min(toS.length, cursorsS.length / shards); i++) {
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

    void excuseAfter(long tickS) {
        busyUntilS = Math.min(busyUntilS, tickS);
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
        out.putList(staged.values(), commit -> commit.write(out));
        redo.write(out);
    }

    static LaneCursors read(Decoder in, Settings settings, int logs, RowSpace space) {
        LaneCursors lane = new LaneCursors(settings, 0, new long[logs]);
        lane.busyUntilS = in.getVarint();
        Arrays.setAll(lane.cursorsS, partition -> in.getVarint());
        in.getList(each -> StagedCommit.read(each, space))
                .forEach(commit -> lane.staged.put(commit.partition(), commit));
        lane.redo = space.hasRowsInline() ? Redo.NONE : Redo.read(in);
        return lane;
    }
}
