package dev.switchyard.routing;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.transport.Failures;
import dev.switchyard.transport.Loops;
import dev.switchyard.transport.Rpc;
import dev.switchyard.transport.RpcException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Knows who leads each group that it has lately been asked about. It keeps one long poll open to each node that has a replica
 * of such a group, so a healthy cluster costs next to nothing, and the survivors of an election report it at once even
 * if the old leader is frozen or cut off.
 */
public final class LeaderDirectory implements Leaders, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderDirectory.class);
    private static final Duration WATCH_TIMEOUT = IngestProtocol.WATCH_HOLD.plusSeconds(3);
    private static final Duration LAYOUT_TIMEOUT = Duration.ofSeconds(3);
    private static final long REWATCH_MS = 200;
    private static final long REVIEW_MS = 500;
    private static final long LOST_AFTER_MS = 2_000;
    private static final long LAYOUT_GAP_MS = 1_000;

    /** A node's seeds are all the founders. If each node watched them all, a thousand would hold a million connections. */
    private static final int SEEDS_AT_ONCE = 8;

    private static final long SEEDS_TURN_MS = 3_000;

    /** So few cost next to nothing, and spare the first event after a pause a search. */
    private static final int WATCHES_ALWAYS_KEPT = 16;

    static final long WATCH_UNASKED_MS = 30_000;

    private final Rpc rpc;
    private final List<String> seeds;
    private final LongSupplier clockMs;
    private final ScheduledExecutorService loop = Loops.start("leader-directory");
    private final Map<GroupId, GroupView> groups = new ConcurrentHashMap<>();
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private final List<Consumer<Layout>> layoutListeners = new CopyOnWriteArrayList<>();
    private final AtomicBoolean reviewDue = new AtomicBoolean();
    private final Map<String, Watch> watches = new HashMap<>();
    private long nextLayoutMs;
    /** A node that has refused the token, while none says who leads. */
    private volatile @Nullable String denier;

    private static final class Watch {
        final String node;
        long digest;
        List<Claim> claims = List.of();

        Watch(String node) {
            this.node = node;
        }
    }

    /** The seeds are addresses of any nodes, on the port that the {@link Rpc} may call. */
    public LeaderDirectory(Rpc rpc, List<String> seeds) {
        this(rpc, seeds, Loops::nowMs);
    }

    LeaderDirectory(Rpc rpc, List<String> seeds, LongSupplier clockMs) {
        this.clockMs = clockMs;
        this.rpc = rpc;
        this.seeds = new ArrayList<>(seeds);
        Collections.shuffle(this.seeds);
        loop.scheduleWithFixedDelay(this::reviewSoon, REVIEW_MS, REVIEW_MS, TimeUnit.MILLISECONDS);
    }

    @Override
    public @Nullable String leader(GroupId group) {
        GroupView view = view(group);
        if (!view.asked) {
            view.asked = true;
        }
        if (!view.wanted) {
            view.wanted = true;
            reviewSoon();
        }
        return view.leader;
    }

    /** While the token is refused, no leader can be learned. This then names a node that refuses, so that a call to it fails for that cause. */
    public @Nullable String leaderOrDenier(GroupId group) {
        String leader = leader(group);
        return leader != null ? leader : denier;
    }

    /** The listener runs after any leader may have changed, and must not block. */
    public void onChange(Runnable listener) {
        listeners.add(listener);
    }

    /** The listener gets a node's layout about once a second while some group has no leader, and must not block. */
    public void onLayout(Consumer<Layout> listener) {
        layoutListeners.add(listener);
    }

    /** Takes a hint of where groups are. */
    public void learn(Layout layout) {
        loop.execute(() -> {
            layout.placement().forEach(claim -> view(claim.group()).place(claim.replicas()));
            layoutListeners.forEach(listener -> listener.accept(layout));
            reviewSoon();
        });
    }

    @Override
    public void close() {
        loop.shutdownNow();
    }

    private GroupView view(GroupId group) {
        GroupView view = groups.get(group);
        return view != null ? view : groups.computeIfAbsent(group, unused -> new GroupView());
    }

    private void reviewSoon() {
        if (reviewDue.compareAndSet(false, true)) {
            loop.execute(this::review);
        }
    }

    private void review() {
        reviewDue.set(false);
        long nowMs = clockMs.getAsLong();
        Set<String> needed = new HashSet<>();
        boolean anyLost = false;
        for (GroupView view : groups.values()) {
            if (view.wanted && view.unaskedMs(nowMs) >= WATCH_UNASKED_MS && watches.size() > WATCHES_ALWAYS_KEPT) {
                view.giveUp();
            }
            if (view.wanted) {
                needed.addAll(view.witnesses());
                anyLost |= view.isLost(nowMs, LOST_AFTER_MS);
            }
        }
        if (anyLost) {
            long first = nowMs / SEEDS_TURN_MS * SEEDS_AT_ONCE;
            for (int i = 0; i < Math.min(SEEDS_AT_ONCE, seeds.size()); i++) {
                needed.add(seeds.get((int) ((first + i) % seeds.size())));
            }
        }
        watchOnly(needed);
        if (anyLost && nowMs >= nextLayoutMs) {
            nextLayoutMs = nowMs + LAYOUT_GAP_MS;
            askForLayout();
        }
    }

    private void watchOnly(Set<String> needed) {
        for (Watch watch : List.copyOf(watches.values())) {
            if (!needed.remove(watch.node)) {
                watches.remove(watch.node);
                replaceClaims(watch, List.of());
            }
        }
        for (String node : needed) {
            Watch watch = new Watch(node);
            watches.put(node, watch);
            poll(watch);
        }
    }

    /** Asks a different node each time, since any one may be down or behind. */
    private void askForLayout() {
        List<String> answering = watches.values().stream()
                .filter(watch -> watch.digest != 0)
                .map(watch -> watch.node)
                .toList();
        List<String> nodes = answering.isEmpty() ? List.copyOf(watches.keySet()) : answering;
        if (!nodes.isEmpty()) {
            String node = nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()));
            Layout.fetch(rpc, node, LAYOUT_TIMEOUT).thenAccept(this::learn);
        }
    }

    private void poll(Watch watch) {
        if (watches.get(watch.node) != watch) {
            return;
        }
        Bytes request = IngestProtocol.start().putFixed(watch.digest).bytes();
        rpc.call(watch.node, IngestProtocol.WATCH, WATCH_TIMEOUT, request)
                .thenAcceptAsync(reply -> heard(watch, reply), loop)
                .whenComplete((unused, failure) -> loop.execute(() -> {
                    if (failure == null) {
                        poll(watch);
                    } else {
                        lost(watch, failure);
                    }
                }));
    }

    private void heard(Watch watch, Bytes reply) {
        long digest = Claim.digest(reply);
        denier = null;
        if (watches.get(watch.node) == watch && digest != watch.digest) {
            watch.digest = digest;
            replaceClaims(watch, Claim.decode(reply));
        }
    }

    private void lost(Watch watch, Throwable failure) {
        LOG.debug(
                "{} does not say who leads: {}",
                watch.node,
                Failures.of(failure).getMessage());
        watch.digest = 0;
        boolean denied = Failures.of(failure).kind() == RpcException.Kind.DENIED;
        if (denied && denier == null && watches.values().stream().allMatch(each -> each.digest == 0)) {
            denier = watch.node;
            listeners.forEach(Runnable::run);
        } else if (!denied && watch.node.equals(denier)) {
            denier = null;
        }
        replaceClaims(watch, List.of());
        loop.schedule(() -> poll(watch), REWATCH_MS, TimeUnit.MILLISECONDS);
    }

    private void replaceClaims(Watch watch, List<Claim> claims) {
        List<Claim> before = watch.claims;
        if (before.equals(claims)) {
            return;
        }
        watch.claims = claims;
        before.forEach(claim -> view(claim.group()).forget(watch.node));
        claims.forEach(claim -> view(claim.group()).hear(watch.node, claim));
        Stream.concat(before.stream(), claims.stream())
                .map(Claim::group)
                .distinct()
                .forEach(group -> view(group).elect());
        listeners.forEach(Runnable::run);
        reviewSoon();
    }
}
