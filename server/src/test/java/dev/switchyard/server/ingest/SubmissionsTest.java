package dev.switchyard.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.protocol.Waits;
import dev.switchyard.routing.Answers;
import dev.switchyard.routing.IngestProtocol;
import dev.switchyard.routing.Run;
import dev.switchyard.transport.Loops;
import dev.switchyard.transport.RpcHandler;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SubmissionsTest {
    private static final Verdicts VERDICTS = Verdicts.of(Verdicts.Outcome.IN_DOUBT);

    private final ScheduledExecutorService loop = Loops.start("tickets");
    private final Submissions submissions = new Submissions(2, loop, () -> true);
    private final List<CompletableFuture<Verdicts>> runs =
            List.of(new CompletableFuture<>(), new CompletableFuture<>());

    @AfterEach
    void close() {
        loop.shutdownNow();
    }

    @Test
    void aSenderIsNotMadeToAskAgainUntilThereIsSomethingToTell() throws InterruptedException {
        CompletableFuture<Bytes> reply = submit();
        Thread.sleep(400);
        runs.get(1).complete(VERDICTS);
        Answers first = Answers.decode(reply.join());
        assertThat(first.verdicts()).map(Optional::isPresent).containsExactly(false, true);

        reply = submissions.collect(
                IngestProtocol.start().putFixed(first.ticket()).bytes());
        Thread.sleep(400);
        runs.get(0).complete(VERDICTS);
        Answers rest = Answers.decode(reply.join());
        assertThat(rest.verdicts()).map(Optional::isPresent).containsExactly(true);
        assertThat(rest.ticket()).isZero();
        assertThat(rest.strained()).isTrue();
    }

    @Test
    void aRequestWithNothingToTellStillGetsATicket() {
        Answers answers = Answers.decode(submit().join());
        assertThat(answers.verdicts()).containsExactly(Optional.empty(), Optional.empty());
        assertThat(answers.ticket()).isNotZero();
    }

    @Test
    void aRequestsArrayIsUsedAgainOnlyOnceAllItsRunsAreJudged() {
        Verdicts judged = Verdicts.of(Verdicts.Outcome.JUDGED);
        assertThat(isUsedAgain(judged, CompletableFuture.completedFuture(judged)))
                .isTrue();
        assertThat(isUsedAgain(judged, CompletableFuture.completedFuture(VERDICTS)))
                .isFalse();
        assertThat(isUsedAgain(judged, new CompletableFuture<>())).isFalse();
    }

    @Test
    void waitsAreToldOnlyOnceTheClustersVersionAllowsIt() {
        AtomicBoolean allowed = new AtomicBoolean();
        submissions.tellingWaitsWhile(allowed::get);
        runs.forEach(run -> run.complete(VERDICTS.with(Waits.NONE)));
        assertThat(Answers.decode(submit().join()).verdicts())
                .allMatch(run -> run.orElseThrow().waits() == null);

        allowed.set(true);
        assertThat(Answers.decode(submit().join()).verdicts())
                .allMatch(run -> Waits.NONE.equals(run.orElseThrow().waits()));
    }

    private boolean isUsedAgain(Verdicts first, CompletableFuture<Verdicts> second) {
        RpcHandler handler = submissions.reusingArrays(
                (partition, events) -> partition == 0 ? CompletableFuture.completedFuture(first) : second);
        Encoder request = new Encoder();
        for (Bytes part : Run.encode(List.of(new Run(0, Bytes.of(new byte[100_000])), new Run(1, Bytes.EMPTY)))) {
            request.putRaw(part);
        }
        byte[] array = handler.arrayFor(request.size());
        System.arraycopy(request.array(), 0, array, 0, request.size());
        handler.handle(new Bytes(array, 0, request.size())).join();
        return handler.arrayFor(request.size()) == array;
    }

    private CompletableFuture<Bytes> submit() {
        Bytes request = Run.encode(List.of(new Run(0, Bytes.EMPTY), new Run(1, Bytes.EMPTY)))[0];
        return submissions.submit((partition, events) -> runs.get(partition), request);
    }
}
