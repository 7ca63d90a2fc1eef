package dev.switchyard.load.send;

import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.core.partition.*;
import dev.switchyard.core.timeline.*;
import dev.switchyard.core.worker.*;
import dev.switchyard.job.Job;
import dev.switchyard.load.DataReadingJob;
import dev.switchyard.load.generate.*;
import dev.switchyard.protocol.*;
import dev.switchyard.protocol.cloudevents.*;
import java.lang.reflect.Proxy;
import java.util.*;

/**
 * Nanoseconds an event for each stage of one log, on one thread, without identities' storage, sockets or Raft. Compile it
 * against a build's jars. To compare builds, run them at once on one core, so that they suffer the same neighbours.
 * Arguments: REGULAR, VARYING or BARE; tenants; events a request; events a second.
 */
public final class StageCost {
    static final java.lang.management.ThreadMXBean CPU = java.lang.management.ManagementFactory.getThreadMXBean();
    static final long NOW_S = 1_800_000_000;
    static final String[] STAGES = {"decode", "check", "judge", "follow", "stock", "data-job"};

    public static void main(String[] args) {
        Shape.Fields fields = Shape.Fields.valueOf(args[0]);
        int perRequest = Integer.parseInt(args[2]);
        int perS = Integer.parseInt(args[3]);
        Settings settings = Settings.of(List.of(60L), 900, 300, 2, 1);
        Shape shape = new Shape().fields(fields).tenants(Integer.parseInt(args[1]));
        shape.sources(fields == Shape.Fields.BARE ? 16 : 4000).decimals(3).resent(0);
        Population population = new Population(shape);
        Generator generator = new Generator(shape, population, settings, 0);
        CloudEventWriter json = new CloudEventWriter(new NameTable.OfLoad(population));
        IdentityStore none = (IdentityStore) Proxy.newProxyInstance(
                StageCost.class.getClassLoader(),
                new Class<?>[] {IdentityStore.class},
                (proxy, method, given) -> method.getReturnType() == boolean.class
                        ? (Object) false
                        : method.getReturnType() == long.class ? (Object) 0L : null);
        IdentityKey key = new IdentityKey(1, 2);
        PartitionState state = new PartitionState(settings, key, none, Checkpoint.START);
        PartitionState follower = new PartitionState(settings, key, none, Checkpoint.START);
        ArrayDeque<Bytes> log = new ArrayDeque<>();
        PartitionLeader leader = state.lead(0, (entry, onDoubt) -> log.add(entry), 0);
        Timeline timeline = Timeline.EMPTY.withEpoch(Map.of("v1", BucketSet.ALL), Map.of(), settings).withTick(NOW_S);
        List<Computation> workers = new ArrayList<>();
        for (Job job : List.of(new StockJob(), new DataReadingJob())) {
            Task task = new Task(Lane.owner("v1"), 0, 0, 0, null);
            workers.add(new Computation(settings, task, Checkpoint.START, job, "b", 1 << 19, commit -> {}));
        }
        long[] ns = new long[STAGES.length];
        long[] best = new long[STAGES.length];
        Arrays.fill(best, Long.MAX_VALUE);
        long bytes = 0;
        Encoder run = new Encoder();
        Encoder gathered = new Encoder();
        Batch batch = new Batch(perRequest);
        long nowMs = 0;
        for (int second = 0; second < 45; second++) {
            for (int part = 0; part < 20; part++) {
                for (int sent = 0; second > 0 && sent < perS / 20; sent += perRequest) {
                    generator.fill(batch, perRequest, timeline.timeS() * 1000 + part * 50);
                    Bytes body = json.write(batch);
                    if (fields == Shape.Fields.BARE) { // As the Java client sends them: without data.
                        body = Bytes.utf8(new String(body.copy()).replace("\"region\":\"eu-west-1\",", ""));
                    }
                    long t0 = CPU.getCurrentThreadCpuTime();
                    Bytes events = CloudEvents.decodeJson(body, 100_000, run).run();
                    long t1 = CPU.getCurrentThreadCpuTime();
                    RestCheck check = new RestCheck();
                    for (EventReader event = new EventReader(events); event.next(); ) {
                        if (check.problem(event) != null) {
                            throw new AssertionError();
                        }
                    }
                    long t2 = CPU.getCurrentThreadCpuTime();
                    ns[0] += t1 - t0;
                    ns[1] += t2 - t1;
                    if (gathered.putRaw(events).size() > 100_000) {
                        t2 = CPU.getCurrentThreadCpuTime();
                        leader.submit(gathered.bytes(), timeline.timeS() * 1000, nowMs, verdicts -> {});
                        ns[2] += CPU.getCurrentThreadCpuTime() - t2;
                        gathered.truncate(0);
                    }
                }
                timeline = part == 19 ? timeline.withTick(timeline.timeS() + 1) : timeline;
                nowMs += 50;
                long t0 = CPU.getCurrentThreadCpuTime();
                leader.poll(timeline, Cadence.of(0), nowMs);
                ns[2] += CPU.getCurrentThreadCpuTime() - t0;
                while (!log.isEmpty()) {
                    Bytes entry = log.remove();
                    long index = state.index() + 1;
                    bytes += entry.length();
                    long[] at = new long[5];
                    at[0] = CPU.getCurrentThreadCpuTime();
                    state.apply(index, entry);
                    at[1] = CPU.getCurrentThreadCpuTime();
                    follower.apply(index, entry);
                    at[2] = CPU.getCurrentThreadCpuTime();
                    workers.get(0).apply(index, entry);
                    at[3] = CPU.getCurrentThreadCpuTime();
                    workers.get(1).apply(index, entry);
                    at[4] = CPU.getCurrentThreadCpuTime();
                    for (int stage = 0; stage < 4; stage++) {
                        ns[2 + stage] += at[stage + 1] - at[stage];
                    }
                }
            }
            if (second % 15 == 14) { // The best of three periods between checkpoints.
                Arrays.setAll(best, stage -> Math.min(best[stage], ns[stage]));
                Arrays.fill(ns, 0);
            }
        }
        StringBuilder line = new StringBuilder(String.join(" ", args) + ":");
        for (int stage = 0; stage < STAGES.length; stage++) {
            line.append(" ").append(STAGES[stage]).append(" ").append(best[stage] / 15 / perS);
        }
        System.out.printf("%s, %.1f bytes%n", line, bytes / 44.0 / perS);
    }
}
