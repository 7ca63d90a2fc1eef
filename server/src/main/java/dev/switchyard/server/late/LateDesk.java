package dev.switchyard.server.late;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.switchyard.core.backfill.late.IdentitySearch;
import dev.switchyard.core.backfill.late.LateMessages.CheckAnswer;
import dev.switchyard.core.backfill.late.LateMessages.ListAnswer;
import dev.switchyard.core.backfill.late.LateMessages.Question;
import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.MalformedException;
import java.util.concurrent.CompletableFuture;

/** Answers any node's questions about late events, for the logs that this one leads. */
public record LateDesk(LateHost host, IdentityKey key, OldBackfills backfills) {
    public CompletableFuture<Bytes> answer(Bytes request) {
        return answer(LatePeers.parse(Question.parser(), request)).thenApply(answer -> Bytes.of(answer.toByteArray()));
    }

    private CompletableFuture<Message> answer(Question question) {
        int log = question.getLog();
        Bytes events = Bytes.of(question.getEvents().toByteArray());
        return switch (question.getKindCase()) {
            case ASK_LIST ->
                host.lookUpInList(log, events)
                        .thenApply(timesS -> ListAnswer.newBuilder()
                                .addAllClearBeforeS(timesS)
                                .build());
            case SEARCH_LOG -> {
                var span = question.getSearchLog();
                IdentitySearch search = new IdentitySearch(events, key, span.getFromS(), span.getUntilS());
                yield host.search(log, search).thenApply(done -> search.answer());
            }
            case CHECK_LISTED ->
                backfills
                        .checkListed(log, events, question.getCheckListed().getClearBeforeSList())
                        .thenApply(verdicts -> CheckAnswer.newBuilder()
                                .setLoggedAtS(verdicts.loggedAtS())
                                .setCodes(ByteString.copyFrom(verdicts.codes()))
                                .build());
            case KIND_NOT_SET -> throw new MalformedException("a question about late events is of no known kind");
        };
    }
}
