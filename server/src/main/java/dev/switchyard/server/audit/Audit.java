package dev.switchyard.server.audit;

import dev.switchyard.core.ledger.reply.Differences;
import dev.switchyard.core.ledger.reply.Origin;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.ledger.reply.WindowRows;
import dev.switchyard.core.restate.Obstacle;
import dev.switchyard.core.restate.RestateHost;
import dev.switchyard.core.restate.Sweep;
import dev.switchyard.core.revision.Cut;
import dev.switchyard.core.revision.LogGaps;
import dev.switchyard.core.revision.Target;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.RowShare;
import dev.switchyard.core.spill.Page;
import dev.switchyard.core.spill.RowFiles;
import dev.switchyard.core.spill.RowGroups;
import dev.switchyard.core.spill.RowSorter;
import dev.switchyard.core.spill.Rows;
import dev.switchyard.core.spill.Source;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.Task;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Window;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Computes a final window again from the logs, with its owners or another version, and changes nothing. Both sides are sorted
 * through files, so it takes a window of any size.
 *
 * @param target one window
 */
record Audit(RemoteRestating node, Target target, @Nullable String version) {
    private static final int MOST_LISTED = (int) (Runtime.getRuntime().maxMemory() / 8192);

    /** Refuses what cannot be audited, with little work. */
    void check() {
        headerOf(node.read(target.span(), 1, Selection.NONE, 0, (block, window) -> {}));
        ownersOf(epoch()).keySet().forEach(this::buildOf);
    }

    /** @param run unlike any other's */
    AuditReport run(long run) {
        Window window = target.span();
        try (Side own = new Side(node.files());
                Side again = new Side(node.files())) {
            WindowHeader header = headerOf(node.read(
                    window, 1, Selection.of(target.tenant()), Long.MAX_VALUE, (block, first) -> own.add(block)));
            Epoch epoch = epoch();
            Map<String, String> builds = computeAgain(run, header, ownersOf(epoch), again);
            AuditReport report = AuditReport.of(
                    header,
                    builds,
                    Differences.between(window, epoch, "audit", header.asOfS(), own, again, MOST_LISTED));
            requireNoGap(report);
            return report;
        }
    }

    private WindowHeader headerOf(List<WindowRows> one) {
        WindowRows read = one.get(0);
        WindowHeader header = read.header();
        if (header == null) {
            throw Obstacle.refused(read.window() + (read.expired() ? " has expired" : " is not final yet"));
        }
        if (read.origin() != Origin.OWN) {
            throw Obstacle.refused(
                    read.window() + " is from before this cluster was restored, so its events are not all here");
        }
        return header;
    }

    private Epoch epoch() {
        return node.await(node.ledger.owners(target.span())).orElseThrow();
    }

    private Map<String, BucketSet> ownersOf(Epoch epoch) {
        return version == null ? epoch.owners() : Map.of(version, BucketSet.ALL);
    }

    private Build buildOf(String name) {
        Build build = node.builds().get(name);
        if (build == null) {
            throw Obstacle.refused(
                    name
                            + " is retired or was never deployed: deploy its build under a new name, and audit with that version");
        }
        return build;
    }

    /** Returns the ids of the builds, by version. */
    private Map<String, String> computeAgain(long run, WindowHeader header, Map<String, BucketSet> owners, Side into) {
        Map<String, Build> builds = new TreeMap<>();
        Map<String, String> ids = new TreeMap<>();
        owners.keySet().forEach(name -> builds.put(name, buildOf(name)));
        builds.forEach((name, build) -> ids.put(name, build.id()));
        Cut cut = node.cut();
        String outdated = cut.objectionTo(ids);
        if (outdated != null) {
            throw Obstacle.passing(outdated);
        }
        builds.forEach((name, build) -> {
            Task.Scope scope = new Task.Scope(target.span(), Objects.requireNonNull(owners.get(name)))
                    .of(target.tenant(), node.timeline().routing().clusterVersion());
            var recipe = new RemoteRestating.Recipe(
                    name, build, span -> header.asOfS(), target.span().sizeS(), Audits.LEAST_ROW_BYTES);
            try (Sweep sweep = node.startSweep(
                    run, recipe, Collections.nCopies(cut.cursors().size(), scope))) {
                take(sweep, scope.buckets(), RowShare.ALL, sweep.await().tableBytes(), into);
            }
        });
        return ids;
    }

    /** Halves what does not fit in memory: by bucket, and then by row. */
    private void take(Sweep sweep, BucketSet buckets, RowShare rows, long expectedBytes, Side into) {
        if ((expectedBytes <= Audits.LEAST_ROW_BYTES || buckets.size() <= 1) && fits(sweep, buckets, rows, into)) {
            return;
        }
        if (buckets.size() > 1) {
            buckets.halves().forEach(half -> take(sweep, half, rows, expectedBytes / 2, into));
        } else if (rows.halves().isEmpty()) {
            throw Obstacle.refused("computed again, " + target.span() + " has too many rows for this node's heap");
        } else {
            rows.halves().forEach(half -> take(sweep, buckets, half, 0, into));
        }
    }

    private boolean fits(Sweep sweep, BucketSet buckets, RowShare rows, Side into) {
        try {
            Bytes block = sweep.start(target.span(), buckets, rows)
                    .get()
                    .of(target.span())
                    .encode();
            into.add(target.tenant() == null ? block : RowReader.rowsOf(target.tenant(), block));
            return true;
        } catch (RestateHost.TooLarge e) {
            return false;
        }
    }

    /** A gap in a log would pass for a job's difference, and one that the ledger shares would pass for agreement. */
    private void requireNoGap(AuditReport report) {
        LogGaps gaps = new LogGaps(node.cut().unfinished(), node.settings());
        String doubt = gaps.doubtFrom(target.fromS());
        if (doubt != null && (report.differing() > 0 || gaps.alsoInLedger(target.span()))) {
            throw Obstacle.refused(report.differing() + " of " + report.rows() + " rows differ, but " + doubt);
        }
    }

    /** All the rows of one computation, which a comparison reads once. */
    private static final class Side implements Rows, AutoCloseable {
        private final RowSorter sorter;
        private final RowGroups buckets = new RowGroups(Partitioner.BUCKETS);

        Side(RowFiles files) {
            sorter = new RowSorter(files);
        }

        void add(Bytes block) {
            buckets.split(block, RowReader::bucket, (rows, bucket) -> sorter.add(bucket, rows));
        }

        @Override
        public Source<Page> pages(BucketSet wanted) {
            return sorter.pages().filter(page -> wanted.contains(page.bucket()));
        }

        @Override
        public Source<Bytes> of(String tenant) {
            return sorter.pages().map(page -> RowReader.rowsOf(tenant, page.rows()));
        }

        @Override
        public void close() {
            sorter.close();
        }
    }
}
