package dev.switchyard.load;

import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.client.api.Endpoints;
import dev.switchyard.load.generate.Batch;
import dev.switchyard.load.generate.Generator;
import dev.switchyard.load.generate.Population;
import dev.switchyard.load.generate.TenantGroups;
import dev.switchyard.load.send.ClientSender;
import dev.switchyard.load.send.HttpSender;
import dev.switchyard.load.send.Sender;
import dev.switchyard.load.send.TenantRouter;
import dev.switchyard.load.verify.EventCounts;
import dev.switchyard.load.verify.Rules;
import dev.switchyard.load.verify.Verifier;
import dev.switchyard.load.verify.WindowProgress;
import dev.switchyard.protocol.Acks;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * A running load on a cluster, with every verdict and every read checked as it goes.
 *
 * <pre>{@code
 * try (Load load = Load.start(endpoints, new LoadPlan(new Shape().tenants(500)).rate(5_000))) {
 *     // ramp, kill nodes, roll back
 *     load.finish(Load.Until.SEALED, Duration.ofMinutes(1)).requireExact();
 * }
 * }</pre>
 */
public final class Load implements AutoCloseable {
    private static final long POLL_MS = 50;

    private final Settings settings;
    private final Verifier verifier;
    private final Sender sender;
    private final Traffic traffic;
    private final WindowReader reader;
    private final Patrol patrol;
    private final Generator byHand;
    private final List<Stopwatch> stopwatches = new CopyOnWriteArrayList<>();
    private final List<Thread> generators = new ArrayList<>();
    private final List<Thread> readers = new ArrayList<>();
    private final AtomicBoolean senderClosed = new AtomicBoolean();

    /** How long {@link #finish} goes on checking. */
    public enum Until {
        /** Every event has been checked in its smallest window, and in each larger one that has closed. */
        SMALLEST_FINAL,
        /** Every event has been checked in a final window of every size. */
        FINAL,
        /** Every window that got an event has been checked sealed. */
        SEALED
    }

    private record StatusSettings(Settings settings) {}

    @FunctionalInterface
    private interface Loop {
        void run() throws InterruptedException;
    }

    private Load(Endpoints endpoints, LoadPlan plan) {
        settings = new ClusterApi(endpoints)
                .get("/v1/status", StatusSettings.class)
                .settings();
        Population population = new Population(plan.shape);
        byHand = new Generator(plan.shape, population, settings, plan.threads());
        verifier = new Verifier(new Rules(settings, population, plan.scales), System::currentTimeMillis);
        reader = new WindowReader(endpoints, population, verifier, stopwatches);
        patrol = new Patrol(settings, verifier, reader);
        TenantRouter router = plan.routed ? new TenantRouter(endpoints) : null;
        sender = plan.via == LoadPlan.Via.CLIENT
                ? new ClientSender(endpoints, population, plan.eventsPerS == 0, plan.acks, plan.zone)
                : new HttpSender(
                        endpoints,
                        population,
                        router,
                        plan.acks == Acks.STORED,
                        plan.choosing,
                        plan.isNear,
                        plan.connections(),
                        plan.gzippedShare,
                        Math.max(1, plan.threads()),
                        verifier.violations()::add);
        traffic = new Traffic(sender, verifier, stopwatches);
        for (int i = 0; i < plan.threads(); i++) {
            int stream = i;
            TenantGroups tenants = router == null
                    ? TenantGroups.mixed(plan.shape, population, settings, stream)
                    : TenantGroups.of(router.groupOfBucket(), plan.shape, population, settings, stream);
            generators.add(thread("generator-" + stream, () -> traffic.run(plan, tenants, stream)));
        }
        if (router != null) {
            readers.add(thread("router", router::follow));
        }
        readers.add(thread("rows", () -> patrol.checkRows(plan.recheckEvery)));
        readers.add(thread("verifier", traffic::verify));
        if (plan.readsPerS > 0) {
            readers.add(thread("reads", () -> patrol.sampleTenants(plan.readsPerS)));
        }
        LongConsumer delays = delayMs -> stopwatches.forEach(stopwatch -> stopwatch.turnedFinal(delayMs));
        for (long sizeS : settings.windowsS()) {
            readers.add(thread("finality-" + sizeS, () -> patrol.timeFinality(sizeS, delays)));
        }
    }

