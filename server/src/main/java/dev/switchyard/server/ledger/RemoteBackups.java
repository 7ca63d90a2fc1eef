package dev.switchyard.server.ledger;

import dev.switchyard.core.backup.BackupFormat;
import dev.switchyard.core.backup.BackupRecord.Sealed;
import dev.switchyard.core.backup.History;
import dev.switchyard.core.backup.RestoreProgress;
import dev.switchyard.core.backup.RestoreSlice;
import dev.switchyard.core.ledger.Selection;
import dev.switchyard.core.ledger.WindowHeader;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Settings;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Takes sealed history out of the ledger and puts it back. A backup is the same however many shards either has. */
record RemoteBackups(LedgerCalls calls, Settings settings) {
    CompletableFuture<Optional<History>> history() {
        return calls.call(
                GroupId.LEDGER,
                LedgerWire.HISTORY,
                LedgerCalls.NO_BODY,
                reply -> Arrays.stream(Json.decode(reply, History[].class)).findAny());
    }

    /** The next windows, as frames. None means that there are no more. */
    CompletableFuture<Bytes> frames(long afterPosition, long throughPosition) {
        CompletableFuture<Bytes> page = calls.call(
                GroupId.LEDGER,
                LedgerWire.BACKUP_FRAMES,
                out -> out.putVarint(afterPosition).putVarint(throughPosition),
                reply -> reply);
        return settings.ledgerShards() == 1 ? page : page.thenCompose(rowless -> withRows(rowless, throughPosition));
    }

    private CompletableFuture<Bytes> withRows(Bytes rowless, long throughPosition) {
        List<WindowHeader> headers = BackupFormat.readFrames(rowless).stream()
                .map(record -> ((Sealed) record).header())
                .toList();
        CompletableFuture<Encoder> page = CompletableFuture.completedFuture(new Encoder());
        for (WindowHeader header : headers) {
            page = page.thenCompose(out ->
                    out.size() > BackupFormat.PAGE_BYTES ? CompletableFuture.completedFuture(out) : add(header, out));
        }
        return page.thenCompose(out -> out.size() > 0 || headers.isEmpty()
                ? CompletableFuture.completedFuture(out.bytes())
                : frames(headers.get(headers.size() - 1).position(), throughPosition));
    }

    /** Leaves out a window that has expired meanwhile. */
    private CompletableFuture<Encoder> add(WindowHeader header, Encoder out) {
        HeldRows sink = new HeldRows(Long.MAX_VALUE);
        return new WindowFetch(calls, settings, Selection.ALL, sink)
                .of(header.window(), 1, 0)
                .thenApply(reads -> {
                    if (!reads.get(0).rows().expired()) {
                        Map<Integer, Encoder> byBucket = new TreeMap<>();
                        for (Bytes block : sink.blocks()) {
                            RowReader first = new RowReader(block);
                            first.next();
                            byBucket.computeIfAbsent(first.bucket(), bucket -> new Encoder())
                                    .putRaw(block);
                        }
                        BackupFormat.writeFrame(
                                new Sealed(
                                        header,
                                        byBucket.values().stream()
                                                .map(Encoder::bytes)
                                                .toList()),
                                out);
                    }
                    return out;
                });
    }

    /** Every group reads the whole backup and keeps its own part. The answer is that of the one furthest behind. */
    CompletableFuture<RestoreProgress> restore(RestoreSlice slice) {
        List<GroupId> groups = Stream.concat(Stream.of(GroupId.LEDGER), settings.shardGroups().stream())
                .toList();
        return calls.callEach(
                        groups, LedgerWire.RESTORE, slice::write, reply -> Json.decode(reply, RestoreProgress.class))
                .thenApply(each -> Collections.min(
                        each,
                        Comparator.comparing((RestoreProgress progress) -> progress.refusal() == null)
                                .thenComparingLong(RestoreProgress::offset)));
    }
}
