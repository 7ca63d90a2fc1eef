package dev.switchyard.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.transport.Rpc;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Node {@code n} is the only replica of log {@code n}, and its address is that number. */
@Timeout(60)
class LeaderDirectoryTest implements Rpc {
    private static final int LOGS = 100;

    private record Poll(String node, CompletableFuture<Bytes> reply) {}

    private final BlockingQueue<Poll> polls = new LinkedBlockingQueue<>();
    private final AtomicLong nowMs = new AtomicLong();

    @Test
    void watchesEndOnGroupsThatNobodyAsksAboutAndBeginAgainWhenSomeoneDoes() throws InterruptedException {
        try (LeaderDirectory directory = new LeaderDirectory(this, List.of(), nowMs::get)) {
            List<Claim> all =
                    IntStream.range(0, LOGS).mapToObj(log -> claim("" + log)).toList();
            directory.learn(new Layout(new Partitioner(LOGS, LOGS, 1), true, all));
            all.forEach(claim -> directory.leader(claim.group()));
            for (Set<String> watched = new HashSet<>(); watched.size() < LOGS; ) {
                watched.add(answerPoll());
            }
            // Polls take turns, so this many in a row from one node mean that no other is watched.
            for (int inARow = 0; inARow < 2 * LOGS; inARow = answerPoll().equals("7") ? inARow + 1 : 0) {
                nowMs.addAndGet(10);
                directory.leader(GroupId.partition(7));
                Thread.sleep(1);
            }
            assertThat(nowMs).hasValueGreaterThan(LeaderDirectory.WATCH_UNASKED_MS);
            while (!"8".equals(directory.leader(GroupId.partition(8)))) {
                assertThat(answerPoll()).isIn("7", "8");
            }
        }
    }

    private String answerPoll() throws InterruptedException {
        Poll poll = polls.take();
        poll.reply.complete(Claim.encode(List.of(claim(poll.node))));
        return poll.node;
    }

    private static Claim claim(String node) {
        return new Claim(GroupId.partition(Integer.parseInt(node)), 1, node, List.of(node));
    }

    @Override
    public CompletableFuture<Bytes> call(String address, int method, Duration timeout, Bytes... body) {
        Poll poll = new Poll(address, new CompletableFuture<>());
        if (method == IngestProtocol.WATCH) {
            polls.add(poll);
        }
        return poll.reply;
    }

    @Override
    public void close() {}
}