    public static Load start(Endpoints endpoints, LoadPlan plan) {
        Load load = new Load(endpoints, plan);
        load.readers.forEach(Thread::start);
        load.generators.forEach(Thread::start);
        return load;
    }

    public Settings settings() {
        return settings;
    }

    public Stopwatch startStopwatch() {
        Stopwatch stopwatch = new Stopwatch(stopwatches::remove);
        stopwatches.add(stopwatch);
        return stopwatch;
    }

    /** Sends up to 10,000 more events that all have one time, waits for their verdicts, and returns how many count. */
    public synchronized int sendAt(Instant time, int events) throws InterruptedException {
        Batch batch = byHand.at(time.toEpochMilli(), events);
        CountDownLatch answered = new CountDownLatch(1);
        traffic.send(batch, System.nanoTime(), answered::countDown);
        answered.await();
        return Traffic.accepted(batch);
    }

    /** Stops the generators. Events under way are still seen through, and reads go on. */
    public void stopSending() throws InterruptedException {
        generators.forEach(Thread::interrupt);
        for (Thread generator : generators) {
            generator.join();
        }
    }

    /** Stops sending, and goes on checking until the goal is reached, a promise is broken, or the patience is used up. */
    public LoadReport finish(Until goal, Duration patience) throws InterruptedException {
        long deadlineNs = System.nanoTime() + patience.toNanos();
        stopSending();
        List<String> unfinished = new ArrayList<>();
        if (!await(() -> verifier.unansweredBatches() == 0, deadlineNs)) {
            unfinished.add(verifier.unansweredBatches() + " batches had no verdicts after " + patience);
        }
        patrol.sendingIsOver();
        long stoppedAtS = verifier.nowS();
        if (!await(
                () -> missing(goal, stoppedAtS).isEmpty()
                        || verifier.violations().count() > 0,
                deadlineNs)) {
            unfinished.add("not checked after " + patience + ": " + missing(goal, stoppedAtS)
                    + "; the last failed read: " + reader.lastFailure());
        }
        return report(unfinished);
    }

    /** How things stand, while the load goes on. */
    public LoadReport report() {
        return report(List.of());
    }

    @Override
    public void close() {
        generators.forEach(Thread::interrupt);
        readers.forEach(Thread::interrupt);
        if (senderClosed.compareAndSet(false, true)) {
            reader.close();
            sender.close();
            traffic.verifyAnswered();
        }
    }

    private List<Window> missing(Until goal, long stoppedAtS) {
        return verifier.progress().stream()
                .filter(window -> window.hasEvents() && (goal == Until.SEALED || !window.checkedAll()))
                .map(WindowProgress::window)
                .filter(window -> goal != Until.SMALLEST_FINAL
                        || window.sizeS() == settings.smallestS()
                        || settings.closesAtS(window) <= stoppedAtS)
                .toList();
    }

    private LoadReport report(List<String> unfinished) {
        List<String> problems = new ArrayList<>(verifier.violations().first());
        problems.addAll(unfinished);
        EventCounts events = verifier.counts();
        if (events.accepted() == 0) {
            problems.add(LoadReport.NOTHING_ACCEPTED);
        }
        Map<String, Map<String, Long>> verified = new LinkedHashMap<>();
        verifier.eventsByOwner().forEach((sizeS, owners) -> verified.put(Durations.format(sizeS), owners));
        List<WindowProgress> unsealed =
                verifier.progress().stream().filter(WindowProgress::hasEvents).toList();
        long checked = unsealed.stream().filter(WindowProgress::checkedAll).count();
        return new LoadReport(
                problems.isEmpty(),
                verifier.violations().count(),
                problems,
                events,
                verified,
                verifier.readsChecked(),
                verifier.windowsSealed(),
                checked,
                unsealed.size() - checked);
    }

    private static boolean await(BooleanSupplier condition, long deadlineNs) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNs >= 0) {
                return false;
            }
            Thread.sleep(POLL_MS);
        }
        return true;
    }

    private Thread thread(String name, Loop loop) {
        Runnable untilInterrupted = () -> {
            try {
                loop.run();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        };
        Thread thread = new Thread(untilInterrupted, "load-" + name);
        thread.setDaemon(true);
        thread.setUncaughtExceptionHandler(
                (failed, e) -> verifier.violations().add(failed.getName() + " failed: " + e));
        return thread;
    }
}
