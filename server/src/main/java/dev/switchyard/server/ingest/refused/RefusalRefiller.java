package dev.switchyard.server.ingest.refused;

import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.routing.IngestProtocol;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.transport.Futures;
import dev.switchyard.transport.Loops;
import dev.switchyard.transport.Rpc;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the refusals that belong on this node from every other member: after each start, since the disk may be old or
 * empty, and whenever other keepers come or go.
 */
final class RefusalRefiller {
    private static final Logger LOG = LoggerFactory.getLogger(RefusalRefiller.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final int PAGE_BYTES = 512 << 10;
    private static final int MOST_AT_ONCE = 8;
    private static final long RETRY_STEP_MS = 200;
    private static final long MAX_RETRY_MS = 5_000;
    private static final int FAILURES_WORTH_A_LINE = 20;

    private final String self;
    private final Rpc peers;
    private final ClusterLink link;
    private final Function<RefusalList, RefusalKeeper> lists;
    private final LateListRecord record;
    private final Map<String, Peer> progress = new HashMap<>();
    private @Nullable Origins origins;
    private int running;

    private static final class Peer {
        boolean fetched;
        boolean due = true;
        boolean fetching;
        int failures;
        long notBeforeMs;
    }

    RefusalRefiller(
            String self,
            Rpc peers,
            ClusterLink link,
            Function<RefusalList, RefusalKeeper> lists,
            LateListRecord record) {
        this.record = record;
        this.self = self;
        this.peers = peers;
        this.link = link;
        this.lists = lists;
    }

    /** The members whose lists this node has yet to fetch. */
    synchronized List<String> awaited() {
        return sources().stream()
                .map(Member::name)
                .filter(name -> !peer(name).fetched)
                .toList();
    }

    /** For a member that may have refusals which did not get here. */
    synchronized void fetchAgain(String member) {
        Peer peer = peer(member);
        peer.due = true;
        peer.notBeforeMs = 0;
    }

    /** For when this node has lost what it had. */
    synchronized void startOver() {
        progress.clear();
        record.forget();
    }

    /** Begins the fetches that are due. */
    synchronized void look() {
        for (Member member : sources()) {
            Peer peer = peer(member.name());
            if (peer.due && !peer.fetching && running < MOST_AT_ONCE && Loops.nowMs() >= peer.notBeforeMs) {
                peer.due = false;
                peer.fetching = true;
                running++;
                Origins wanted = Objects.requireNonNull(origins);
                CompletableFuture<Void> all = CompletableFuture.completedFuture(null);
                for (RefusalList list : RefusalList.values()) {
                    all = all.thenCompose(unused -> fetch(member, list, wanted, new byte[0]));
                }
                all.whenCompleteAsync((unused, failure) -> ended(member, peer, failure));
            }
        }
        noteCopied();
    }

    private List<Member> sources() {
        Origins now = Origins.keptBy(self, link.keepers());
        if (!Objects.equals(now, origins)) {
            origins = now;
            progress.clear();
            noteCopied();
        }
        return now == null ? List.of() : Origins.following(self, link.members());
    }

    private void noteCopied() {
        record.noteCopied(
                origins,
                progress.keySet().stream().filter(name -> peer(name).fetched).collect(Collectors.toSet()));
    }

    private Peer peer(String name) {
        return progress.computeIfAbsent(name, unused -> new Peer());
    }

    private CompletableFuture<Void> fetch(Member member, RefusalList list, Origins wanted, byte[] after) {
        RefusalQuery query =
                new RefusalQuery(list, new RefusalKeys().prefix(null), wanted, after, Integer.MAX_VALUE, PAGE_BYTES);
        return peers.call(member.peerAddress(), IngestProtocol.LIST_REFUSALS, TIMEOUT, query.encode())
                .thenApplyAsync(RefusalPage::decode)
                .thenCompose(page -> lists.apply(list).merge(page.entries()).thenCompose(merged -> {
                    byte[] next = page.readTo();
                    return next == null ? CompletableFuture.completedFuture(null) : fetch(member, list, wanted, next);
                }));
    }

    private synchronized void ended(Member member, Peer peer, @Nullable Throwable failure) {
        running--;
        peer.fetching = false;
        if (failure == null) {
            peer.fetched = true;
            noteCopied();
            peer.failures = 0;
        } else {
            peer.failures++;
            peer.notBeforeMs = peer.due ? 0 : Loops.nowMs() + Math.min(MAX_RETRY_MS, peer.failures * RETRY_STEP_MS);
            peer.due = true;
            if (peer.failures == FAILURES_WORTH_A_LINE) {
                LOG.warn(
                        "Cannot copy refused events from {}, and will keep trying: {}",
                        member.name(),
                        Futures.cause(failure).toString());
            }
        }
        if (running == 0) {
            look();
        }
    }
}
