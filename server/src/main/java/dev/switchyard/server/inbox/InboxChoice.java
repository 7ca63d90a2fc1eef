package dev.switchyard.server.inbox;

import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which inbox a node stores a request in. That is its own, unless it has none that works or a neighbour's is clearly quicker.
 * Senders already shun a node for its hiccups, and a hop costs CPU, so this is slower to leave than they are. Any thread may call it.
 */
final class InboxChoice {
    private static final long SLOW_MS = 100;

    /** So often, an inbox that is passed over gets a request, to see whether it still deserves that. */
    private static final long PROBE_EVERY_MS = 500;

    /** Longer than it takes a neighbour to open an inbox. */
    private static final long REPLACE_AFTER_MS = 6000;

    private static final double NEWEST_WEIGHT = 0.25;

    /** One inbox, as this node has found it. */
    static final class Way {
        /** Null for the node's own. */
        final @Nullable String address;

        /** Oldest first. */
        private final Set<Attempt> open = new LinkedHashSet<>();

        private double smoothMs;
        private long triedMs = Long.MIN_VALUE / 2;
        private long unableSinceMs = Long.MAX_VALUE;

        private Way(@Nullable String address) {
            this.address = address;
        }

        private double delayMs(long nowMs) {
            return Math.max(smoothMs, (double)
                    (open.isEmpty() ? 0 : nowMs - open.iterator().next().sentMs));
        }

        private boolean isUnable() {
            return unableSinceMs != Long.MAX_VALUE;
        }

        private boolean deservesProbe(long nowMs) {
            return open.isEmpty() && nowMs - triedMs >= PROBE_EVERY_MS;
        }
    }

    /** End it once, by {@link #ended}. */
    static final class Attempt {
        final Way way;
        private final long sentMs;

        private Attempt(Way way, long sentMs) {
            this.way = way;
            this.sentMs = sentMs;
        }
    }

    enum Ending {
        /** It stored what can be stored. */
        TAKEN,
        /** It has no inbox yet, or no room. */
        UNABLE,
        NO_ANSWER
    }

    private final Way own = new Way(null);
    private final @Nullable Way[] neighbours = new Way[2];
    private final Supplier<List<String>> others;
    private final RandomGenerator random;
    private long drawnMs = Long.MIN_VALUE / 2;

    /** @param others the addresses of the nodes that may be asked */
    InboxChoice(Supplier<List<String>> others, RandomGenerator random) {
        this.others = others;
        this.random = random;
    }

    /** For a request's first try, when this node has an open inbox. */
    synchronized Attempt first(long nowMs) {
        double ownMs = own.delayMs(nowMs);
        Way other = ownMs < SLOW_MS || own.deservesProbe(nowMs) ? null : quickestNeighbour(List.of(), nowMs);
        boolean leaves = other != null && (2 * other.delayMs(nowMs) < ownMs || other.deservesProbe(nowMs));
        return begin(other != null && leaves ? other : own, nowMs);
    }

    /** After those have stored nothing. Null if no other is worth a try. */
    synchronized @Nullable Attempt next(List<Way> tried, boolean hasOwn, long nowMs) {
        Way way = hasOwn && !tried.contains(own) ? own : quickestNeighbour(tried, nowMs);
        return way == null ? null : begin(way, nowMs);
    }

    synchronized void ended(Attempt attempt, Ending ending, long nowMs) {
        Way way = attempt.way;
        way.open.remove(attempt);
        way.unableSinceMs = switch (ending) {
            case TAKEN -> Long.MAX_VALUE;
            case UNABLE -> Math.min(way.unableSinceMs, nowMs);
            case NO_ANSWER -> nowMs - REPLACE_AFTER_MS;
        };
        if (ending != Ending.UNABLE) {
            way.smoothMs += NEWEST_WEIGHT * ((double) (nowMs - attempt.sentMs) - way.smoothMs);
        }
    }

    private static Attempt begin(Way way, long nowMs) {
        Attempt attempt = new Attempt(way, nowMs);
        way.open.add(attempt);
        way.triedMs = nowMs;
        return attempt;
    }

    private @Nullable Way quickestNeighbour(List<Way> tried, long nowMs) {
        return drawn(nowMs).stream()
                .filter(way -> !tried.contains(way) && (!way.isUnable() || way.deservesProbe(nowMs)))
                .min(Comparator.comparingDouble(way -> way.delayMs(nowMs)))
                .orElse(null);
    }

    /** At random, since the nodes that share this one's groups are the likeliest to share its trouble. */
    private List<Way> drawn(long nowMs) {
        boolean mayDraw = nowMs - drawnMs >= PROBE_EVERY_MS;
        for (int i = 0; i < neighbours.length && mayDraw; i++) {
            Way way = neighbours[i];
            if (way == null || way.unableSinceMs <= nowMs - REPLACE_AFTER_MS) {
                drawnMs = nowMs;
                List<String> free = others.get().stream()
                        .filter(address -> known().stream().noneMatch(each -> address.equals(each.address)))
                        .toList();
                neighbours[i] = free.isEmpty() ? way : new Way(free.get(random.nextInt(free.size())));
            }
        }
        return known();
    }

    private List<Way> known() {
        return Arrays.stream(neighbours).flatMap(Stream::ofNullable).toList();
    }
}
