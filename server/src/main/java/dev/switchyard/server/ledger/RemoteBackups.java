package dev.switchyard.server.ledger;

import dev.switchyard.core.backup.BackupFormat;
import dev.switchyard.core.backup.BackupRecord.Sealed;
import dev.switchyard.core.backup.History;
import dev.switchyard.core.backup.RestoreProgress;
import dev.switchyard.core.backup.RestoreSlice;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.ledger.reply.Stint;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.spill.Page;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Settings;
import dev.switchyard.transport.Futures;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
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

    CompletableFuture<Optional<Long>> inheritedThroughS() {
        return calls.call(
                GroupId.LEDGER,
                LedgerWire.INHERITED,
                LedgerCalls.NO_BODY,
                reply -> Arrays.stream(Json.decode(reply, Long[].class)).findAny());
    }

    CompletableFuture<List<Stint>> stints() {
        return calls.callEach(
                        groups(), LedgerWire.STINTS, LedgerCalls.NO_BODY, reply -> Json.decode(reply, Stint[].class))
                .thenApply(each -> each.stream().flatMap(Arrays::stream).toList());
    }

    private List<GroupId> groups() {
        return Stream.concat(Stream.of(GroupId.LEDGER), settings.shardGroups().stream())
                .toList();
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
        return gather(headers, new Encoder())
                .thenCompose(frames -> !frames.isEmpty() || headers.isEmpty()
                        ? CompletableFuture.completedFuture(frames)
                        : frames(headers.get(headers.size() - 1).position(), throughPosition));
    }

    private CompletableFuture<Bytes> gather(List<WindowHeader> headers, Encoder out) {
        if (headers.isEmpty() || out.size() > BackupFormat.PAGE_BYTES) {
            return CompletableFuture.completedFuture(out.bytes());
        }
        return record(headers.get(0)).thenCompose(record -> {
            if (record.isPresent() && !record.get().isWhole()) {
                return CompletableFuture.completedFuture(
                        out.size() > 0 ? out.bytes() : BackupFormat.frame(record.get()));
            }
            record.ifPresent(whole -> BackupFormat.writeFrame(whole, out));
            return gather(headers.subList(1, headers.size()), out);
        });
    }

    /** Empty if the window has expired meanwhile. */
    private CompletableFuture<Optional<Sealed>> record(WindowHeader header) {
        HeldRows sink = new HeldRows(Sealed.MAX_WHOLE_BYTES);
        return new WindowFetch(calls, settings, Selection.ALL, sink)
                .of(header.window(), 1, 0)
                .thenApply(reads -> reads.get(0).rows().expired()
                        ? Optional.<Sealed>empty()
                        : Optional.of(Sealed.of(
                                header,
                                sink.blocks().stream().map(Page::holding).toList(),
                                0,
                                true)))
                .exceptionallyCompose(failure -> Futures.cause(failure) instanceof RowSink.TooLarge
                        ? CompletableFuture.completedFuture(Optional.of(Sealed.tooLarge(header)))
                        : CompletableFuture.failedFuture(failure));
    }

    /** Every group reads the whole backup and keeps its own part. The answer is that of the one furthest behind. */
    CompletableFuture<RestoreProgress> restore(RestoreSlice slice) {
        return calls.callEach(
                        groups(), LedgerWire.RESTORE, slice::write, reply -> Json.decode(reply, RestoreProgress.class))
                .thenApply(each -> Collections.min(
                        each,
                        Comparator.comparing((RestoreProgress progress) -> progress.refusal() == null)
                                .thenComparingLong(RestoreProgress::offset)));
    }
}
