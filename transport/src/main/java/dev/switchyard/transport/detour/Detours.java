package dev.switchyard.transport.detour;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.transport.DirectRpc;
import dev.switchyard.transport.Loops;
import dev.switchyard.transport.Rpc;
import dev.switchyard.transport.TaskLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** One process's ways to all the addresses that it calls. What one of its {@link Rpc}s finds out serves them all. */
public final class Detours {
    static final long TICK_MS = 50;

    /** Where two zones are cut from each other, only a node of the third will do. */
    private static final int ASKED_AT_ONCE = 3;

    /** Longer than any long poll, and shorter than an unused connection lasts. */
    private static final long IN_TOUCH_MS = 45_000;

    final DirectRpc probes;
    private final String ownAddress;
    private final LongSupplier clockMs;
    private final Map<String, Way> ways = new ConcurrentHashMap<>();
    private final List<DirectRpc> wrapped = new CopyOnWriteArrayList<>();

    /**
     * It does nothing until it is {@linkplain #start started}.
     *
     * @param probes for no other calls, so that a probe never waits in a queue
     * @param ownAddress empty in a client
     */
    public Detours(DirectRpc probes, String ownAddress) {
        this(probes, ownAddress, Loops::nowMs);
    }

    Detours(DirectRpc probes, String ownAddress, LongSupplier clockMs) {
        this.probes = probes;
        this.ownAddress = ownAddress;
        this.clockMs = clockMs;
    }

    /** Call it once. It runs until the loop ends, and sends nothing of its own unless it is allowed to. */
    public void start(ScheduledExecutorService loop, BooleanSupplier allowed) {
        Runnable tick = () -> {
            if (allowed.getAsBoolean()) {
                tick();
            }
        };
        var unused = loop.scheduleWithFixedDelay(TaskLoop.guarded(tick), TICK_MS, TICK_MS, TimeUnit.MILLISECONDS);
    }

    /** The same calls, with a detour where one is needed. */
    public Rpc around(DirectRpc direct) {
        wrapped.add(direct);
        return new Rpc() {
            @Override
            public CompletableFuture<Bytes> call(String address, int method, Duration timeout, Bytes... body) {
                return wayTo(address, direct).call(direct, false, method, timeout, body);
            }

            @Override
            public CompletableFuture<Bytes> callOnThisLoop(
                    String address, int method, Duration timeout, Bytes... body) {
                return wayTo(address, direct).call(direct, true, method, timeout, body);
            }

            @Override
            public void close() {
                direct.close();
            }
        };
    }

    public boolean isTakenTo(String address) {
        Way way = ways.get(address);
        return way != null && way.via() != null;
    }

    /** By each address that has a detour, the one that it goes through. */
    public Map<String, String> taken() {
        Map<String, String> taken = new TreeMap<>();
        ways.forEach((address, way) -> taken.compute(address, (same, none) -> way.via()));
        return taken;
    }

    void tick() {
        long nowMs = nowMs();
        for (Way way : ways.values()) {
            if (!way.address.equals(ownAddress)) {
                way.tick(nowMs);
            }
        }
    }

    long nowMs() {
        return clockMs.getAsLong();
    }

    /**
     * The next few nodes to ask, of those that this process talks to anyway. All callers rank them alike, so that few have
     * to connect to the address.
     */
    List<String> vias(Way to, int turn) {
        long nowMs = nowMs();
        List<String> ranked = ways.values().stream()
                .filter(way -> way.couldForward(nowMs - IN_TOUCH_MS, nowMs))
                .map(way -> way.address)
                .filter(node -> !node.equals(to.address) && !node.equals(ownAddress) && !node.equals(to.via()))
                .sorted(Comparator.comparingLong(
                        node -> new SplittableRandom((to.address + node).hashCode()).nextLong()))
                .toList();
        return IntStream.range(0, Math.min(ASKED_AT_ONCE, ranked.size()))
                .mapToObj(i -> ranked.get((turn * ASKED_AT_ONCE + i) % ranked.size()))
                .toList();
    }

    void disconnect(String address) {
        wrapped.forEach(rpc -> rpc.disconnect(address, "the link is cut, and the next call takes a detour"));
    }

    private Way wayTo(String address, Rpc rpc) {
        Way way = ways.get(address);
        return way != null ? way : ways.computeIfAbsent(address, unused -> new Way(address, this, rpc));
    }
}
