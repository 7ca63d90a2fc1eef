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

/**
 * CPU nanoseconds an event in each stage of a stored event's path, on one thread, without sockets or identities' storage. Each figure
 * is the lower quartile over the second half's rounds. One leader stands in for all homes.
 * Arguments: REGULAR or VARYING; homes; events a request and an entry of the inbox; rounds of eight entries; 1 to sort
 * each entry before it is stored, or 0 to gather a round.
 */
public final class StoredStages {
    static final String[] STAGES = {"scan", "open", "keep", "take", "sort", "read+hash", "judge", "cut"};

    public static void main(String[] args) {
        int[] n = Arrays.stream(args).skip(1).mapToInt(Integer::parseInt).toArray();
        int perRequest = n[1], perEntry = n[2], rounds = n[3], perRound = 8 * perEntry;
        boolean sortsFirst = n[4] == 1;
        Settings settings = Settings.of(List.of(60L), 15, 300, 2, 1);
        Shape shape = new Shape().fields(Shape.Fields.valueOf(args[0])).tenants(40_000).meters(4);
        shape.sources(4000).decimals(3).resent(0).late(0.02);
        Population population = new Population(shape);
        Generator generator = new Generator(shape, population, settings, 0);
        CloudEventWriter json = new CloudEventWriter(new NameTable.OfLoad(population));
        IdentityStore none = (IdentityStore) Proxy.newProxyInstance(
                StoredStages.class.getClassLoader(),
                new Class<?>[] {IdentityStore.class},
                (proxy, method, given) -> method.getReturnType() == boolean.class
                        ? (Object) false
                        : method.getReturnType() == long.class ? (Object) 0L : null);
        IdentityKey key = new IdentityKey(1, 2);
        PartitionState state = new PartitionState(settings, key, none, Checkpoint.START);
        ArrayDeque<Bytes> log = new ArrayDeque<>();
        PartitionLeader leader = state.lead(0, (entry, onDoubt) -> log.add(entry), 0);
        Timeline timeline = Timeline.founding("v1", false, ClusterVersion.NEWEST).withTick(1_800_000_000);
        PieceTable pieces = new PieceTable(1);
        Batch batch = new Batch(perRequest);
        Encoder rows = new Encoder();
        RunPacker packer = new RunPacker();
        RunSorter sorter = new RunSorter(EventFormat.MAX_RUN_BYTES - 16);
        PreparedRun prepared = new PreparedRun(key);
        Partitioner homes = new Partitioner(1024, n[0], 1);
        BitSet all = new BitSet();
        all.set(0, perRequest);
        byte[] body = new byte[4 << 20];
        long[][] ns = new long[STAGES.length][rounds];
        long inbox = 0, delivered = 0, events = 0, nowMs = 0;
        for (int round = 0; round < rounds; round++) {
            List<Bytes> entries = new ArrayList<>();
            Map<Integer, List<Bytes>> byHome = new TreeMap<>();
            for (int i = perRequest; i <= perRound; i += perRequest) {
                generator.fill(batch, perRequest, 1_800_000_000_000L + (events + i) * 200 / perRound);
                Bytes text = json.write(batch);
                System.arraycopy(text.array(), text.offset(), body, 0, text.length());
                lap();
                CloudEvents.decodeJson(new Bytes(body, 0, text.length()), 100_000, rows, pieces);
                ns[0][round] += lap();
                packer.open(rows.bytes(), pieces);
                ns[1][round] += lap();
                packer.keep(all);
                ns[2][round] += lap();
                if (i % perEntry == 0) {
                    if (sortsFirst) packer.sorted(sorter, homes).forEach((home, runs) -> {
                        entries.addAll(runs);
                        byHome.computeIfAbsent(home, first -> new ArrayList<>()).addAll(runs);
                    });
                    else entries.add(packer.take());
                    packer.clear();
                    ns[3][round] += lap();
                }
            }
            inbox += entries.stream().mapToInt(Bytes::length).sum();
            Map<Integer, List<Bytes>> sorted = sortsFirst ? byHome : sorter.sort(entries, homes);
            sorted.replaceAll((home, runs) -> PackedRun.join(runs, EventFormat.MAX_RUN_BYTES - 16));
            ns[4][round] += lap();
            for (Bytes run : sorted.values().stream().flatMap(List::stream).toList()) {
                delivered += run.length();
                lap();
                prepared.read(run);
                ns[5][round] += lap();
                leader.submit(run, prepared, Intake.LIVE, timeline.timeS() * 1000, nowMs, verdicts -> {});
                ns[6][round] += lap();
            }
            events += perRound;
            timeline = round % 5 == 4 ? timeline.withTick(timeline.timeS() + 1) : timeline;
            leader.poll(timeline, Cadence.of(0), nowMs += 200);
            ns[7][round] += lap();
            while (!log.isEmpty()) state.apply(state.index() + 1, log.remove());
        }
        long sum = 0;
        for (int stage = 0; stage < STAGES.length; stage++) {
            long[] late = Arrays.stream(ns[stage]).skip(rounds / 2).sorted().toArray();
            sum += late[late.length / 4];
            System.out.printf("%s %d, ", STAGES[stage], late[late.length / 4] / perRound);
        }
        System.out.printf("all %d; bytes in the inbox %.1f, delivered %.1f%n", sum / perRound, 1.0 * inbox / events, 1.0 * delivered / events);
    }

    static long last;

    static long lap() {
        long before = last;
        last = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        return last - before;
    }
}
