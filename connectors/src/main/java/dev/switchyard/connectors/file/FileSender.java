package dev.switchyard.connectors.file;

import dev.switchyard.connectors.Sender;
import dev.switchyard.connectors.Setback;
import dev.switchyard.connectors.Shipment;
import dev.switchyard.connectors.Tally;
import dev.switchyard.protocol.cloudevents.CloudEvents;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Sends a file of CloudEvents of any size. Chunks are decoded in parallel, then sent and reported in order. */
public final class FileSender {
    private static final int MAX_DECODERS = 6;

    private final Sender sender;
    private final Listener listener;
    private final Pace pace;

    /** Called by one thread at a time, in the file's order. */
    public interface Listener {
        void setback(long line, Setback setback);

        void progress(Tally soFar);
    }

    /** @param complete false if it stopped early, because some event got no verdict or the input could not be read */
    public record Result(Tally tally, boolean complete) {}

    public FileSender(Sender sender, Listener listener, Duration patience) {
        pace = new Pace(patience);
        this.sender = sender;
        this.listener = listener;
    }

    Result send(EventFile file) {
        ExecutorService threads = Executors.newFixedThreadPool(
                Math.min(MAX_DECODERS, Runtime.getRuntime().availableProcessors()));
        try {
            Deque<CompletableFuture<Tally>> inFlight = new ArrayDeque<>();
            CompletableFuture<?> lastSent = CompletableFuture.completedFuture(null);
            CompletableFuture<Tally> reported = CompletableFuture.completedFuture(Tally.NONE);
            while (file.hasMore() && awaitRoom(inFlight)) {
                List<Piece> pieces = file.next();
                long[] lines = pieces.stream().mapToLong(Piece::line).toArray();
                CompletableFuture<CompletableFuture<Shipment.Receipt>> sent = CompletableFuture.supplyAsync(
                                () -> decode(pieces), threads)
                        .thenCombineAsync(lastSent, (shipment, before) -> paced(shipment), threads);
                lastSent = sent;
                reported = reported.thenCombineAsync(
                        sent.thenCompose(receipt -> receipt),
                        (soFar, receipt) -> report(soFar, receipt, lines),
                        threads);
                inFlight.add(reported);
            }
            return new Result(reported.join(), file.wasReadToEnd());
        } finally {
            threads.shutdownNow();
        }
    }

    private CompletableFuture<Shipment.Receipt> paced(Shipment shipment) {
        long sentNs = System.nanoTime();
        return sender.send(shipment)
                .whenComplete((receipt, failure) -> pace.answeredAfter(Duration.ofNanos(System.nanoTime() - sentNs)));
    }

    /** False if the cluster has stopped answering, when going on would only wait again for every chunk. */
    private boolean awaitRoom(Deque<CompletableFuture<Tally>> inFlight) {
        while (!inFlight.isEmpty()
                && (inFlight.size() >= pace.chunks() || inFlight.element().isDone())) {
            if (inFlight.remove().join().unknown() > 0) {
                return false;
            }
        }
        return true;
    }

    private static Shipment decode(List<Piece> pieces) {
        Shipment shipment = new Shipment();
        for (Piece piece : pieces) {
            String problem = piece.problem();
            if (problem == null) {
                shipment.add(CloudEvents.decodeOne(piece.text()));
            } else {
                shipment.addInvalid(problem, piece.text());
            }
        }
        return shipment;
    }

    private Tally report(Tally before, Shipment.Receipt receipt, long[] lines) {
        receipt.setbacks().forEach(setback -> listener.setback(lines[setback.index()], setback));
        Tally soFar = before.plus(receipt.tally());
        listener.progress(soFar);
        return soFar;
    }
}
