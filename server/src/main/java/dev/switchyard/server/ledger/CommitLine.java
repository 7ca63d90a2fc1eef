package dev.switchyard.server.ledger;

import dev.switchyard.core.ledger.Cursors;
import dev.switchyard.core.ledger.LedgerLeader;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.server.ledger.CommitSender.Subscriber;
import dev.switchyard.server.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/**
 * Carries a node's commits to one group of the ledger, in order and one request at a time. A request is repeated until it
 * is answered: the ledger ignores what it already has. It lives on the {@link CommitSender}'s loop.
 */
final class CommitLine {
    static final long ASK_EVERY_MS = 1_500;

    private static final long RETRY_MS = 100;
    /** A tick reaches a node's partitions at once, so this gathers most of their commits into one request. */
    private static final long GATHER_MS = 15;

    private final GroupId group;
    private final RemoteLedger ledger;
    private final Loop loop;
    private final AtomicLong queuedBytes;
    private final Map<Integer, Subscriber> subscribers = new HashMap<>();
    private final ArrayDeque<Commit> queue = new ArrayDeque<>();
    private boolean sending;
    private boolean asked;
    private long answeredMs;

    /** It lowers the count of queued bytes by each chunk that has been answered. */
    CommitLine(GroupId group, RemoteLedger ledger, Loop loop, AtomicLong queuedBytes) {
        this.group = group;
        this.ledger = ledger;
        this.loop = loop;
        this.queuedBytes = queuedBytes;
    }

    void subscribe(int partition, Subscriber subscriber) {
        subscribers.put(partition, subscriber);
        refresh();
    }

    void unsubscribe(int partition, Subscriber subscriber) {
        subscribers.remove(partition, subscriber);
    }

    void refreshIfOld() {
        if (Loop.nowMs() - answeredMs >= ASK_EVERY_MS) {
            refresh();
        }
    }

    void refresh() {
        if (!subscribers.isEmpty()) {
            asked = true;
            startSoon();
        }
    }

    void offer(Commit chunk) {
        queue.add(chunk);
        startSoon();
    }

    private void startSoon() {
        if (!sending) {
            sending = true;
            loop.after(GATHER_MS, this::sendNext);
        }
    }

    private void sendNext() {
        List<Commit> commits = new ArrayList<>();
        int bytes = 0;
        while (!queue.isEmpty() && (bytes == 0 || bytes + queue.element().bytes() <= LedgerLeader.MAX_COMMIT_BYTES)) {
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
        Map<Integer, Subscriber> listening = Map.copyOf(subscribers);
        ledger.commit(group, listening.keySet(), commits).whenComplete((answer, error) -> {
            if (error != null) {
                loop.after(RETRY_MS, () -> send(commits, bytes));
                return;
            }
            loop.execute(() -> {
                answeredMs = Loop.nowMs();
                queuedBytes.addAndGet(-bytes);
                Map<Integer, List<Commit>> offered = commits.stream().collect(Collectors.groupingBy(Commit::partition));
                for (Cursors cursors : answer) {
                    Objects.requireNonNull(listening.get(cursors.partition()))
                            .answered(cursors, offered.getOrDefault(cursors.partition(), List.of()));
                }
                sendNext();
            });
        });
    }
}
