package dev.switchyard.core.archive;

import dev.switchyard.core.backup.IdentityTransfer;
import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.core.feed.LogEntry;
import dev.switchyard.core.partition.Arrival;
import dev.switchyard.core.partition.CarriedIdentities;
import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.partition.KeySeeds;
import dev.switchyard.core.partition.LogWalk;
import dev.switchyard.core.partition.PartitionEntry;
import dev.switchyard.protocol.Settings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies one log into the archive. Any number may run at once, on any replicas: they read only committed entries, so whichever
 * makes the next segment is right, and the others go on from its end. After an exception, make a new one.
 */
public final class LogArchiver {
    /** A segment ends at each multiple of this log time, unless the archiver is behind. */
    public static final long SEGMENT_S = 4;

    private static final int READ_BYTES = 1 << 20;
    private static final int JOINED_RENEWALS = 10_000;
    /** More than one, so that a shorter retention takes hold, and few, so that copying goes on meanwhile. */
    private static final int DELETIONS_A_SEGMENT = 64;

    /** A replica of the log. */
    public interface Source {
        /** One at that time or before it; if there is none, the oldest. */
        Checkpoint checkpointNear(long timeS);

        /** Applied entries from that index on; none if there are no more. */
        List<LogEntry> read(long fromIndex, int maxBytes);

        /**
         * Some of the identities that the log had at a checkpoint, and none of a later event. Null if they cannot be told
         * apart, or the cluster's version does not allow archiving them.
         *
         * @param from as the last page gave it; empty for the first
         */
        IdentityTransfer.@Nullable Page identities(Checkpoint at, String from);

        /** A restore would read no segment from before this log time. */
        long neededFromS();

        /** Old segments may be in cold storage. They stay until the next search, and new ones are stored all the same. */
        default void cannotExpire(ArchiveException cause) {}
    }

    private final Settings settings;
    private final KeySeeds seeds;
    private final IdentityKey key;
    private final ArchivedLog archive;
    private final Source source;
    private final int segmentBytes;
    private final Deque<LogEntry> unread = new ArrayDeque<>();

    /** Of the present tick. They are joined, since a restore takes an entry for each arrival. */
    private final List<CarriedIdentities> renewed = new ArrayList<>();

    private @Nullable SegmentHeader newest;
    private LogWalk walk;
    private LogPlace place;
    private LogPlace from;
    private SegmentWriter segment;
    private long gatheredBytes;
    /** Segments before this one are deleted. */
    private long kept;

    private long expiryLookedS;
    private long expiredBeforeS;
    private long expired;

    /** Where the archive begins within the log, until it has the identities from before that. */
    private @Nullable Checkpoint beginning;

    private String nextPage = "";
    private @Nullable Long forgottenThroughS;

    public LogArchiver(Settings settings, KeySeeds seeds, ArchivedLog archive, Source source, int segmentBytes) {
        this.seeds = seeds;
        key = new IdentityKey(seeds.high(), seeds.low());
        this.settings = settings;
        this.archive = archive;
        this.source = source;
        this.segmentBytes = segmentBytes;
        segment = new SegmentWriter(key);
        kept = archive.segments.oldest().orElse(0);
        goOnFrom(archive.newest());
    }

    private void goOnFrom(@Nullable SegmentHeader stored) {
        newest = stored;
        Checkpoint start = source.checkpointNear(stored == null ? 0 : stored.throughS());
        walk = new LogWalk(settings, start);
        // A log that has split off has nothing from before its start.
        place = new LogPlace(start.barrier() < 0 ? 0 : start.timeS(), 0);
        // One that ends where it begins has only identities, and maybe not the last.
        LogPlace end =
                stored == null || stored.to().isBefore(place) || stored.to().equals(stored.from()) ? null : stored.to();
        from = end == null ? place : end;
        beginning = end == null && start.barrier() >= 0 ? start : null;
        nextPage = "";
        forgottenThroughS = null;
        unread.clear();
    }

    /** The newest segment that it knows of. */
    public @Nullable SegmentHeader newest() {
        return newest;
    }

    /**
     * Reads on, and stores a segment if one is due. Returns false once it has met the end of the log.
     *
     * @param keptS for how long segments are kept
     */
    public boolean step(long keptS) {
        while (beginning != null && gatheredBytes < segmentBytes) {
            takeIdentities(beginning);
        }
        while (gatheredBytes < segmentBytes) {
            if (unread.isEmpty() && !unread.addAll(source.read(walk.index() + 1, READ_BYTES))) {
                if (place.timeS() / SEGMENT_S > from.timeS() / SEGMENT_S) {
                    store(keptS);
                }
                return false;
            }
            take(unread.remove());
        }
        store(keptS);
        return true;
    }

