package dev.switchyard.chaos.clients;

import dev.switchyard.chaos.history.Entry;
import dev.switchyard.chaos.history.History;
import dev.switchyard.client.SwitchyardClient;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.client.api.Endpoints;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Senders, readers on every node and an operator, all at work on one cluster and writing to one record. */
public final class Clients implements AutoCloseable {
    static final int GAUGE_TENANTS = 12;

    private static final int TENANTS = 48;
    private static final long PROBE_PERIOD_MS = 80;
    private static final long FEED_PERIOD_MS = 300;
    private static final long METRICS_PERIOD_MS = 1000;
    private static final int WINDOWS_A_CALL = 500;

    /** What the operator does. */
    public enum Commands {
        NONE,
        RAMPS,
        /** Also makes jobs throw, hang and run out of memory, patches them, and restates. */
        ALL
    }

    private interface Step {
        void run() throws InterruptedException;
    }

    private final History history;
    private final Entry.Start run;
    private final boolean remembersLong;
    private final SwitchyardClient client;
    private final List<Sender> senders = new ArrayList<>();
    private final List<Reader> readers = new ArrayList<>();
    private final Operator operator;
    private final Backfiller backfiller;
    private final Restater restater;
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<Future<?>> tasks = new ArrayList<>();
    private final AtomicLong oldestPendingS = new AtomicLong();

    /** Two sinks follow the feed, each through any node, so that their pages can be compared. */
    private final List<AtomicLong> feedPositions = List.of(new AtomicLong(), new AtomicLong());

    private volatile boolean operatorRests;
    private volatile boolean finishing;
    private volatile boolean closed;

    public Clients(Endpoints endpoints, History history, long seed, int eventsPerS, Commands commands) {
        this(endpoints, history, seed, eventsPerS, commands, false);
    }

    /** @param storedAcks whether the senders ask for them */
    public Clients(
            Endpoints endpoints, History history, long seed, int eventsPerS, Commands commands, boolean storedAcks) {
        this.history = history;
        SplittableRandom random = new SplittableRandom(seed);
        Status status = new ClusterApi(endpoints).get("/v1/status", Status.class);
        run = begin(status, seed);
        remembersLong = status.retention().rememberS() > 20 * status.settings().latenessS();
        client = SwitchyardClient.builder()
                .urls(endpoints.urls().stream().map(URI::toString).toList())
                .token(endpoints.token())
                .ca(endpoints.caFile())
                .storedAcks(storedAcks)
                .connect();
        List<ClusterApi> nodes = IntStream.range(0, endpoints.urls().size())
                .mapToObj(node -> new ClusterApi(endpoints.only(node)))
                .toList();
        int batch = (int) Math.max(1, eventsPerS * Sender.PERIOD_MS / 2000);
        startSender(new ClientWay(client, history), random.split(), batch);
        startSender(new HttpWay(endpoints, "/v1/events", history).storedAcks(storedAcks), random.split(), batch);
        oldestPendingS.set(run.settings().nextBoundaryS(history.nowS()));
        for (int node = 0; node < nodes.size(); node++) {
            startReader(endpoints.urls().get(node), nodes.get(node), random.split());
        }
        feedPositions.forEach(
                position -> repeat(FEED_PERIOD_MS, () -> anyOf(readers).feed(position)));
        operator = new Operator(nodes, history, random.split(), commands == Commands.ALL);
        backfiller = new Backfiller(
                new HttpWay(endpoints, "/v1/events?backfill=true", history), run, history, random.split());
        startBackfilling();
        restater = new Restater(nodes, operator, status, history, new SplittableRandom(~seed));
        repeat(
                Restater.PERIOD_MS,
                () -> restater.act(commands == Commands.ALL && !finishing && operator.definedMeters()));
        startGauges(new ClientWay(client, history), random.split(), batch);
        startGauges(new HttpWay(endpoints, "/v1/events", history).storedAcks(storedAcks), random.split(), batch);
        repeat(Math.min(run.settings().smallestS(), 10) * 500, () -> operate(commands));
    }

