package dev.switchyard.server.ingest.refused;

import dev.switchyard.client.api.LateEvents;
import dev.switchyard.client.api.RefusedEvents;
import dev.switchyard.core.refusal.Refusal;
import dev.switchyard.core.refusal.RefusalList;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.server.http.ClusterMark;
import dev.switchyard.server.ingest.refused.RefusalPage.Entry;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists the whole cluster's refused events, by merging a page from every log. */
public final class RefusalListing {
    /** Several pages are made at once, and each is held as records, as objects and as text. */
    private static final int MAX_FETCH_BYTES =
            (int) Math.min(8 << 20, Runtime.getRuntime().maxMemory() / 128);

    private static final int MIN_LOG_ENTRIES = 32;

    private final RemoteLists remote;
    private final ClusterLink link;
    private final ClusterMark mark;
    private final IntSupplier logs;
    private final OldLists oldLists;
    private final LongSupplier invalidSkippedHere;

    /** @param logs those that have a record of the identity, which after a split can be several */
    record Listed(List<Integer> logs, byte[] key, Refusal refusal) {
        Listed then(Listed next) {
            return new Listed(
                    Stream.concat(logs.stream(), next.logs.stream()).toList(),
                    key,
                    Refusal.standing(refusal, next.refusal, Long.MIN_VALUE));
        }
    }

    record Merged(List<Listed> listed, @Nullable String next, long dropped, List<String> missing) {
        Stream<Refusal> refusals() {
            return listed.stream().map(Listed::refusal);
        }
    }

    RefusalListing(
            RemoteLists remote,
            ClusterLink link,
            ClusterMark mark,
            IntSupplier logs,
            OldLists oldLists,
            LongSupplier invalidSkippedHere) {
        this.remote = remote;
        this.link = link;
        this.mark = mark;
        this.logs = logs;
        this.oldLists = oldLists;
        this.invalidSkippedHere = invalidSkippedHere;
    }

    /**
     * A page may have fewer events than the limit and still not be the last.
     *
     * @param tenant null for all
     * @param after the previous page's {@code next}; anything else throws {@link IllegalArgumentException}
     */
    public CompletableFuture<LateEvents> late(@Nullable String tenant, @Nullable String after, int limit) {
        return late(tenant, after, limit, false);
    }

    /** @param allowEmpty whether a page before the last may be empty, so that no call walks over all that has been billed */
    public CompletableFuture<LateEvents> late(
            @Nullable String tenant, @Nullable String after, int limit, boolean allowEmpty) {
        return list(RefusalList.LATE, tenant, after, limit, allowEmpty)
                .thenApply(page -> new LateEvents(
                        page.refusals().map(RefusalText::late).toList(), page.next, page.dropped, page.missing));
    }

    /**
     * As {@link #late}.
     *
     * @param seesAll whether the reader may see every tenant's events
     */
    public CompletableFuture<RefusedEvents> invalidOrEarly(
            @Nullable String tenant, boolean seesAll, @Nullable String after, int limit) {
        return list(RefusalList.INVALID_OR_EARLY, tenant, after, limit, false)
                .thenApply(page -> new RefusedEvents(
                        page.refusals()
                                .map(refusal -> RefusalText.refused(refusal, seesAll))
                                .toList(),
                        page.next,
                        page.dropped + invalidSkippedHere.getAsLong(),
                        page.missing));
    }

    CompletableFuture<Merged> list(
            RefusalList list, @Nullable String tenant, @Nullable String after, int limit, boolean allowEmpty) {
        byte[] cursor = cursor(after);
        if (link.members().isEmpty()) {
            return CompletableFuture.failedFuture(new IllegalStateException("this node does not know the others yet"));
        }
        // In this order, so that what a node no longer holds is in the pages.
        return oldLists.holders().thenCompose(holders -> readOn(list, tenant, cursor, limit, allowEmpty, holders));
    }

    /** Reads on past events that have been billed, unless the page may be empty. */
    private CompletableFuture<Merged> readOn(
            RefusalList list,
            @Nullable String tenant,
            byte @Nullable [] after,
            int limit,
            boolean allowEmpty,
            List<String> missingSoFar) {
        int count = logs.getAsInt();
        int perLog = Math.min(
                limit, Math.max(MIN_LOG_ENTRIES, 4 * limit / link.members().size()));
        RefusalQuery query = new RefusalQuery(list, tenant, after, perLog, MAX_FETCH_BYTES / count, count);
        Set<String> missing = new ConcurrentSkipListSet<>(missingSoFar);
        List<CompletableFuture<RefusalPage>> pages = IntStream.range(0, count)
                .mapToObj(log -> remote.page(log, query).exceptionally(failure -> {
                    missing.addAll(Objects.requireNonNull(link.placement().get(GroupId.partition(log))));
                    return RefusalPage.EMPTY;
                }))
                .toList();
        return CompletableFuture.allOf(pages.toArray(CompletableFuture<?>[]::new))
                .thenApplyAsync(
                        all -> merge(pages.stream().map(CompletableFuture::join).toList(), limit, missing))
                .thenCompose(page -> !allowEmpty && page.listed.isEmpty() && page.next != null
                        ? readOn(list, tenant, cursor(page.next), limit, allowEmpty, page.missing)
                        : CompletableFuture.completedFuture(page));
    }

    private byte @Nullable [] cursor(@Nullable String marked) {
        String after = marked == null ? null : mark.requireOwn(marked);
        if (after != null && !after.matches("\\p{XDigit}{" + 2 * RefusalKeys.LENGTH + "}")) {
            throw new IllegalArgumentException("'after' must be the 'next' of an earlier page");
        }
        return after == null ? null : HexFormat.of().parseHex(after);
    }

    private Merged merge(List<RefusalPage> pages, int limit, Set<String> missing) {
        NavigableMap<byte[], Listed> merged = new TreeMap<>(RefusalKeys.ORDER);
        for (int log = 0; log < pages.size(); log++) {
            for (Entry entry : pages.get(log).entries()) {
                merged.merge(entry.key(), new Listed(List.of(log), entry.key(), entry.refusal()), Listed::then);
            }
        }
        // Past the end of a page that was cut short, that log's events would be passed over.
        Optional<byte[]> completeTo =
                pages.stream().flatMap(page -> Stream.ofNullable(page.readTo())).min(RefusalKeys.ORDER);
        Map<byte[], Listed> complete = completeTo.isEmpty() ? merged : merged.headMap(completeTo.get(), true);
        List<Listed> open = complete.values().stream()
                .filter(entry -> !entry.refusal().isSettled())
                .toList();
        Optional<byte[]> next =
                open.size() > limit ? Optional.of(open.get(limit - 1).key()) : completeTo;
        return new Merged(
                open.stream().limit(limit).toList(),
                next.map(key -> mark.after(
                                HexFormat.of().formatHex(key),
                                link.timeline().routing().clusterVersion()))
                        .orElse(null),
                pages.stream().mapToLong(RefusalPage::dropped).sum(),
                List.copyOf(missing));
    }
}
