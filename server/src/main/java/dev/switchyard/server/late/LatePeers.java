package dev.switchyard.server.late;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.switchyard.core.backfill.late.LateMessages.AskList;
import dev.switchyard.core.backfill.late.LateMessages.CheckAnswer;
import dev.switchyard.core.backfill.late.LateMessages.CheckListed;
import dev.switchyard.core.backfill.late.LateMessages.ListAnswer;
import dev.switchyard.core.backfill.late.LateMessages.Question;
import dev.switchyard.core.backfill.late.LateMessages.SearchAnswer;
import dev.switchyard.core.backfill.late.LateMessages.SearchLog;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.MalformedException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The calls to other logs' {@link LateDesk}s. */
record LatePeers(LateHost host) {
    /** Enough for an election, or to index a full list. */
    private static final long PATIENCE_MS = 15_000;

    /** A turn begins at a checkpoint, which can lie minutes of log before its start. */
    private static final long TURN_PATIENCE_MS = 120_000;

    CompletableFuture<List<Long>> askList(int log, Bytes events) {
        Question.Builder question = about(log, events).setAskList(AskList.getDefaultInstance());
        return call(question, PATIENCE_MS, ListAnswer.parser()).thenApply(ListAnswer::getClearBeforeSList);
    }

    CompletableFuture<SearchAnswer> search(int log, Bytes events, long fromS, long untilS) {
        SearchLog.Builder span = SearchLog.newBuilder().setFromS(fromS).setUntilS(untilS);
        return call(about(log, events).setSearchLog(span), TURN_PATIENCE_MS, SearchAnswer.parser());
    }

    CompletableFuture<CheckAnswer> check(int log, Bytes events, List<Long> clearBeforeS) {
        CheckListed.Builder listed = CheckListed.newBuilder().addAllClearBeforeS(clearBeforeS);
        return call(about(log, events).setCheckListed(listed), PATIENCE_MS, CheckAnswer.parser());
    }

    private static Question.Builder about(int log, Bytes events) {
        return Question.newBuilder()
                .setLog(log)
                .setEvents(ByteString.copyFrom(events.array(), events.offset(), events.length()));
    }

    private <T> CompletableFuture<T> call(Question.Builder question, long patienceMs, Parser<T> parser) {
        return host.call(question.getLog(), Bytes.of(question.build().toByteArray()), patienceMs)
                .thenApply(reply -> parse(parser, reply));
    }

    static <T> T parse(Parser<T> parser, Bytes bytes) {
        try {
            return parser.parseFrom(bytes.array(), bytes.offset(), bytes.length());
        } catch (InvalidProtocolBufferException e) {
            throw new MalformedException("a message about late events cannot be read: " + e.getMessage());
        }
    }
}
