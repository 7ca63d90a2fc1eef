package dev.switchyard.server.ingest.refused;

import dev.switchyard.client.api.LateEvents;
import dev.switchyard.client.api.RefusedEvents;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.routing.IngestProtocol;
import dev.switchyard.server.ingest.refused.RefusalPage.Entry;
import dev.switchyard.transport.Rpc;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists the whole cluster's refused events, by merging a page from every node. */
public final class RefusalListing {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final int MAX_FETCH_BYTES = 8 << 20;
    private static final int MIN_NODE_ENTRIES = 32;
    private static final Comparator<byte[]> KEY_ORDER = Arrays::compareUnsigned;

    private final Rpc peers;
    private final Supplier<List<Member>> members;

    record Merged(List<Refusal> refusals, @Nullable String next, long dropped, List<String> missing) {}

    RefusalListing(Rpc peers, Supplier<List<Member>> members) {
        this.peers = peers;
        this.members = members;
    }

    /**
     * A page may have fewer events than the limit and still not be the last.
     *
     * @param tenant null for all
     * @param after the previous page's {@code next}; anything else throws {@link IllegalArgumentException}
     */
    public CompletableFuture<LateEvents> late(@Nullable String tenant, @Nullable String after, int limit) {
        return list(RefusalList.LATE, tenant, after, limit)
                .thenApply(page -> new LateEvents(
                        page.refusals.stream().map(RefusalText::late).toList(), page.next, page.dropped, page.missing));
    }

    /**
     * As {@link #late}.
     *
     * @param seesAll whether the reader may see every tenant's events
     */
    public CompletableFuture<RefusedEvents> invalidOrEarly(
            @Nullable String tenant, boolean seesAll, @Nullable String after, int limit) {
        return list(RefusalList.INVALID_OR_EARLY, tenant, after, limit)
                .thenApply(page -> new RefusedEvents(
                        page.refusals.stream()
                                .map(refusal -> RefusalText.refused(refusal, seesAll))
                                .toList(),
                        page.next,
                        page.dropped,
                        page.missing));
    }

    /** Reads on past events that have been billed, so that only the last page is empty. */
    CompletableFuture<Merged> list(RefusalList list, @Nullable String tenant, @Nullable String after, int limit) {
        return fetch(list, tenant, after, limit)
                .thenCompose(page -> page.refusals.isEmpty() && page.next != null
                        ? list(list, tenant, page.next, limit)
                        : CompletableFuture.completedFuture(page));
    }

    private CompletableFuture<Merged> fetch(
            RefusalList list, @Nullable String tenant, @Nullable String after, int limit) {
        List<Member> nodes = members.get();
        if (nodes.isEmpty()) {
            return CompletableFuture.failedFuture(new IllegalStateException("this node does not know the others yet"));
        }
        int perNode = Math.min(limit, Math.max(MIN_NODE_ENTRIES, 4 * limit / nodes.size()));
        Bytes query = new RefusalQuery(
                        list,
                        new RefusalKeys().prefix(tenant),
                        Origins.ALL,
                        cursor(after),
                        perNode,
                        MAX_FETCH_BYTES / nodes.size())
                .encode();
        Set<String> missing = ConcurrentHashMap.newKeySet();
        List<CompletableFuture<RefusalPage>> pages = nodes.stream()
                .map(node -> peers.call(node.peerAddress(), IngestProtocol.LIST_REFUSALS, TIMEOUT, query)
                        .thenApply(RefusalPage::decode)
                        .exceptionally(failure -> {
                            missing.add(node.name());
                            return RefusalPage.EMPTY;
                        }))
                .toList();
        return CompletableFuture.allOf(pages.toArray(CompletableFuture<?>[]::new))
                .thenApplyAsync(unused -> {
                    List<RefusalPage> answers =
                            pages.stream().map(CompletableFuture::join).toList();
                    Set<String> silent = Set.copyOf(missing);
                    for (int node = 0; node < nodes.size(); node++) {
                        // It cannot stand in for a node whose list it has not copied.
                        if (answers.get(node).awaits().stream().anyMatch(silent::contains)) {
                            missing.add(nodes.get(node).name());
                        }
                    }
                    return merge(answers, limit, missing);
                });
    }

    private static byte[] cursor(@Nullable String after) {
        if (after != null && !after.matches("\\p{XDigit}{" + 2 * RefusalKeys.LENGTH + "}")) {
            throw new IllegalArgumentException("'after' must be the 'next' of an earlier page");
        }
        return after == null ? new byte[0] : HexFormat.of().parseHex(after);
    }

    private static Merged merge(List<RefusalPage> pages, int limit, Set<String> missing) {
        NavigableMap<byte[], Entry> merged = new TreeMap<>(KEY_ORDER);
        pages.stream()
                .flatMap(page -> page.entries().stream())
                .forEach(entry -> merged.merge(
                        entry.key(), entry, (a, b) -> new Entry(a.key(), Refusal.newer(a.refusal(), b.refusal()))));
        // Past the end of a page that was cut short, that node's events would be passed over.
        Optional<byte[]> completeTo =
                pages.stream().flatMap(page -> Stream.ofNullable(page.readTo())).min(KEY_ORDER);
        Map<byte[], Entry> complete = completeTo.isEmpty() ? merged : merged.headMap(completeTo.get(), true);
        List<Entry> open = complete.values().stream()
                .filter(entry -> !entry.refusal().isSettled())
                .toList();
        Optional<byte[]> next =
                open.size() > limit ? Optional.of(open.get(limit - 1).key()) : completeTo;
        return new Merged(
                open.stream().limit(limit).map(Entry::refusal).toList(),
                next.map(HexFormat.of()::formatHex).orElse(null),
                pages.stream().mapToLong(RefusalPage::dropped).sum(),
                missing.stream().sorted().toList());
    }
}
