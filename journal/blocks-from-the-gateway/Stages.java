package dev.switchyard.load.send;

import dev.switchyard.core.block.*;
import dev.switchyard.core.partition.*;
import dev.switchyard.core.timeline.*;
import dev.switchyard.load.generate.*;
import dev.switchyard.protocol.*;
import dev.switchyard.protocol.cloudevents.*;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.util.*;
import java.util.function.*;

/**
 * CPU nanoseconds an event in each stage of one log, on one thread, without sockets or identities' storage. It runs on release 0.6
 * too, with event-columns/InTurn.java and packing-at-the-gateway/Sorter.java. Each figure is the lower quartile over the second
 * half's turns. Arguments: REGULAR or VARYING; the log's tenants; events a request, a run, an entry and a second; turns.
 * A build whose class path has a file named as-rows packs nothing.
 */
public final class Stages {
    static final String[] STAGES = {"decode", "sort", "pack", "open", "judge", "cut", "follow", "job"};
    static final int TURN = 6000;

    public static String run(String[] args, Runnable turn) throws Exception {
        int[] n = Arrays.stream(args).skip(1).mapToInt(Integer::parseInt).toArray();
        int perRequest = n[1], perRun = n[2], perEntry = n[3], perS = n[4], turns = n[5];
        Settings settings = Settings.of(List.of(60L), 15, 300, 2, 1);
        Shape shape = new Shape().fields(Shape.Fields.valueOf(args[0])).tenants(n[0]).meters(4);
        shape.sources(4000).decimals(3).resent(0).late(0.02);
        Population population = new Population(shape);
        Generator generator = new Generator(shape, population, settings, 0);
        CloudEventWriter json = new CloudEventWriter(new NameTable.OfLoad(population));
        IdentityStore none = (IdentityStore) Proxy.newProxyInstance(
                Stages.class.getClassLoader(),
                new Class<?>[] {IdentityStore.class},
                (proxy, method, given) -> method.getReturnType() == boolean.class
                        ? (Object) false
                        : method.getReturnType() == long.class ? (Object) 0L : null);
        IdentityKey key = new IdentityKey(1, 2);
        PartitionState state = new PartitionState(settings, key, none, Checkpoint.START);
        PartitionState follower = new PartitionState(settings, key, none, Checkpoint.START);
        LogReader worker = new LogReader(settings, Checkpoint.START);
        ArrayDeque<Bytes> log = new ArrayDeque<>();
        PartitionLeader leader = state.lead(0, (entry, onDoubt) -> log.add(entry), 0);
        Timeline timeline = Timeline.founding("v1", false, ClusterVersion.NEWEST).withTick(1_800_000_000);
        UnaryOperator<Bytes> packer = Stages.class.getResource("/as-rows") != null ? run -> run : packer();
        var sorter = new dev.switchyard.routing.Sorter();
        PieceTable pieces = new PieceTable(1);
        Batch batch = new Batch(perRequest);
        List<Encoder> rows = new ArrayList<>();
        List<PreparedRun> prepared = new ArrayList<>();
        long[][] ns = new long[STAGES.length][turns];
        long wire = 0, stored = 0, events = 0, nowMs = 0;
        int requests = TURN / perRequest, runs = TURN / perRun, inEntry = 0;
        for (int t = -3; t < turns; t++) {
            turn.run();
            int part = Math.max(0, t);
            List<Bytes> bodies = new ArrayList<>(), sent = new ArrayList<>();
            for (int i = 0; t >= 0 && i < requests; i++) {
                generator.fill(batch, perRequest, 1_800_000_000_000L + (events + i * perRequest) * 1000 / perS);
                Bytes body = json.write(batch);
                bodies.add(new Bytes(Arrays.copyOf(body.copy(), body.length() + 256), 0, body.length()));
            }
            while (rows.size() < requests) rows.add(new Encoder());
            while (prepared.size() < runs) prepared.add(new PreparedRun(key));
            lap();
            for (int i = 0; i < bodies.size(); i++) CloudEvents.decodeJson(bodies.get(i), 100_000, rows.get(i), pieces);
            ns[0][part] += lap();
            for (int i = 0; i < bodies.size(); i++) {
                if (sorter.add(rows.get(i).bytes(), perRequest, pieces) >= perRun) sent.add(Bytes.of(sorter.take().copy()));
            }
            ns[1][part] += lap();
            sent.replaceAll(packer);
            ns[2][part] += lap();
            for (int i = 0; i < sent.size(); i++) {
                wire += t >= turns / 2 ? sent.get(i).length() : 0;
                if (perRun >= 500) prepared.get(i).read(sent.get(i));
            }
            ns[3][part] += lap();
            for (int i = 0; i < Math.max(1, sent.size()); i++) {
                if (t >= 0) {
                    leader.submit(sent.get(i), perRun >= 500 ? prepared.get(i) : null, Intake.LIVE, timeline.timeS() * 1000, nowMs, v -> {});
                    events += perRun;
                    if ((inEntry += perRun) < perEntry) continue;
                }
                inEntry = 0;
                ns[4][part] += lap();
                if (1_800_000_000 + events / perS > timeline.timeS()) timeline = timeline.withTick(timeline.timeS() + 1);
                leader.poll(timeline, Cadence.of(0), nowMs += 10);
                ns[5][part] += lap();
                while (!log.isEmpty()) {
                    Bytes entry = log.remove();
                    long index = state.index() + 1;
                    stored += t >= turns / 2 ? entry.length() : 0;
                    state.apply(index, entry);
                    lap();
                    follower.apply(index, entry);
                    ns[6][part] += lap();
                    worker.read(index, PartitionEntry.decode(entry), JOB);
                    ns[7][part] += lap();
                }
            }
            ns[4][part] += lap();
        }
        StringBuilder line = new StringBuilder(args[0] + ":");
        for (int stage = 0; stage < STAGES.length; stage++) {
            long[] late = Arrays.stream(ns[stage]).skip(turns / 2).sorted().toArray();
            line.append(" %s %d".formatted(STAGES[stage], late[late.length / 4] / TURN));
        }
        double half = (turns - turns / 2) * (double) TURN;
        return "%s; bytes sent %.1f, stored %.1f".formatted(line, wire / half, stored / half);
    }

    static long last;
    static final java.lang.management.ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    static long lap() {
        long before = last;
        last = THREADS.getCurrentThreadCpuTime();
        return last - before;
    }

    static UnaryOperator<Bytes> packer() throws Exception {
        try {
            Object packer = Class.forName("dev.switchyard.core.block.RunPacker").getConstructor().newInstance();
            var pack = packer.getClass().getMethod("pack", Bytes.class);
            return run -> {
                try {
                    return (Bytes) pack.invoke(packer, run);
                } catch (ReflectiveOperationException e) {
                    throw new IllegalStateException(e);
                }
            };
        } catch (ClassNotFoundException older) {
            return run -> run;
        }
    }

    static int found;

    static final LogReader.Listener JOB = new LogReader.Listener() {
        public void events(BlockReader event, boolean parked) {
            while (event.next()) {
                var data = event.data();
                found += (data.get("region") == null ? 0 : 1) + (data.get("ms") == null ? 0 : 1);
            }
        }
    };
}
