package dev.switchyard.load;

import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.client.api.Endpoints;
import dev.switchyard.client.api.WindowState;
import dev.switchyard.load.generate.Population;
import dev.switchyard.load.verify.Reading;
import dev.switchyard.load.verify.Verifier;
import dev.switchyard.protocol.Window;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Reads windows through several nodes in turn, and hands every reply to the verifier. Any thread may call it. */
final class WindowReader {
    private static final Duration SMALL_READ_TIMEOUT = Duration.ofSeconds(2);
    private static final long PAUSE_AFTER_FAILURE_MS = 50;
    private static final int MAX_UNCHECKED_READS = 1000;

    private final EntryNodes entries;
    /** Stays with a node that works, as a real client would, for the reads that time finality. */
    private final ClusterApi steady;

    private final Semaphore unchecked = new Semaphore(MAX_UNCHECKED_READS);
    private final Population population;
    private final Verifier verifier;
    private final List<Stopwatch> stopwatches;
    private volatile String lastFailure = "none";

    WindowReader(Endpoints endpoints, Population population, Verifier verifier, List<Stopwatch> stopwatches) {
        this.population = population;
        this.verifier = verifier;
        this.stopwatches = stopwatches;
        entries = new EntryNodes(endpoints);
        steady = new ClusterApi(endpoints).withPatience(Duration.ZERO);
    }

    String lastFailure() {
        return lastFailure;
    }

    /** Reads one tenant's rows. Returns whether the window is known to be final. */
    boolean readTenant(Window window, SplittableRandom random, Duration wait) throws InterruptedException {
        int first = population.randomSeries(random) / population.meters() * population.meters();
        Map<String, String> filter = Map.of("tenant", population.tenant(first));
        return read(window, new Query(first, first + population.meters(), filter, wait, false));
    }

    /** Reads the owners again and all rows, and waits until they are checked, so that one copy is held at a time. */
    void readAll(Window window) throws InterruptedException {
        read(window, new Query(0, population.seriesCount(), population.rowFilter(), Duration.ZERO, true));
    }

    private record Query(
            int fromSeries, int toSeries, Map<String, String> filter, Duration patience, boolean allRows) {}

    private boolean read(Window window, Query query) throws InterruptedException {
        unchecked.acquire();
        Verifier.Read read = verifier.beginRead(window).orElse(null);
        if (read == null) {
            unchecked.release();
            return true;
        }
        ClusterApi entry = query.patience().isZero() ? entries.next() : steady;
        ClusterApi quick = entry.withTimeout(SMALL_READ_TIMEOUT);
        try {
            if (query.allRows() || !read.knowsOwners()) {
                read.sawOwners(quick.owners(window));
            }
            if (read.knowsOwners()) {
                return readRows(query.allRows() ? entry : quick, window, query, read);
            }
        } catch (ApiException e) {
            entries.failed(entry);
            lastFailure = window + ": " + e.getMessage();
        }
        read.end();
        unchecked.release();
        Thread.sleep(PAUSE_AFTER_FAILURE_MS);
        return false;
    }

    private boolean readRows(ClusterApi api, Window window, Query query, Verifier.Read read)
            throws InterruptedException {
        Deque<Reading> attempts = new ArrayDeque<>();
        Supplier<Reading> sinks = read.sinks(query.fromSeries(), query.toSeries());
        long startNs = System.nanoTime();
        WindowState state = api.streamWindow(window, query.filter(), query.patience(), () -> {
            attempts.clear();
            attempts.add(sinks.get());
            return attempts.element();
        });
        long tookNs = System.nanoTime() - startNs;
        if (state.isFinal() && query.patience().isZero()) {
            stopwatches.forEach(stopwatch -> stopwatch.read(query.allRows(), tookNs));
        }
        CountDownLatch checked = new CountDownLatch(1);
        read.replied(state, attempts.element()).thenRun(unchecked::release).thenRun(checked::countDown);
        if (query.allRows()) {
            checked.await();
        }
        return state.isFinal();
    }
}
