package dev.switchyard.protocol;

import java.util.List;
import java.util.stream.IntStream;

/**
 * What is fixed when a cluster is founded. A name ending in {@code S} is in seconds, here and everywhere.
 *
 * @param windowsS the window sizes, smallest first, each a multiple of the one before
 * @param partitions the units of routing. They cost nothing, and bound how many logs the cluster can have.
 * @param spread over how many partitions one tenant's events are spread. They may share a log until logs split.
 * @param flushS how often workers commit open windows, which bounds their replay after a failure
 * @param ledgerShards how many groups share the ledger's rows; with 1, the ledger's own group holds them
 * @param logs how many replicated logs carry the partitions at first. They double as nodes join.
 * @param stride how far apart a tenant's partitions are
 */
public record Settings(
        List<Long> windowsS,
        long latenessS,
        long maxFutureS,
        long graceS,
        int partitions,
        int spread,
        long flushS,
        int ledgerShards,
        int logs,
        int stride) {
    public static final int MAX_PARTITIONS = 4096;
    /** Spreading multiplies names and rows, and pays only once a large tenant would outweigh many logs' share. */
    private static final int LOGS_PER_WAY = 12;

    private static final int MAX_DEFAULT_SPREAD = 4;

    /** One group keeps up with this many logs, and answers sooner than a root with shards. */
    private static final int MAX_UNSHARDED_LOGS = 200;

    private static final int LOGS_PER_SHARD = 20;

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
        logs = logs == 0 ? partitions : logs; // Up to release 0.2, each partition was a log.
        require(logs >= 1 && logs <= partitions, "logs must be 1 to the number of partitions");
        require(spread >= 1 && (stride != 0 || spread <= logs), "spread must be 1 to the number of logs");
        stride = stride == 0 ? logs / spread : stride; // Absent from what release 0.2 stored.
        require(stride >= 1 && (long) spread * stride <= partitions, "a tenant's partitions must differ");
        require(flushS >= 1, "the flush interval must be at least 1s");
        ledgerShards = ledgerShards == 0 ? 1 : ledgerShards; // Absent from what release 0.1.0 stored.
        require(
                ledgerShards >= 1 && keepsTenantsWhole(ledgerShards, partitions, logs, stride),
                "the number of ledger shards must divide partitions, logs and logs / spread");
    }

    /** With a tenant's partitions in different logs from the start. */
    public Settings(
            List<Long> windowsS,
            long latenessS,
            long maxFutureS,
            long graceS,
            int partitions,
            int spread,
            long flushS,
            int ledgerShards,
            int logs) {
        this(windowsS, latenessS, maxFutureS, graceS, partitions, spread, flushS, ledgerShards, logs, 0);
    }

    /** With one partition a log. */
    public Settings(
            List<Long> windowsS,
            long latenessS,
            long maxFutureS,
            long graceS,
            int logs,
            int spread,
            long flushS,
            int ledgerShards) {
        this(windowsS, latenessS, maxFutureS, graceS, logs, spread, flushS, ledgerShards, logs);
    }

    /** With one partition a log, and the default number of ledger shards. */
    public Settings(
            List<Long> windowsS, long latenessS, long maxFutureS, long graceS, int logs, int spread, long flushS) {
        this(
                windowsS,
                latenessS,
                maxFutureS,
                graceS,
                logs,
                spread,
                flushS,
                defaultShards(logs, logs, logs / Math.max(1, spread)));
    }

    private static int defaultShards(int partitions, int logs, int stride) {
        int shards = logs <= MAX_UNSHARDED_LOGS ? 1 : logs / LOGS_PER_SHARD;
        while (shards > 1 && !keepsTenantsWhole(shards, partitions, logs, stride)) {
            shards--;
        }
        return shards;
    }

    /** Then every log that {@link Partitioner} gives a bucket has that bucket's remainder. */
    private static boolean keepsTenantsWhole(int shards, int partitions, int logs, int stride) {
        return partitions % shards == 0 && logs % shards == 0 && stride % shards == 0;
    }

    /** With one partition a log, and the default spread, flush interval and number of ledger shards. */
    public static Settings of(List<Long> windowsS, long latenessS, long maxFutureS, long graceS, int logs) {
        long flushS = windowsS.stream().anyMatch(size -> size < 15) ? 5 : 15;
        int spread = Math.max(1, Math.min(MAX_DEFAULT_SPREAD, logs / LOGS_PER_WAY));
        return new Settings(windowsS, latenessS, maxFutureS, graceS, logs, spread, flushS);
    }

    /** On the same logs, with the default number of ledger shards. */
    public Settings withPartitions(int count) {
        return with(count, spread, stride, defaultShards(count, logs, stride));
    }

    /** With the default number of ledger shards for that spread. */
    public Settings withSpread(int ways) {
        require(ways >= 1 && ways <= logs, "spread must be 1 to the number of logs");
        return withSpread(ways, logs / ways);
    }

    /** With the default number of ledger shards. Ways that are a multiple of the logs apart lie in one log. */
    public Settings withSpread(int ways, int partitionsApart) {
        return with(partitions, ways, partitionsApart, defaultShards(partitions, logs, partitionsApart));
    }

    /**
     * Gives each tenant the partitions that it would have in a large cluster, so that splits spread it as far as a
     * founding at that size would. Unchanged if there are too few partitions to grow so far.
     */
    public Settings withSpreadThatGrows() {
        int apart = logs < 3 * LOGS_PER_WAY ? logs / spread : logs / MAX_DEFAULT_SPREAD;
        while (2 * apart <= LOGS_PER_WAY) {
            apart *= 2;
        }
        return MAX_DEFAULT_SPREAD * apart <= partitions ? withSpread(MAX_DEFAULT_SPREAD, apart) : this;
    }

    public Settings withLedgerShards(int shards) {
        require(shards >= 1, "the ledger needs at least 1 shard");
        return with(partitions, spread, stride, shards);
    }

    private Settings with(int partitionCount, int ways, int apart, int shards) {
        return new Settings(windowsS, latenessS, maxFutureS, graceS, partitionCount, ways, flushS, shards, logs, apart);
    }

    public Partitioner partitioner() {
        return new Partitioner(partitions, logs, spread, stride);
    }

    /** The group that holds the rows of a log, or of a bucket. */
    public GroupId ledgerOf(int logOrBucket) {
        return ledgerShards == 1 ? GroupId.LEDGER : GroupId.ledgerShard(logOrBucket % ledgerShards);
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
