package dev.switchyard.core.partition;

import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Partitioner;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What a replica knows of the logs that judge resends of its identities since a widening. Their outages must not count
 * toward {@code --remember} either, so it forgets only as far as the slowest of them has served.
 */
final class Successors {
    /** By widening, for how many seconds all of them have served since. */
    private final Map<Long, Long> servedByAll = new HashMap<>();

    private int awaited;

    /** The count of served seconds by which the store may forget. */
    long limit(Widenings widenings, IdentityStore store) {
        return remembered(widenings, store)
                .mapToLong(point -> point.served() + servedByAll.getOrDefault(point.sinceS(), 0L))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    void ask(Widenings widenings, IdentityStore store, Partitioner partitioner, int ownLog, Inquiry.Peers peers) {
        if (awaited == 0) {
            remembered(widenings, store)
                    .forEach(point ->
                            new Round(point.sinceS()).ask(logsSince(point.sinceS(), partitioner, ownLog), peers));
        }
    }

    private static Stream<Widenings.Point> remembered(Widenings widenings, IdentityStore store) {
        return widenings.points().stream().filter(point -> store.forgottenBeforeS() <= point.sinceS());
    }

    private static List<Integer> logsSince(long sinceS, Partitioner partitioner, int ownLog) {
        return partitioner.widths().ever().keySet().stream()
                .filter(bucket -> partitioner.widths().sinceS(bucket) >= sinceS)
                .map(partitioner::logsOf)
                .filter(logs -> logs.contains(ownLog))
                .flatMap(List::stream)
                .filter(log -> log != ownLog)
                .distinct()
                .toList();
    }

    /** One question to each of them. It names no identity. */
    private final class Round {
        private final long sinceS;
        private long least = Integer.MAX_VALUE;
        private int left;

        Round(long sinceS) {
            this.sinceS = sinceS;
        }

        void ask(List<Integer> logs, Inquiry.Peers peers) {
            left = logs.size();
            awaited += left;
            endIfAnswered();
            logs.forEach(log -> peers.call(log, new Recall(sinceS, new Fingerprints()).encode(), this::hear));
        }

        private void hear(Bytes reply) {
            boolean silent = reply.isEmpty() || Recall.isNotYet(reply);
            least = Math.min(least, silent ? 0 : Recall.Answer.decode(reply).servedSince());
            awaited--;
            left--;
            endIfAnswered();
        }

        private void endIfAnswered() {
            if (left == 0) {
                servedByAll.merge(sinceS, least, Math::max);
            }
        }
    }
}
