package dev.switchyard.core.feed;

import dev.switchyard.core.ledger.Cursors;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.timeline.Lane;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Carries a node's commits to one group of the ledger, in order and one request at a time. A request is repeated until it
 * is answered: the ledger ignores what it already has. One thread uses it.
 */
public final class CommitLine {
    /** How often to call {@link #refreshIfOld}. */
    public static final long LOOK_EVERY_MS = 500;

    private static final long ASK_EVERY_MS = 1_500;
    private static final long RETRY_MS = 100;
    /** A tick reaches a node's partitions at once. Their commits wait for each other, up to this long, to share a request. */
    private static final long GATHER_MS = 15;

    /** A partition that this node leads. */
    @FunctionalInterface
    public interface Subscriber {
        /** The cursors as they stood after those chunks were offered. */
        void answered(Cursors cursors, List<Commit> offered);
    }

    /** Whatever it calls back runs later, on the line's thread. */
    public interface Host {
        long nowMs();

        void after(long delayMs, Runnable task);

        int maxRequestBytes();

        /** Chunks of so many bytes have been answered, and are no longer held. */
        void delivered(int bytes);

        /** Offers the commits, and then asks for the partitions' cursors. */
        void send(Set<Integer> partitions, List<Commit> commits, Consumer<List<Cursors>> answered, Runnable failed);
    }

    private record Run(int partition, Lane lane) {}

    private final Host host;
    private final Map<Integer, Subscriber> subscribers = new TreeMap<>();
    private final ArrayDeque<Commit> queue = new ArrayDeque<>();
    /** The tick that each run has committed through, of those that keep up. */
    private final Map<Run, Long> committedS = new HashMap<>();

    private boolean gathering;
    private boolean sending;
    private boolean asked;
    private long answeredMs;

    public CommitLine(Host host) {
        this.host = host;
    }

    public void subscribe(int partition, Subscriber subscriber) {
        subscribers.put(partition, subscriber);
        refresh();
    }

    public void unsubscribe(int partition, Subscriber subscriber) {
        subscribers.remove(partition, subscriber);
    }

    public void refreshIfOld() {
        if (host.nowMs() - answeredMs >= ASK_EVERY_MS) {
            refresh();
        }
    }

    public void refresh() {
        if (!subscribers.isEmpty()) {
            asked = true;
            startSoon();
        }
    }

    public void offer(Commit chunk) {
        queue.add(chunk);
        startSoon();
        // A chunk that is not its commit's last is large enough by itself.
        if (!chunk.last() || isLastOfItsTick(chunk)) {
            host.after(0, this::endGathering);
        }
    }

    private boolean isLastOfItsTick(Commit chunk) {
        committedS.put(new Run(chunk.partition(), chunk.lane()), chunk.toS());
        committedS.values().removeIf(tickS -> tickS < chunk.fromS());
        return committedS.values().stream().allMatch(tickS -> tickS >= chunk.toS());
    }

    private void startSoon() {
        if (!sending) {
            sending = true;
            gathering = true;
            host.after(GATHER_MS, this::endGathering);
        }
    }

    private void endGathering() {
        if (gathering) {
            gathering = false;
            sendNext();
        }
    }

    private void sendNext() {
        List<Commit> commits = new ArrayList<>();
        int maxBytes = host.maxRequestBytes();
        int bytes = 0;
        while (!queue.isEmpty() && (bytes == 0 || bytes + queue.element().bytes() <= maxBytes)) {
            bytes += queue.element().bytes();
            commits.add(queue.remove());
        }
        sending = !commits.isEmpty() || (asked && !subscribers.isEmpty());
        asked = false;
        if (sending) {
            send(commits, bytes);
        }
    }

    private void send(List<Commit> commits, int bytes) {
        Map<Integer, Subscriber> listening = new TreeMap<>(subscribers);
        host.send(
                listening.keySet(),
                commits,
                answer -> {
                    answeredMs = host.nowMs();
                    host.delivered(bytes);
                    tell(listening, answer, commits);
                    sendNext();
                },
                () -> host.after(RETRY_MS, () -> send(commits, bytes)));
    }

    private static void tell(Map<Integer, Subscriber> listening, List<Cursors> answer, List<Commit> commits) {
        Map<Integer, List<Commit>> offered = commits.stream().collect(Collectors.groupingBy(Commit::partition));
        for (Cursors cursors : answer) {
            Objects.requireNonNull(listening.get(cursors.partition()))
                    .answered(cursors, offered.getOrDefault(cursors.partition(), List.of()));
        }
    }
}
