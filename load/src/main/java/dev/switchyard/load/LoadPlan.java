package dev.switchyard.load;

import dev.switchyard.load.generate.Pacer;
import dev.switchyard.load.generate.Shape;
import dev.switchyard.load.send.Choosing;
import dev.switchyard.protocol.Acks;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** How a load is sent and checked. By default: the standard shape, flat out, through the Java client. */
public final class LoadPlan {
    private static final int MAX_BATCH = 10_000;
    private static final int MOST_CONNECTIONS = 50_000;

    final Shape shape;
    final Map<String, BigDecimal> scales = new ConcurrentHashMap<>();
    Via via = Via.CLIENT;
    Acks acks = Acks.JUDGED;

    @Nullable
    String zone;

    boolean routed;
    Choosing choosing = Choosing.OFF;
    IntPredicate isNear = node -> true;
    double eventsPerS;
    Pacer.Steps steps = Pacer.Steps.NONE;
    double burst = 1;
    double gzippedShare;
    int readsPerS;
    Duration recheckEvery = Duration.ofSeconds(1);
    private int threads = -1;
    private int connections;
    private int fewestInBatch;
    private int mostInBatch;

    public enum Via {
        CLIENT,
        HTTP
    }

    public LoadPlan(Shape shape) {
        this.shape = shape;
    }

    public LoadPlan via(Via newVia) {
        via = newVia;
        return this;
    }

    public LoadPlan acks(Acks wanted) {
        acks = wanted;
        return this;
    }

    /** Whether each HTTP request has only tenants that share their logs, and goes to one of those logs' leaders. */
    public LoadPlan routed(boolean byTenant) {
        routed = byTenant;
        return this;
    }

    /**
     * Whether requests over HTTP that are not routed by tenant go to the quicker of two nodes, and slow ones to a second.
     * Off by default, so that benchmarks of one machine send every node the same: see {@code journal/senders-choose.md}.
     *
     * @param near which of the URLs are in the sender's zone
     */
    public LoadPlan choose(Choosing when, IntPredicate near) {
        choosing = when;
        isNear = near;
        return this;
    }

    /** The zone whose inboxes the Java client prefers. */
    public LoadPlan zone(@Nullable String name) {
        zone = name;
        return this;
    }

    /** Open loop at this rate, resends included; 0 for flat out. */
    public LoadPlan rate(double newEventsPerS) {
        Shape.require(newEventsPerS >= 0, "the rate cannot be negative");
        eventsPerS = newEventsPerS;
        return this;
    }

    public LoadPlan beginWith(Pacer.Steps newSteps) {
        steps = newSteps;
        return this;
    }

    /** Multiplies the rate in the first {@link Pacer#BURST_S} seconds of each minute. */
    public LoadPlan burst(double factor) {
        Shape.require(factor >= 1, "a burst factor must be at least 1");
        burst = factor;
        return this;
    }

    /** Reads of one tenant in an unsealed window, besides the few that checking needs. */
    public LoadPlan reads(int perSecond) {
        Shape.require(perSecond >= 0 && perSecond <= 10_000, "reads must be 0 to 10,000 a second");
        readsPerS = perSecond;
        return this;
    }

    /** Generator threads. With none, only {@link Load#sendAt} sends. */
    public LoadPlan threads(int count) {
        Shape.require(count >= 0 && count <= 256, "threads must be at most 256");
        threads = count;
        return this;
    }

    /** The share of HTTP requests that are gzipped, from 0 to 1. */
    public LoadPlan gzipped(double share) {
        Shape.require(share >= 0 && share <= 1, "a share must be from 0% to 100%");
        gzippedShare = share;
        return this;
    }

    /** HTTP connections. */
    public LoadPlan connections(int count) {
        Shape.require(count >= 1 && count <= MOST_CONNECTIONS, "connections must be 1 to 50,000");
        connections = count;
        return this;
    }

    /** Events in a request or a batch, drawn evenly from a range. */
    public LoadPlan batch(int fewest, int most) {
        Shape.require(
                fewest >= 1 && fewest <= most && most <= MAX_BATCH, "a batch is 1 to 10,000 events, as N or LOW-HIGH");
        fewestInBatch = fewest;
        mostInBatch = most;
        return this;
    }

    /** Tells the verifier that a job version multiplies values, as the stock job does with {@code scale}. Also during a load. */
    public LoadPlan scale(String version, BigDecimal factor) {
        Shape.require(factor.signum() != 0, "a scale cannot be 0");
        scales.put(version, factor);
        return this;
    }

    /** How often all rows of some amended window are read again, besides when it turns final and when it seals. */
    public LoadPlan recheckEvery(Duration interval) {
        recheckEvery = interval;
        return this;
    }

    /** By default, so many that each is busy for about a quarter of the time, and a batch seldom waits for another. */
    public int threads() {
        if (threads >= 0) {
            return threads;
        }
        int cores = Runtime.getRuntime().availableProcessors();
        if (eventsPerS == 0) {
            return Math.max(1, Math.min(4, cores / 4));
        }
        double requestsPerS = mostInBatch == 0 ? 0 : eventsPerS / meanBatch();
        double needed = eventsPerS / 500_000 + eventsPerS * gzippedShare / 40_000 + requestsPerS / 20_000;
        return (int) Math.min(Math.max(1, cores / 3), Math.ceil(needed));
    }

    /** By default, enough for acks that take a quarter of a second. With too few, they would set the rate. */
    public int connections() {
        return connections > 0
                ? connections
                : (int) Math.min(MOST_CONNECTIONS, Math.max(256, eventsPerS * burst / meanBatch() / 4));
    }

    private double meanBatch() {
        return (fewestInBatch() + mostInBatch()) / 2.0;
    }

    public int fewestInBatch() {
        return fewestInBatch > 0 ? fewestInBatch : mostInBatch();
    }

    /** By default, what one thread sends in 5 ms, up to 1,000 a request or 4,000 a batch of the client's. */
    public int mostInBatch() {
        if (mostInBatch > 0) {
            return mostInBatch;
        }
        int limit = via == Via.HTTP ? 1000 : 4000;
        return eventsPerS == 0 ? limit : (int) Math.min(limit, Math.ceil(eventsPerS / Math.max(1, threads()) / 200));
    }
}
