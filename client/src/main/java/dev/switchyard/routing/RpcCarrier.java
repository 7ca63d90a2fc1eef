package dev.switchyard.routing;

import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.transport.Rpc;
import dev.switchyard.transport.RpcException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends runs in one request, then collects the answers that were not ready for its reply. */
public final class RpcCarrier implements Carrier {
    /** A node replies much sooner than this even if its partitions are slow. */
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final Rpc rpc;
    private final int method;
    private final Duration timeout;
    private Consumer<Answers> listener = answers -> {};

    public RpcCarrier(Rpc rpc) {
        this(rpc, IngestProtocol.SUBMIT);
    }

    public RpcCarrier(Rpc rpc, int method) {
        this(rpc, method, TIMEOUT);
    }

    /**
     * @param patience how long a call may take, its wait for a slow link included. One that is given up still crosses the
     *     link, ahead of its resend. A node that has died shows by its silence, whatever this is.
     */
    public RpcCarrier(Rpc rpc, int method, Duration patience) {
        timeout = patience.compareTo(TIMEOUT) > 0 ? patience : TIMEOUT;
        this.method = method;
        this.rpc = rpc;
    }

    /** Has each reply shown to the listener first. Call it before any use. */
    public RpcCarrier telling(Consumer<Answers> newListener) {
        listener = newListener;
        return this;
    }

    @Override
    public List<CompletableFuture<Verdicts>> carry(String address, List<Run> runs) {
        List<CompletableFuture<Verdicts>> results =
                runs.stream().map(run -> new CompletableFuture<Verdicts>()).toList();
        rpc.call(address, method, timeout, Run.encode(runs))
                .thenAccept(reply -> distribute(address, Answers.decode(reply), results))
                .exceptionally(failure -> fail(results, failure));
        return results;
    }

    private void distribute(String address, Answers answers, List<CompletableFuture<Verdicts>> results) {
        if (answers.verdicts().size() != results.size()) {
            throw new MalformedException(address + " did not answer every run");
        }
        listener.accept(answers);
        List<CompletableFuture<Verdicts>> missing = new ArrayList<>();
        for (int run = 0; run < results.size(); run++) {
            CompletableFuture<Verdicts> result = results.get(run);
            answers.verdicts().get(run).ifPresentOrElse(result::complete, () -> missing.add(result));
        }
        if (!missing.isEmpty()) {
            collect(address, answers.ticket(), missing);
        }
    }

    private void collect(String address, long ticket, List<CompletableFuture<Verdicts>> results) {
        // The runs did arrive, so however this call fails, they are in doubt.
        rpc.call(
                        address,
                        IngestProtocol.COLLECT,
                        timeout,
                        IngestProtocol.start().putFixed(ticket).bytes())
                .thenAccept(reply -> distribute(address, Answers.decode(reply), results))
                .exceptionally(failure ->
                        fail(results, new RpcException(RpcException.Kind.NO_REPLY, address + " stopped answering")));
    }

    private static @Nullable Void fail(List<CompletableFuture<Verdicts>> results, Throwable failure) {
        results.forEach(result -> result.completeExceptionally(failure));
        return null;
    }
}
