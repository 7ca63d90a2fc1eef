package dev.switchyard.load.send;

import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.core.partition.*;
import dev.switchyard.core.timeline.*;
import dev.switchyard.load.generate.*;
import dev.switchyard.protocol.*;
import dev.switchyard.protocol.cloudevents.*;
import java.lang.reflect.Proxy;
import java.util.*;

/**
 * Nanoseconds an event to decode, judge and follow, on one thread and without identities' storage. Each figure is the
 * median over twentieths of a second. {@link InTurn} runs it.
 * Arguments: REGULAR, VARYING or BARE; tenants; events a request; events a second; seconds; and any word for rests as text.
 */
public final class Stages {
    static final String[] STAGES = {"decode", "sort", "judge", "cut", "follow", "job", "check"};

    /** Gives up its turn after each twentieth of a second's events. */
    public static String run(String[] args, Runnable turn) {
        Shape.Fields fields = Shape.Fields.valueOf(args[0]);
        int perRequest = Integer.parseInt(args[2]);
        int perS = Integer.parseInt(args[3]);
        int seconds = Integer.parseInt(args[4]);
        Settings settings = Settings.of(List.of(60L), 900, 300, 2, 1);
        Shape shape = new Shape().fields(fields).tenants(Integer.parseInt(args[1]));
        shape.sources(fields == Shape.Fields.BARE ? 16 : 4000).decimals(3).resent(0);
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
        ArrayDeque<Bytes> log = new ArrayDeque<>();
        PartitionLeader leader = state.lead(0, (entry, onDoubt) -> log.add(entry), 0);
        Timeline timeline = Timeline.EMPTY.withEpoch(Map.of("v1", BucketSet.ALL), Map.of(), settings).withTick(1_800_000_000);
        long[][] ns = new long[STAGES.length][seconds * 20];
        LogReader worker = new LogReader(settings, Checkpoint.START);
        long bytes = 0;
        long wire = 0;
        Encoder run = new Encoder();
        var sorter = new dev.switchyard.routing.Sorter();
        PieceTable pieces = args.length > 5 ? null : new PieceTable(1);
        Batch batch = new Batch(perRequest);
        int perPart = perS / 20 / perRequest * perRequest;
        for (int part = 0; part < seconds * 20; part++) {
            turn.run();
            for (int sent = 0; part >= 20 && sent < perPart; sent += perRequest) {
                generator.fill(batch, perRequest, timeline.timeS() * 1000 + part % 20 * 50);
                Bytes body = json.write(batch);
                if (fields == Shape.Fields.BARE) { // As the Java client sends them: without data.
                    body = Bytes.utf8(new String(body.copy()).replace("\"region\":\"eu-west-1\",", ""));
                }
                long t0 = System.nanoTime();
                Bytes events = CloudEvents.decodeJson(body, 100_000, run, pieces).run();
                long t1 = System.nanoTime();
                boolean full = sorter.add(events, perRequest, pieces) >= 200 || sent + perRequest >= perPart;
                Bytes gathered = full ? sorter.take() : Bytes.EMPTY;
                long t2 = System.nanoTime();
                wire += gathered.length();
                ns[0][part] += t1 - t0;
                ns[1][part] += t2 - t1;
                if (full) {
                    leader.submit(gathered, timeline.timeS() * 1000, part * 50L, verdicts -> {});
                    ns[2][part] += System.nanoTime() - t2;
                }
                t2 = System.nanoTime();
                RestCheck check = new RestCheck();
                for (EventReader event = new EventReader(events); args.length > 5 && event.next(); ) {
                    if (check.problem(event) != null) throw new Error();
                }
                ns[6][part] += System.nanoTime() - t2;
            }
            timeline = part % 20 == 19 ? timeline.withTick(timeline.timeS() + 1) : timeline;
            long t0 = System.nanoTime();
            leader.poll(timeline, Cadence.of(0), part * 50L + 50);
            ns[3][part] += System.nanoTime() - t0;
            while (!log.isEmpty()) {
                Bytes entry = log.remove();
                long index = state.index() + 1;
                bytes += entry.length();
                state.apply(index, entry);
                t0 = System.nanoTime();
                follower.apply(index, entry);
                ns[4][part] += System.nanoTime() - t0;
                t0 = System.nanoTime();
                worker.read(index, PartitionEntry.decode(entry), JOB);
                ns[5][part] += System.nanoTime() - t0;
            }
        }
        StringBuilder line = new StringBuilder(args[0] + ":");
        for (int stage = 0; stage < STAGES.length; stage++) {
            long[] late = Arrays.stream(ns[stage]).skip(seconds * 10L).sorted().toArray();
            line.append(" %s %d".formatted(STAGES[stage], late[late.length / 8] / perPart));
        }
        return "%s; bytes sent %.1f, stored %.1f".formatted(line, wire / (seconds - 1.0) / 20 / perPart, bytes / (seconds - 1.0) / 20 / perPart);
    }

    static int buckets;

    static final LogReader.Listener JOB = new LogReader.Listener() {
        public void events(dev.switchyard.core.block.BlockReader event, boolean parked) {
            while (event.next()) {
                var data = event.data();
                buckets += (data.get("region") == null ? 0 : 1) + (data.get("ms") == null ? 0 : 1);
            }
        }
    };
}
