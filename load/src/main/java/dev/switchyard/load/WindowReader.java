package dev.switchyard.load;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.client.api.Endpoints;
import dev.switchyard.client.api.Row;
import dev.switchyard.client.api.WindowState;
import dev.switchyard.load.generate.Population;
import dev.switchyard.load.send.TimedGets;
import dev.switchyard.load.verify.Reading;
import dev.switchyard.load.verify.Verifier;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Window;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads windows through several nodes in turn, and hands every reply to the verifier. Any thread may call it. */
final class WindowReader implements AutoCloseable {
    private static final Duration SMALL_READ_TIMEOUT = Duration.ofSeconds(2);
    private static final long PAUSE_AFTER_FAILURE_MS = 50;
    private static final int MAX_UNCHECKED_READS = 10_000;

    private final EntryNodes entries;
    /** Stays with a node that works, as a real client would, for the reads that time finality. */
    private final ClusterApi steady;

    private final TimedGets gets;
    /** Samples that have been answered. Checking them on the loop would add to the times of others. */
    private final Queue<Runnable> sampled = new ConcurrentLinkedQueue<>();

    private final Semaphore unchecked = new Semaphore(MAX_UNCHECKED_READS);
    private final Population population;
    private final Verifier verifier;
    private final List<Stopwatch> stopwatches;
    private volatile String lastFailure = "none";

    WindowReader(Endpoints endpoints, Population population, Verifier verifier, List<Stopwatch> stopwatches) {
        this.population = population;
        this.verifier = verifier;
        this.stopwatches = stopwatches;
        gets = new TimedGets(endpoints, SMALL_READ_TIMEOUT);
        entries = new EntryNodes(endpoints);
        steady = new ClusterApi(endpoints).withPatience(Duration.ZERO);
    }

    String lastFailure() {
        return lastFailure;
    }

    /** Reads one tenant's rows. Returns whether the window is known to be final. */
    boolean readTenant(Window window, SplittableRandom random, Duration wait) throws InterruptedException {
        return read(window, tenantOf(population.randomSeries(random), wait));
    }

    private Query tenantOf(int series, Duration wait) {
        int first = series / population.meters() * population.meters();
        return new Query(first, first + population.meters(), Map.of("tenant", population.tenant(first)), wait, false);
    }

    /** Reads the owners again and all rows, and waits until they are checked, so that one copy is held at a time. */
    void readAll(Window window) throws InterruptedException {
        int sliced = population.slicedSeries();
        for (int series = 0; series < sliced; series += population.meters()) {
            read(window, tenantOf(series, Duration.ZERO));
        }
        read(window, new Query(sliced, population.seriesCount(), population.rowFilter(), Duration.ZERO, true));
    }

    /** Starts a read of one tenant's rows, unless the window's owners are not known yet. It waits for no reply. */
    void sampleTenant(Window window, SplittableRandom random) throws InterruptedException {
        checkSamples();
        if (unchecked.availablePermits() < MAX_UNCHECKED_READS / 2) {
            return;
        }
        Verifier.Read read = verifier.beginRead(window).orElse(null);
        if (read != null && read.knowsOwners()) {
            unchecked.acquire();
            sample(window, tenantOf(population.randomSeries(random), Duration.ZERO), read);
        } else if (read != null) {
            read.end();
        }
    }

    private void sample(Window window, Query query, Verifier.Read read) {
        ClusterApi entry = entries.next();
        String path = ClusterApi.path(window) + "?tenant=" + ClusterApi.escape(population.tenant(query.fromSeries()));
        gets.get(entries.numberOf(entry), path)
                .whenComplete((reply, failure) -> sampled.add(() -> {
                    if (failure == null && reply.status() == 200) {
                        check(reply, query, read);
                    } else {
                        abandon(read, entry, window + ": " + (failure != null ? failure : "status " + reply.status()));
                    }
                }));
    }

    private void check(TimedGets.Reply reply, Query query, Verifier.Read read) {
        Sample sample = Json.decode(reply.body(), Sample.class);
        WindowState state = new WindowState(sample.status(), sample.version(), sample.sealed(), sample.asOf());
        Reading rows = read.sinks(query.fromSeries(), query.toSeries()).get();
        if (sample.totals() != null) {
            sample.totals().forEach(rows);
        }
        if (state.isFinal()) {
            stopwatches.forEach(stopwatch -> stopwatch.read(false, reply.tookNs()));
        }
        read.replied(state, rows).thenRun(unchecked::release);
    }

    private void checkSamples() {
        for (Runnable next = sampled.poll(); next != null; next = sampled.poll()) {
            next.run();
        }
    }

    private void abandon(Verifier.Read read, ClusterApi entry, String why) {
        entries.failed(entry);
        lastFailure = why;
        read.end();
        unchecked.release();
    }

    @Override
    public void close() {
        gets.close();
    }

    @JsonIgnoreProperties(ignoreUnknown = true)
    private record Sample(
            String status,
            long version,
            boolean sealed,
            @Nullable Instant asOf,
            @Nullable List<Row> totals) {}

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
            read.end();
            unchecked.release();
        } catch (ApiException e) {
            abandon(read, entry, window + ": " + e.getMessage());
        }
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
