package dev.switchyard.protocol;

import java.util.List;
import java.util.stream.IntStream;

/**
 * What is fixed when a cluster is founded. A name ending in {@code S} is in seconds, here and everywhere.
 *
 * @param windowsS the window sizes, smallest first, each a multiple of the one before
 * @param spread over how many partitions one tenant's events are spread
 * @param flushS how often workers commit open windows, which bounds their replay after a failure
 * @param ledgerShards how many groups share the ledger's rows; with 1, the ledger's own group holds them
 */
public record Settings(
        List<Long> windowsS,
        long latenessS,
        long maxFutureS,
        long graceS,
        int partitions,
        int spread,
        long flushS,
        int ledgerShards) {
    public static final int MAX_PARTITIONS = 4096;
    /** Spreading multiplies names and rows, and pays only once a large tenant would outweigh many partitions' share. */
    private static final int PARTITIONS_PER_WAY = 12;

    private static final int MAX_DEFAULT_SPREAD = 4;

    /** One group keeps up with this many partitions, and answers sooner than a root with shards. */
    private static final int MAX_UNSHARDED_PARTITIONS = 200;

    private static final int PARTITIONS_PER_SHARD = 20;

    public Settings {
        windowsS = windowsS.stream().sorted().distinct().toList();
        require(!windowsS.isEmpty() && windowsS.size() <= 4, "give 1 to 4 window sizes");
        require(windowsS.get(0) >= 2, "the smallest window size is 2s");
        for (int i = 1; i < windowsS.size(); i++) {
            require(
                    windowsS.get(i) % windowsS.get(i - 1) == 0,
                    "each window size must be a multiple of the one before");
        }
        require(graceS >= 0 && maxFutureS >= 0, "grace and max-future cannot be negative");
        require(latenessS >= 1, "lateness must be at least 1s");
        require(partitions >= 1 && partitions <= MAX_PARTITIONS, "partitions must be 1 to " + MAX_PARTITIONS);
        require(spread >= 1 && spread <= partitions, "spread must be 1 to the number of partitions");
        require(flushS >= 1, "the flush interval must be at least 1s");
        ledgerShards = ledgerShards == 0 ? 1 : ledgerShards; // Absent from what release 0.1.0 stored.
        require(
                ledgerShards >= 1 && keepsTenantsWhole(ledgerShards, partitions, spread),
                "the number of ledger shards must divide both partitions and partitions / spread");
    }

    /** With the default number of ledger shards. */
    public Settings(
            List<Long> windowsS,
            long latenessS,
            long maxFutureS,
            long graceS,
            int partitions,
            int spread,
            long flushS) {
        this(windowsS, latenessS, maxFutureS, graceS, partitions, spread, flushS, defaultShards(partitions, spread));
    }

    private static int defaultShards(int partitions, int spread) {
        int shards = partitions <= MAX_UNSHARDED_PARTITIONS || spread < 1 ? 1 : partitions / PARTITIONS_PER_SHARD;
        while (shards > 1 && !keepsTenantsWhole(shards, partitions, spread)) {
            shards--;
        }
        return shards;
    }

    /** Then every partition that {@link Partitioner} gives a bucket has that bucket's remainder. */
    private static boolean keepsTenantsWhole(int shards, int partitions, int spread) {
        return partitions % shards == 0 && partitions / spread % shards == 0;
    }

    /** With the default spread, flush interval and number of ledger shards. */
    public static Settings of(List<Long> windowsS, long latenessS, long maxFutureS, long graceS, int partitions) {
        long flushS = windowsS.stream().anyMatch(size -> size < 15) ? 5 : 15;
        int spread = Math.max(1, Math.min(MAX_DEFAULT_SPREAD, partitions / PARTITIONS_PER_WAY));
        return new Settings(windowsS, latenessS, maxFutureS, graceS, partitions, spread, flushS);
    }

    /** With the default number of ledger shards for that spread. */
    public Settings withSpread(int ways) {
        return new Settings(windowsS, latenessS, maxFutureS, graceS, partitions, ways, flushS);
    }

    public Settings withLedgerShards(int shards) {
        require(shards >= 1, "the ledger needs at least 1 shard");
        return new Settings(windowsS, latenessS, maxFutureS, graceS, partitions, spread, flushS, shards);
    }

    /** The group that holds the rows of a partition, or of a bucket. */
    public GroupId ledgerOf(int partitionOrBucket) {
        return ledgerShards == 1 ? GroupId.LEDGER : GroupId.ledgerShard(partitionOrBucket % ledgerShards);
    }

    /** Empty if the ledger is one group. */
    public List<GroupId> shardGroups() {
        return IntStream.range(0, ledgerShards == 1 ? 0 : ledgerShards)
                .mapToObj(GroupId::ledgerShard)
                .toList();
    }

    public long smallestS() {
        return windowsS.get(0);
    }

    public long largestS() {
        return windowsS.get(windowsS.size() - 1);
    }

    /** The first boundary of the smallest window that is later than this time. */
    public long nextBoundaryS(long timeS) {
        return Window.containing(smallestS(), timeS).endS();
    }

    /** The log time from which the window can be final. */
    public long closesAtS(Window window) {
        return window.endS() + graceS;
    }

    /** The log time from which the window is closed and no event for it is accepted. */
    public long sealsAtS(Window window) {
        return window.endS() + Math.max(latenessS, graceS);
    }

    /** Whether workers commit all that they hold at the tick from one log time to the next. */
    public boolean flushesBetween(long fromS, long toS) {
        return fromS / flushS != toS / flushS;
    }

    private static void require(boolean holds, String message) {
        if (!holds) {
            throw new IllegalArgumentException(message);
        }
    }
}
