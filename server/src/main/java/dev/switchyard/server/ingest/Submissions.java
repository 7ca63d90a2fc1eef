package dev.switchyard.server.ingest;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.routing.Answers;
import dev.switchyard.routing.IngestProtocol;
import dev.switchyard.routing.PartitionIngress;
import dev.switchyard.routing.Run;
import dev.switchyard.transport.Loops;
import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcHandler;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Serves {@link IngestProtocol#SUBMIT}, {@link IngestProtocol#RELAY} and {@link IngestProtocol#COLLECT}. */
final class Submissions {
    /** How long finished runs wait for the others of their request. */
    private static final long HOLD_MS = 200;

    /** How much longer a request waits if none has finished. Asking again would cost most where a node is slowest. */
    private static final long EMPTY_HOLD_MS = 4_000;

    private static final long TICKET_LIFE_MS = 15_000;

    private final int partitions;
    private final ScheduledExecutorService loop;
    private final BooleanSupplier strained;
    private final Map<Long, List<CompletableFuture<Verdicts>>> tickets = new ConcurrentHashMap<>();
    private final RequestArrays arrays = new RequestArrays(Runtime.getRuntime().maxMemory() / 128);
    /** Random, so that no ticket is guessed, or is good again after a restart. */
    private final SecureRandom random = new SecureRandom();

    private BooleanSupplier tellsWaits = () -> false;

    Submissions(int partitions, ScheduledExecutorService loop, BooleanSupplier strained) {
        this.strained = strained;
        this.partitions = partitions;
        this.loop = loop;
    }

    /** While this holds, answers say where the runs waited. Call it before any use. */
    Submissions tellingWaitsWhile(BooleanSupplier allowed) {
        tellsWaits = allowed;
        return this;
    }

    /** As {@link #submit}, and it takes back the array of a request whose runs were all judged. */
    RpcHandler reusingArrays(PartitionIngress ingress) {
        return reusingArrays(ingress, HOLD_MS);
    }

    /** @param holdMs in place of the usual time that finished runs wait for the others */
    RpcHandler reusingArrays(PartitionIngress ingress, long holdMs) {
        return new RpcHandler() {
            @Override
            public byte[] arrayFor(int bytes) {
                return arrays.take(bytes);
            }

            @Override
            public CompletableFuture<Bytes> handle(Bytes request) {
                List<CompletableFuture<Verdicts>> runs = judge(ingress, Run.decode(request));
                return answer(runs, holdMs).whenComplete((reply, failure) -> {
                    if (failure == null && runs.stream().allMatch(Submissions::isJudged)) {
                        arrays.give(request.array());
                    }
                });
            }
        };
    }

    private static boolean isJudged(CompletableFuture<Verdicts> run) {
        return run.isDone() && run.join().outcome() == Verdicts.Outcome.JUDGED;
    }

    CompletableFuture<Bytes> submit(PartitionIngress ingress, Bytes request) {
        return answer(judge(ingress, Run.decode(request)), HOLD_MS);
    }

    CompletableFuture<Bytes> collect(Bytes request) {
        List<CompletableFuture<Verdicts>> runs =
                tickets.remove(IngestProtocol.open(request).getFixed());
        if (runs == null) {
            throw new RpcException(RpcException.Kind.FAILED, "the ticket has expired");
        }
        return answer(runs, HOLD_MS);
    }

    List<CompletableFuture<Verdicts>> judge(PartitionIngress ingress, List<Run> runs) {
        return runs.stream()
                .map(run -> run.partition() < partitions && run.events().length() <= EventFormat.MAX_RUN_BYTES
                        ? ingress.submit(run.partition(), run.events())
                        : CompletableFuture.completedFuture(Verdicts.of(Verdicts.Outcome.MALFORMED)))
                .toList();
    }

    private CompletableFuture<Bytes> answer(List<CompletableFuture<Verdicts>> runs, long holdMs) {
        CompletableFuture<?>[] each = runs.toArray(CompletableFuture<?>[]::new);
        long heldUntilMs = Loops.nowMs() + holdMs;
        return atMost(holdMs + EMPTY_HOLD_MS, CompletableFuture.anyOf(each))
                .thenCompose(first -> atMost(heldUntilMs - Loops.nowMs(), CompletableFuture.allOf(each)))
                .thenApply(unused -> whatIsReady(runs).encode());
    }

    /** The loop mostly has an earlier timer, so that this one does not wake it, as it would the JDK's for each request. */
    private CompletableFuture<?> atMost(long waitMs, CompletableFuture<?> awaited) {
        if (!awaited.isDone()) {
            Future<?> timer = loop.schedule(() -> awaited.complete(null), waitMs, TimeUnit.MILLISECONDS);
            var unused = awaited.whenComplete((done, failure) -> timer.cancel(false));
        }
        return awaited;
    }

    private Answers whatIsReady(List<CompletableFuture<Verdicts>> runs) {
        List<Optional<Verdicts>> verdicts = new ArrayList<>(runs.size());
        List<CompletableFuture<Verdicts>> missing = new ArrayList<>();
        boolean timed = tellsWaits.getAsBoolean();
        for (CompletableFuture<Verdicts> run : runs) {
            if (run.isDone()) {
                verdicts.add(Optional.of(timed ? run.join() : run.join().with(null)));
            } else {
                verdicts.add(Optional.empty());
                missing.add(run);
            }
        }
        return new Answers(verdicts, missing.isEmpty() ? 0 : issueTicket(missing), strained.getAsBoolean());
    }

    private long issueTicket(List<CompletableFuture<Verdicts>> runs) {
        long ticket = random.nextLong();
        tickets.put(ticket, runs);
        loop.schedule(() -> tickets.remove(ticket), TICKET_LIFE_MS, TimeUnit.MILLISECONDS);
        return ticket;
    }
}