    private Entry.Start begin(Status status, long seed) {
        String prefix = "chaos-" + Long.toString(history.nowUs() / 1000, 36) + "-";
        List<String> tenants =
                IntStream.range(0, TENANTS).mapToObj(i -> prefix + i).toList();
        Entry.Start start = new Entry.Start(Entry.FORMAT, history.nowUs(), seed, status.settings(), tenants);
        history.add(start);
        status.versions().forEach(version -> history.add(new Entry.Scale(version.name(), Operator.scaleOf(version))));
        return start;
    }

    private void startSender(Sender.Way way, SplittableRandom random, int batch) {
        Sender sender = new Sender(way, events(random, run.tenants()), history);
        senders.add(sender);
        repeat(Sender.PERIOD_MS, () -> sender.sendBatch(finishing ? 0 : batch));
    }

    /** A tenth as many events, for few tenants, so that each row merges many. */
    private void startGauges(Sender.Way way, SplittableRandom random, int batch) {
        Sender sender = new Sender(
                way, events(random, run.tenants().subList(0, GAUGE_TENANTS)).onlyGauges(), history);
        senders.add(sender);
        repeat(Sender.PERIOD_MS, () -> sender.sendBatch(finishing || !operator.definedMeters() ? 0 : 1 + batch / 10));
    }

    private Events events(SplittableRandom random, List<String> tenants) {
        return new Events(random, run.settings(), tenants, "s" + senders.size(), remembersLong);
    }

    private void startBackfilling() {
        long firstPendingS = oldestPendingS.get();
        repeat(Backfiller.PERIOD_MS, () -> {
            long finalS = oldestPendingS.get();
            backfiller.sendBatch(!finishing && finalS > firstPendingS, operator.definedMeters(), finalS);
        });
        AtomicLong position = new AtomicLong();
        repeat(FEED_PERIOD_MS, () -> anyOf(readers).adjustments(position));
    }

    private void startReader(URI url, ClusterApi node, SplittableRandom random) {
        Reader reader = new Reader(readers.size() + 1, url, node, run, history);
        readers.add(reader);
        repeat(PROBE_PERIOD_MS, () -> reader.probe(random));
        repeat(PROBE_PERIOD_MS, () -> awaitFinal(reader));
        repeat(METRICS_PERIOD_MS, reader::taskFailures);
    }

    /** Every node is asked, so that a window's lateness is the cluster's and not that of one frozen node. */
    private void awaitFinal(Reader reader) {
        while (!closed) {
            Window window = new Window(run.settings().smallestS(), oldestPendingS.get());
            if (!reader.window(window, run.tenants().get(0), Duration.ofSeconds(2))) {
                return;
            }
            oldestPendingS.compareAndSet(window.startS(), window.endS());
        }
    }

    private void operate(Commands commands) {
        if (finishing || operatorRests) {
            operator.finish();
        } else if (commands != Commands.NONE) {
            operator.act();
        }
    }

    private void repeat(long pauseMs, Step step) {
        tasks.add(threads.submit(() -> {
            while (!closed) {
                step.run();
                Thread.sleep(pauseMs);
            }
            return null;
        }));
    }

    /** The next moment worth a fault: when a ramp step takes effect, or else a window boundary. */
    public long nextEdgeS() {
        return Math.max(operator.nextEpochS(), run.settings().nextBoundaryS(history.nowS()));
    }

    /** Makes the job of the version with the most buckets misbehave for a while, and then patches it. */
    public void runHostileJob(Duration duration) throws InterruptedException {
        operator.sabotage();
        Thread.sleep(duration.toMillis());
        operator.finish();
    }

    /** Has the operator mend every job and then do nothing. Returns whether windows turned final again in that time. */
    public boolean restOperator(Duration patience) throws InterruptedException {
        operatorRests = true;
        operator.finish();
        // A job that was broken a moment ago may not have met its poison yet, and a slow one may have yet to turn slow.
        long untilS = history.nowS() + run.settings().smallestS();
        return insist(
                Math.max(untilS, operator.slowUntilS()) + patience.toSeconds(),
                reader -> oldestPendingS.get() > Math.max(untilS, operator.slowUntilS())
                        && history.nowS() - oldestPendingS.get()
                                <= run.settings().smallestS() + run.settings().graceS());
    }

