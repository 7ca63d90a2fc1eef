package dev.switchyard.chaos.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.chaos.history.Entry;
import dev.switchyard.chaos.history.History;
import dev.switchyard.client.api.Adjustments;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.Changes;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.client.api.Owners;
import dev.switchyard.client.api.Row;
import dev.switchyard.client.api.Usage;
import dev.switchyard.client.api.WindowState;
import dev.switchyard.client.api.WindowTotals;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads through one node, once a call, and records each answer. A call that gets none returns false. */
final class Reader {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final int CHANGES_A_CALL = 100;
    private static final int ADJUSTMENTS_A_CALL = 1000;
    private static final int REFUSALS_A_CALL = 1000;
    private static final Pattern TASK_FAILURES = Pattern.compile("\nswitchyard_task_failures (\\S+)");

    private final int node;
    private final String address;
    private final ClusterApi api;
    private final Entry.Start run;
    private final History history;
    private final AtomicBoolean sawTaskFail = new AtomicBoolean();
    private volatile boolean answering = true;
    private volatile Set<String> downAddresses = Set.of();

    Reader(int node, URI url, ClusterApi api, Entry.Start run, History history) {
        this.node = node;
        address = url.getAuthority();
        this.api = api.withPatience(Duration.ZERO).withTimeout(TIMEOUT);
        this.run = run;
        this.history = history;
    }

    /** Whether its node answered the last call that ended. */
    boolean isAnswering() {
        return answering;
    }

    boolean readsInEveryWay(Window sealed) {
        String tenant = run.tenants().get(0);
        return window(sealed, tenant, Duration.ZERO) && usage(tenant, sealed, 1) && owners(sealed);
    }

    /** Whether a fresh status, with every replica current, lists the other's node as down. */
    boolean seesDown(Reader other) {
        return status() && downAddresses.contains(other.address);
    }

    void recordSilence() {
        history.add(new Entry.Surprise(
                history.since(history.nowUs()),
                node,
                "it gives no final read, and no caught-up status lists it as down"));
    }

    /** Asks something about the windows that are changing, or now and then about a sealed one. */
    void probe(SplittableRandom random) {
        Settings settings = run.settings();
        long sizeS = settings.windowsS()
                .get(
                        random.nextInt(3) > 0
                                ? 0
                                : random.nextInt(settings.windowsS().size()));
        long nowS = history.nowS();
        long reachS = switch (random.nextInt(5)) {
            case 0 -> nowS - run.atUs() / 1_000_000;
            case 1, 2 -> settings.latenessS() + 2 * sizeS;
            default -> settings.graceS() + 2 * sizeS;
        };
        Window window = Window.containing(sizeS, nowS + 1 - random.nextLong(reachS + 1));
        String tenant = run.tenants().get(random.nextInt(run.tenants().size()));
        switch (random.nextInt(20)) {
            case 0 -> window(window, null, Duration.ZERO);
            case 1, 2 -> usage(tenant, window, random.nextInt(1, 4));
            case 3, 4, 5, 6 -> owners(window);
            case 7 -> status();
            default -> window(window, tenant, Duration.ZERO);
        }
    }

    /** Whether it was final. */
    boolean window(Window window, @Nullable String tenant, Duration wait) {
        return ask(beginUs -> {
            WindowTotals reply = api.window(window, tenant, wait);
            WindowState state = reply.state();
            List<Row> ours = reply.totals().stream()
                    .filter(row -> tenant != null || run.tenants().contains(row.tenant()))
                    .toList();
            long asOfS = Objects.requireNonNullElse(state.asOf(), Instant.EPOCH).getEpochSecond();
            history.add(new Entry.Read(
                    history.since(beginUs),
                    node,
                    window,
                    tenant,
                    state.isFinal(),
                    state.version(),
                    state.sealed(),
                    asOfS,
                    ours));
            return state.isFinal();
        });
    }

    /** Whether every window was sealed. */
    boolean usage(String tenant, Window first, int windows) {
        return ask(beginUs -> {
            Instant from = Instant.ofEpochSecond(first.startS());
            Usage reply = api.usage(tenant, first.sizeS(), from, from.plusSeconds(windows * first.sizeS()));
            history.add(new Entry.UsageRead(history.since(beginUs), node, tenant, first, windows, reply));
            return reply.sealed();
        });
    }

