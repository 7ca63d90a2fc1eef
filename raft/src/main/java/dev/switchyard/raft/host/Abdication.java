package dev.switchyard.raft.host;

import dev.switchyard.raft.message.ReplicaId;
import dev.switchyard.raft.message.Report;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.apache.ratis.server.RaftConfiguration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends the lead of a replica that is cut off, or whose own disk or link holds its group up. The ticker calls it. */
final class Abdication {
    private static final Logger LOG = LoggerFactory.getLogger(Abdication.class);
    private static final int SLOW_DISK_TICKS = 3;
    private static final int SLOW_DISK_STRIKES = 7;

    private final Engine engine;
    private final HostContext host;
    private final Deque<Long> recentlyHeld = new ArrayDeque<>();
    private final AtomicBoolean underWay = new AtomicBoolean();
    private int slowDiskStrikes;

    Abdication(Engine engine) {
        this.engine = engine;
        host = engine.replica().host();
    }

    void tick(boolean leader) {
        if (!leader) {
            recentlyHeld.clear();
            slowDiskStrikes = 0;
        } else if (isCutOff()) {
            once(() -> handOver(null));
        } else if (isDiskSlow()) {
            once(() -> handOverToPrepared("disk", 1));
        } else if (host.link().isSlow() && engine.appenders().stream().allMatch(Appender::wasOnceQuick)) {
            // A leader that was elected on slow links stays, since then they may all be slow.
            once(() -> handOverToPrepared("link", 2));
        }
    }

    /** Ratis checks this only while the leader is idle, so one that keeps appending would never step down. */
    private boolean isCutOff() {
        RaftConfiguration configuration = engine.division().getRaftConf();
        long silent = engine.appenders().stream()
                .filter(appender -> appender.isGivenUp() && configuration.getPeer(appender.getFollowerId()) != null)
                .count();
        return silent > 0 && silent * 2 >= configuration.getAllPeers().size();
    }

    /** Each tick at which all followers are well ahead of this disk is a strike, and each other tick takes one back. */
    private boolean isDiskSlow() {
        OptionalLong slowest = engine.appenders().stream()
                .mapToLong(appender -> appender.getFollower().getMatchIndex())
                .min();
        slowest.ifPresent(recentlyHeld::addLast);
        boolean behind =
                recentlyHeld.size() > SLOW_DISK_TICKS && engine.log().getFlushIndex() < recentlyHeld.removeFirst();
        slowDiskStrikes = Math.max(0, Math.min(SLOW_DISK_STRIKES, slowDiskStrikes + (behind ? 1 : -1)));
        return slowDiskStrikes == SLOW_DISK_STRIKES;
    }

    private CompletableFuture<Void> handOverToPrepared(String slowPart, int fewestFollowers) {
        return Succession.preparedFollowers(engine).thenCompose(prepared -> {
            if (prepared.size() < fewestFollowers) {
                return CompletableFuture.completedFuture(null);
            }
            ReplicaId successor = best(prepared).replica();
            LOG.info(
                    "Handing {} over to {}, since this node's {} is slow",
                    engine.replica().group(),
                    successor,
                    slowPart);
            return handOver(successor);
        });
    }

    private Report best(List<Report> followers) {
        return followers.stream().min(Elections.order(engine.replica().group())).orElseThrow();
    }

    private void once(Supplier<CompletableFuture<Void>> step) {
        if (underWay.compareAndSet(false, true)) {
            step.get().whenComplete((done, failure) -> underWay.set(false));
        }
    }

    private CompletableFuture<Void> handOver(@Nullable ReplicaId successor) {
        return host.inBackground(() -> engine.handOver(successor)).thenCompose(outcome -> outcome);
    }
}