    private void takeIdentities(Checkpoint at) {
        IdentityTransfer.Page page = source.identities(at, nextPage);
        if (page == null || page.next().isEmpty()) {
            forgottenThroughS = page == null ? null : Math.max(0, page.forgottenThroughS());
            beginning = null;
            return;
        }
        addIdentities(from.timeS(), page.identities());
        gatheredBytes += page.identities().fingerprints().length();
        nextPage = page.next();
    }

    private void addIdentities(long timeS, CarriedIdentities identities) {
        // A log keeps the identities of those that have split from it, whose own archives may lack them.
        int logs = settings.logs();
        while (logs <= archive.log) {
            logs *= 2;
        }
        segment.add(timeS, new Arrival(0, 0, logs, identities));
    }

    private void addRenewed() {
        if (!renewed.isEmpty()) {
            addIdentities(place.timeS(), CarriedIdentities.join(renewed));
            renewed.clear();
        }
    }

    private void take(LogEntry stored) {
        PartitionEntry entry = PartitionEntry.decode(stored.bytes());
        boolean wanted = !place.isBefore(from);
        boolean valid = walk.read(stored.index(), entry, (loggedS, backfilled, events) -> {
            if (wanted && backfilled) {
                segment.addBackfilled(
                        loggedS, ((PartitionEntry.Batch) entry).backfill().events());
            } else if (wanted) {
                segment.add(loggedS, events);
            }
        });
        if (wanted && entry instanceof PartitionEntry.Barrier barrier && barrier.arrival() != null) {
            segment.add(walk.timeS(), barrier.arrival());
        }
        if (valid
                && wanted
                && entry instanceof PartitionEntry.Batch batch
                && !batch.renewed().isEmpty()) {
            renewed.add(CarriedIdentities.renewedBy(batch, seeds, place.timeS(), settings));
        }
        if (walk.timeS() > place.timeS()
                || renewed.stream().mapToInt(CarriedIdentities::count).sum() > JOINED_RENEWALS) {
            addRenewed();
        }
        if (valid) {
            place = place.next(walk.timeS());
            gatheredBytes += wanted ? stored.bytes().length() : 0;
        }
    }

    private void store(long keptS) {
        addRenewed();
        SegmentHeader header = nextHeader(keptS);
        if (archive.segments.create(header.number(), header.encode(), segment.finish())) {
            newest = header;
            from = place;
            forgottenThroughS = null;
            for (int i = 0; i < DELETIONS_A_SEGMENT && kept < Math.min(expired, header.oldest()); i++) {
                archive.segments.delete(kept++);
            }
        } else {
            goOnFrom(archive.newest());
        }
        segment = new SegmentWriter(key);
        gatheredBytes = 0;
    }

    /** A segment is deleted only once a stored header has given it up, so one that is missing otherwise is damage. */
    private SegmentHeader nextHeader(long keptS) {
        SegmentHeader last = newest;
        if (last == null || !last.to().equals(from)) {
            // What was logged in a gap may have been backfills of any earlier time, so nothing before it is whole.
            long number = last == null ? 0 : last.number() + 1;
            return new SegmentHeader(
                    number,
                    from,
                    place,
                    number,
                    from.timeS(),
                    segment.backfillsAfter(List.of()),
                    walk.served(),
                    forgottenThroughS);
        }
        long oldest = Math.max(last.oldest(), findExpired(last, keptS));
        long wholeFromS = oldest == last.oldest() ? last.wholeFromS() : Math.max(last.wholeFromS(), expiredBeforeS);
        List<BackfillSpan> backfills = last.backfills().stream()
                .filter(span -> span.lastLoggedS() >= wholeFromS)
                .toList();
        Long forgottenS = forgottenThroughS != null ? forgottenThroughS : last.forgottenThroughS();
        return new SegmentHeader(
                last.number() + 1,
                from,
                place,
                oldest,
                wholeFromS,
                segment.backfillsAfter(backfills),
                walk.served(),
                oldest == last.oldest() ? forgottenS : null);
    }

    /** The first segment that has not expired. A search takes twenty requests, so they expire a hundredth of the time at once. */
    private long findExpired(SegmentHeader last, long keptS) {
        long neededS = last.throughS() - keptS;
        if (neededS > expiryLookedS + keptS / 100) {
            expiryLookedS = neededS;
            try {
                long beforeS = Math.min(neededS, source.neededFromS());
                expired = archive.firstReaching(beforeS, Math.min(kept, last.oldest()), last.number());
                expiredBeforeS = beforeS;
            } catch (ArchiveException e) {
                source.cannotExpire(e);
            }
        }
        return expired;
    }
}