    /** Whether they were fixed. */
    boolean owners(Window window) {
        return ask(beginUs -> {
            Owners reply = api.owners(window);
            Map<String, List<Long>> buckets = new TreeMap<>();
            reply.owners().forEach((version, owned) -> buckets.put(version, words(owned)));
            int listed = reply.owners().values().stream().mapToInt(List::size).sum();
            history.add(new Entry.OwnersRead(history.since(beginUs), node, window, reply.epoch(), buckets, listed));
            return reply.isFixed();
        });
    }

    /** Whether every replica was current. */
    boolean status() {
        return ask(beginUs -> {
            Status reply = api.get("/v1/status", Status.class);
            downAddresses = reply.nodes().stream()
                    .filter(each -> !each.up())
                    .map(each -> each.host() + ":" + each.port())
                    .collect(Collectors.toSet());
            Map<String, String> leaders = new TreeMap<>();
            for (Status.Group group : reply.groups()) {
                leaders.put(group.group().toString(), Objects.requireNonNullElse(group.leader(), ""));
            }
            history.add(new Entry.StatusRead(
                    history.since(beginUs),
                    node,
                    reply.logTime().getEpochSecond(),
                    reply.degraded() != null,
                    reply.caughtUp(),
                    leaders,
                    reply.rememberedSince().getEpochSecond()));
            return reply.caughtUp();
        });
    }

    /** Reads the feed after a position and moves it on. Returns whether it had reached the end. */
    boolean feed(AtomicLong position) {
        return ask(beginUs -> {
            long after = position.get();
            Changes reply = api.changes(after, CHANGES_A_CALL, Duration.ZERO);
            history.add(new Entry.FeedRead(history.since(beginUs), node, after, reply));
            position.set(reply.next());
            return reply.changes().isEmpty();
        });
    }

    /** Reads the adjustments after a position and moves it on. Returns whether it had reached the end. */
    boolean adjustments(AtomicLong position) {
        return ask(beginUs -> {
            Adjustments reply = api.adjustments(position.get(), null, ADJUSTMENTS_A_CALL, Duration.ZERO);
            history.add(new Entry.AdjustmentsRead(history.since(beginUs), node, reply));
            position.set(reply.next());
            return reply.adjustments().isEmpty();
        });
    }

    /** Whether it got both lists whole. */
    boolean refusals() {
        return ask(beginUs -> {
            List<Entry.Identity> late = new ArrayList<>();
            List<Entry.Identity> early = new ArrayList<>();
            boolean whole = list("/v1/late-events", late) && list("/v1/refused-events", early);
            if (whole) {
                history.add(new Entry.RefusalsRead(history.since(beginUs), node, late, early));
            }
            return whole;
        });
    }

    private boolean list(String path, List<Entry.Identity> into) {
        for (String after = ""; ; ) {
            JsonNode page = api.get(path + "?limit=" + REFUSALS_A_CALL + after, JsonNode.class);
            if (page.path("missing_nodes").size() > 1) {
                return false;
            }
            page.path("events")
                    .valueStream()
                    .map(event -> new Entry.Identity(
                            event.path("tenant").asText(),
                            event.path("meter").asText(),
                            event.path("source").asText(),
                            event.path("id").asText()))
                    .filter(identity -> run.tenants().contains(identity.tenant()))
                    .forEach(into::add);
            if (!page.hasNonNull("next")) {
                return true;
            }
            after = "&after=" + ClusterApi.escape(page.path("next").asText());
        }
    }

    /** Records the first task that its node says has thrown. */
    void taskFailures() {
        ask(beginUs -> {
            Matcher count = TASK_FAILURES.matcher(new String(api.getBytes("/metrics"), UTF_8));
            if ((!count.find() || Double.parseDouble(count.group(1)) > 0) && !sawTaskFail.getAndSet(true)) {
                history.add(new Entry.Surprise(history.since(beginUs), node, "task_failures is not 0; see its log"));
            }
            return true;
        });
    }

    /** Whether every backfill so far is in the adjustments. */
    boolean hasNoBacklog() {
        return ask(beginUs -> api.logsBehindWithBackfills() == 0);
    }

    private static List<Long> words(List<Integer> buckets) {
        BitSet set = new BitSet();
        buckets.forEach(set::set);
        return Arrays.stream(set.toLongArray()).boxed().toList();
    }

    private boolean ask(LongPredicate call) {
        long beginUs = history.nowUs();
        try {
            boolean result = call.test(beginUs);
            answering = true;
            return result;
        } catch (ApiException e) {
            answering = false;
            if (!e.isTransient() || e.status() == 500) {
                history.add(new Entry.Surprise(history.since(beginUs), node, e.status() + " " + e.getMessage()));
            }
            return false;
        }
    }
}