    public void wakeOperator() {
        operatorRests = false;
    }

    /**
     * Stops making events, and reads every window once it has sealed. Call it when the faults are over.
     *
     * @param slack how much longer than it should the cluster may take; what is missing then fails the check
     */
    public void finish(Duration slack) throws InterruptedException {
        finishing = true;
        Settings settings = run.settings();
        long fromS = run.atUs() / 1_000_000 - settings.latenessS();
        long toS = history.nowS() + settings.maxFutureS() + 3;
        long sealsAtS = settings.sealsAtS(Window.containing(settings.largestS(), toS));
        long deadlineS = sealsAtS + slack.toSeconds();
        insist(deadlineS, reader -> senders.stream().allMatch(Sender::isSettled) && history.nowS() > sealsAtS);
        insist(deadlineS, reader -> restater.isSettled());
        insist(deadlineS, reader -> backfiller.isSettled() && reader.hasNoBacklog());
        for (long sizeS : settings.windowsS()) {
            sweep(Window.containing(sizeS, fromS), toS, deadlineS);
            for (Window span : restater.restated) {
                sweep(new Window(sizeS, span.startS()), span.endS() - 1, deadlineS);
            }
        }
        insist(deadlineS, reader -> reader.feed(feedPositions.get(0)));
        AtomicLong adjustment = new AtomicLong();
        insist(deadlineS, reader -> reader.adjustments(adjustment));
        insist(deadlineS, Reader::status);
        insist(deadlineS, Reader::refusals);
        readThroughEveryNode(Window.containing(settings.smallestS(), toS), deadlineS);
        closed = true;
        for (Future<?> task : tasks) {
            try {
                task.get();
            } catch (ExecutionException e) {
                throw new IllegalStateException("a recording client failed", e);
            }
        }
        history.add(new Entry.End(fromS, toS));
    }

    private void sweep(Window first, long toS, long deadlineS) throws InterruptedException {
        long sizeS = first.sizeS();
        for (long startS = first.startS(); startS <= toS; startS += sizeS * WINDOWS_A_CALL) {
            Window from = new Window(sizeS, startS);
            int count = (int) Math.min(WINDOWS_A_CALL, (toS - startS) / sizeS + 1);
            for (String tenant : run.tenants()) {
                insist(deadlineS, reader -> reader.usage(tenant, from, count));
            }
        }
        for (long startS = first.startS(); startS <= toS; startS += sizeS) {
            Window window = new Window(sizeS, startS);
            insist(deadlineS, reader -> reader.owners(window));
        }
    }

    /** Only a node that the cluster lists as down is excused. */
    private void readThroughEveryNode(Window sealed, long deadlineS) throws InterruptedException {
        for (Reader reader : readers) {
            if (!insist(deadlineS, witness -> reader.readsInEveryWay(sealed) || witness.seesDown(reader))) {
                reader.recordSilence();
            }
        }
    }

    /** Returns whether it was done in time. */
    private boolean insist(long deadlineS, Predicate<Reader> done) throws InterruptedException {
        while (!done.test(anyAnswering())) {
            if (history.nowS() >= deadlineS) {
                return false;
            }
            Thread.sleep(200);
        }
        return true;
    }

    /** The last reads share one deadline, which the timeouts of a destroyed machine would use up. */
    private Reader anyAnswering() {
        List<Reader> answering = readers.stream().filter(Reader::isAnswering).toList();
        return anyOf(answering.isEmpty() ? readers : answering);
    }

    private static Reader anyOf(List<Reader> readers) {
        return readers.get(ThreadLocalRandom.current().nextInt(readers.size()));
    }

    @Override
    public void close() {
        closed = true;
        threads.shutdownNow();
        client.close(Duration.ZERO);
    }
}
