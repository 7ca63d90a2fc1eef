package dev.switchyard.core.inbox;

import static dev.switchyard.core.RandomEvents.NOW_S;

import dev.switchyard.core.RandomEvents;
import dev.switchyard.core.block.PackedRun;
import dev.switchyard.core.control.cluster.Inboxes;
import dev.switchyard.core.timeline.Floors;
import dev.switchyard.core.timeline.Hold;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** One inbox, whose log, control and homes move only as a test says. It begins open, at {@code NOW_S}. */
final class InboxRig implements InboxHost {
    static final Settings SETTINGS = Settings.of(List.of(60L), 900, 300, 2, 2).withPartitions(4);
    static final Inboxes.Seat SEAT = new Inboxes.Seat("n0", Map.of("n0", 0L), NOW_S - 2, NOW_S - 1, false);

    final ArrayDeque<Bytes> uncommitted = new ArrayDeque<>();
    final List<Receipt> receipts = new ArrayList<>();
    Limits limits = new Limits(Long.MAX_VALUE, Long.MAX_VALUE, 60_000);
    Timeline timeline = Timeline.founding("v1", false).withTick(NOW_S - 1).withTick(NOW_S);
    Floors floors = Floors.all(NOW_S);
    Inboxes.Seat seat;
    InboxState state = new InboxState();
    InboxLeader leader;
    long nowMs;
    long lingerMs;
    int reads;

    private final List<Bytes> log = new ArrayList<>();
    private final ArrayDeque<Runnable> replies = new ArrayDeque<>();
    private final List<Delivery> delivered = new ArrayList<>();
    private Function<Delivery, Verdicts> homes = delivery -> Verdicts.of(Verdicts.Outcome.IN_DOUBT);
    private int ids;

    InboxRig() {
        this(SEAT);
    }

    InboxRig(Inboxes.Seat seat) {
        this.seat = seat;
        leader = state.lead(0, this, 0, nowMs);
        commit();
    }

    /** One whose events are in that log once the logs have split, and before in that log's parent. */
    static String tenantOf(int log) {
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "t" + i)
                .filter(name -> SETTINGS.partitioner().withLogs(4).log(Partitioner.bucket(name), 0) == log)
                .findFirst()
                .orElseThrow();
    }

    static Verdicts all(Verdict verdict, Delivery delivery, Map<Integer, String> details) {
        byte[] codes = new byte[PackedRun.count(delivery.events())];
        Arrays.fill(codes, verdict.code());
        return new Verdicts(Verdicts.Outcome.JUDGED, NOW_S, codes, details);
    }

    static Verdicts accepting(Delivery delivery) {
        return all(Verdict.ACCEPTED, delivery, Map.of());
    }

    static Verdicts down(Delivery unused) {
        return Verdicts.of(Verdicts.Outcome.IN_DOUBT);
    }

    void offer(String tenant, long... timesNanos) {
        draft(tenant, timesNanos);
        poll();
    }

    void draft(String tenant, long... timesNanos) {
        leader.store(
                RandomEvents.encode(Arrays.stream(timesNanos)
                        .mapToObj(time -> new RandomEvents.Sample(tenant, "m", "s", "e" + ids++, time, null, ""))
                        .toList()),
                nowMs,
                receipts::add);
    }

    /** Returns whether an event of the present was stored. */
    boolean store(String tenant) {
        offer(tenant, EventFormat.nanos(timeline.timeS(), 0));
        commit();
        return receipts.get(receipts.size() - 1).stored().get(0);
    }

    void poll() {
        leader.poll(timeline, new Hold(1, floors), Inboxes.NONE.with(seat), nowMs);
    }

    void commit() {
        for (poll(); !uncommitted.isEmpty(); poll()) {
            commit(uncommitted.remove());
        }
    }

    void commit(Bytes entry) {
        log.add(entry);
        state.apply(log.size() - 1L, entry);
    }

    void tick(int times) {
        for (int i = 0; i < times; i++) {
            timeline = timeline.withTick(timeline.timeS() + 1);
            commit();
        }
    }

    /** Returns what it sent in the round, to homes that answer so. */
    List<Delivery> round(Function<Delivery, Verdicts> answering) {
        homes = answering;
        delivered.clear();
        nowMs += 200;
        poll();
        while (!replies.isEmpty()) {
            replies.remove().run();
        }
        return List.copyOf(delivered);
    }

    /** To a replica that has only the snapshot and the log after it. */
    void failOver() {
        InboxState.TrimPoint point = state.takeTrimPoint(floors);
        state.follow();
        uncommitted.clear();
        state = point == null ? new InboxState() : new InboxState(point);
        for (long index = point == null ? 0 : point.index() + 1; index < log.size(); index++) {
            state.apply(index, log.get((int) index));
        }
        leader = state.lead(0, this, 1_000_000L * log.size(), nowMs);
    }

    Floors released() {
        return leader.release().floors();
    }

    @Override
    public void append(Bytes entry, Runnable onDoubt) {
        uncommitted.add(entry);
    }

    @Override
    public Settings settings() {
        return SETTINGS;
    }

    @Override
    public Limits limits() {
        return limits;
    }

    @Override
    public long lingerMs() {
        return lingerMs;
    }

    @Override
    public void deliver(Delivery delivery, Consumer<Verdicts> reply) {
        delivered.add(delivery);
        replies.add(() -> reply.accept(homes.apply(delivery)));
    }

    @Override
    public void read(List<Long> indexes, Consumer<List<Bytes>> entries) {
        reads++;
        replies.add(() -> entries.accept(
                indexes.stream().map(index -> log.get(index.intValue())).toList()));
    }
}
