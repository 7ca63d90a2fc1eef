package dev.switchyard.core.partition;

import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.core.block.ScannedRun;
import dev.switchyard.core.partition.IdentityLookup.Search;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Widths;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Looks up a run's identities wherever they can be. When a bucket is widened, its identities stay in the logs that accepted
 * them, so those are asked too, until they have forgotten all from that time. See {@code journal/wider-spread.md}.
 */
final class WideLookup {
    /** A search of this log's disk, for a run that has the other logs' answers already. */
    private record AfterInquiry(Inquiry inquiry, Search disk) implements Search {
        @Override
        public void run() {
            disk.run();
        }
    }

    private final int ownLog;
    private final IdentityLookup own;
    private final Map<Integer, FormerLog> formerLogs = new TreeMap<>();
    /** Of the run that is being judged; null if none of its events was ever another log's. */
    private @Nullable Inquiry inquiry;

    WideLookup(int ownLog, IdentityLookup own) {
        this.ownLog = ownLog;
        this.own = own;
    }

    /** Those under which the former logs hold identities. */
    List<KeySeeds> earlierKeys() {
        return formerLogs.isEmpty()
                ? List.of()
                : formerLogs.values().stream()
                        .flatMap(log -> log.lastAnswer().keys().stream())
                        .toList();
    }

    /**
     * As {@link IdentityLookup#find}.
     *
     * @param identities the run's, and then the same under each of {@code keys}
     */
    @Nullable
    Search find(
            ScannedRun run,
            Fingerprints identities,
            List<KeySeeds> keys,
            Partitioner partitioner,
            boolean[] found,
            @Nullable Search finished) {
        Search disk = finished;
        inquiry = null;
        if (finished instanceof Inquiry answered) {
            inquiry = answered;
            disk = null;
        } else if (finished instanceof AfterInquiry both) {
            inquiry = both.inquiry;
            disk = both.disk;
        }
        Widths widths = partitioner.widths();
        if (!widths.isEmpty() && (inquiry == null || inquiry.isOutdated(widths, keys))) {
            inquiry = inquire(run, identities, keys, partitioner);
            if (inquiry != null && inquiry.hasQuestions()) {
                return inquiry;
            }
        }
        Search search = own.find(identities, found, disk);
        if (inquiry == null) {
            return search;
        }
        inquiry.markFound(found);
        return search == null ? null : new AfterInquiry(inquiry, search);
    }

    /** Whether a log that may hold the event's identity has not said. */
    boolean isUnanswered(int event) {
        return inquiry != null && inquiry.isUnanswered(event);
    }

    /** As {@link IdentityLookup#forgottenThroughS}, for the event's former logs. */
    long formerlyForgottenThroughS(int event) {
        return inquiry == null ? Long.MIN_VALUE : inquiry.forgottenThroughS(event);
    }

    /** As {@link IdentityLookup#rememberedSinceS}, for all the former logs of the run's events. */
    long formerlyRememberedSinceS() {
        return inquiry == null ? Long.MIN_VALUE : inquiry.rememberedSinceS();
    }

    private @Nullable Inquiry inquire(
            ScannedRun run, Fingerprints identities, List<KeySeeds> keys, Partitioner partitioner) {
        Widths widths = partitioner.widths();
        Inquiry made = null;
        for (int event = 0; event < run.count(); event++) {
            int bucket = run.tenantsBucket(event);
            if (widths.of(bucket) == 1) {
                continue;
            }
            long idHash = run.idHash(event);
            if (partitioner.logAtWidth(bucket, idHash, widths.of(bucket)) != ownLog) {
                continue;
            }
            for (int earlier = widths.ever(bucket) - widths.of(bucket); earlier != 0; earlier &= earlier - 1) {
                int log = partitioner.logAtWidth(bucket, idHash, Integer.lowestOneBit(earlier));
                if (log == ownLog) {
                    continue;
                }
                made = made == null ? new Inquiry(widths, keys, identities.size() / (1 + keys.size())) : made;
                FormerLog former = formerLogs.computeIfAbsent(log, FormerLog::new);
                if (former.lastAnswer().forgottenBeforeS() > widths.sinceS(bucket)) {
                    made.mayBeForgottenThrough(event, former.lastAnswer().forgottenThroughS());
                } else {
                    made.add(former, event, identities);
                }
            }
        }
        return made;
    }
}
