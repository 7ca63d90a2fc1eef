package dev.switchyard.server.api;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.CommandCheck;
import dev.switchyard.core.ledger.reply.AdjustmentSpan;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.http.Problem;
import dev.switchyard.server.ledger.LedgerClient;
import dev.switchyard.server.ledger.RowSink;
import dev.switchyard.transport.Futures;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Any text has a bucket, so a mistyped name would pin some other bucket and leave the tenant that was meant to chance. */
record KnownTenants(LedgerClient ledger, Settings settings, LongSupplier logTimeS) {
    /** Of each size. In hours, that is over a billing month. */
    private static final int WINDOWS_SEARCHED = 1000;

    private static final int NEWEST_WINDOWS = 24;
    private static final int MOST_NAMED = 10;

    /** Ends a read at its first row, with {@link RowSink.TooLarge}. */
    private static final RowSink UNTIL_A_ROW = new RowSink() {
        @Override
        public void add(int window, Bytes block) {
            throw new TooLarge();
        }

        @Override
        public long limitBytes() {
            return PAGE_BYTES;
        }
    };

    /** Fails if the command names a tenant that has no usage. A malformed command is left to control, which says more. */
    CompletableFuture<Void> require(Command command) {
        List<String> named = namedBy(command).distinct().toList();
        CompletableFuture<Void> looked = CompletableFuture.completedFuture(null);
        if (named.isEmpty() || CommandCheck.invalid(command, settings) != null) {
            return looked;
        }
        // One at a time, so that a thousand names do not crowd out other readers.
        List<String> unseen = new ArrayList<>();
        for (String tenant : named) {
            looked = looked.thenCompose(before -> unseen.size() > MOST_NAMED
                    ? CompletableFuture.completedFuture(null)
                    : hasUsage(tenant).thenAccept(has -> unseen.addAll(has ? List.of() : List.of(tenant))));
        }
        return looked.thenRun(() -> refuse(unseen));
    }

    /** How many other tenants have usage in these tenants' buckets, in the newest windows of any size. */
    CompletableFuture<OptionalInt> neighboursOf(List<String> tenants) {
        if (tenants.isEmpty()) {
            return CompletableFuture.completedFuture(OptionalInt.empty());
        }
        Set<String> found = new HashSet<>();
        RowSink names = new RowSink() {
            @Override
            public void add(int window, Bytes block) {
                for (RowReader row = new RowReader(block); row.next(); ) {
                    found.add(row.tenant());
                }
            }

            @Override
            public long limitBytes() {
                return Long.MAX_VALUE;
            }
        };
        Selection buckets = new Selection(null, BucketSet.of(tenants.stream().mapToInt(Partitioner::bucket)));
        CompletableFuture<?> read = CompletableFuture.completedFuture(null);
        for (long sizeS : settings.windowsS()) {
            Window first = Window.containing(sizeS, logTimeS.getAsLong() - NEWEST_WINDOWS * sizeS);
            read = read.thenCompose(before -> ledger.read(first, NEWEST_WINDOWS, buckets, names));
        }
        return read.thenApply(all -> {
            tenants.forEach(found::remove);
            return OptionalInt.of(found.size());
        });
    }

    private static Stream<String> namedBy(Command command) {
        if (command instanceof Command.RampSet set) {
            return Stream.concat(set.first().stream(), set.last().stream());
        }
        return command instanceof Command.RampStart start
                ? Stream.concat(start.first().stream(), start.last().stream())
                : Stream.of();
    }

    private static void refuse(List<String> unseen) {
        if (unseen.isEmpty()) {
            return;
        }
        String names = unseen.stream()
                .limit(MOST_NAMED)
                .map(name -> "'" + name + "'")
                .collect(Collectors.joining(", ", "", unseen.size() > MOST_NAMED ? " and more" : ""));
        String cause = unseen.stream().anyMatch(name -> name.contains(","))
                ? "A comma is part of the name, so repeat the option for each tenant."
                : "Names are compared exactly.";
        throw Problem.badRequest(
                "no recent final window has usage of %s. %s For a tenant that has yet to send, add --allow-unseen, or over HTTP allow_unseen=true"
                        .formatted(names, cause));
    }

    private CompletableFuture<Boolean> hasUsage(String tenant) {
        CompletableFuture<Boolean> found = CompletableFuture.completedFuture(false);
        for (long sizeS : settings.windowsS()) {
            found = found.thenCompose(has -> has ? CompletableFuture.completedFuture(true) : hasRows(tenant, sizeS));
        }
        return found.thenCompose(has -> has ? CompletableFuture.completedFuture(true) : hasAdjustments(tenant));
    }

    private CompletableFuture<Boolean> hasRows(String tenant, long sizeS) {
        long untilS = Window.containing(sizeS, logTimeS.getAsLong()).endS();
        long fromS = Math.max(0, untilS - WINDOWS_SEARCHED * sizeS);
        return ledger.read(
                        new Window(sizeS, fromS), (int) ((untilS - fromS) / sizeS), Selection.of(tenant), UNTIL_A_ROW)
                .thenApply(none -> false)
                .exceptionallyCompose(failure -> Futures.cause(failure) instanceof RowSink.TooLarge
                        ? CompletableFuture.completedFuture(true)
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<Boolean> hasAdjustments(String tenant) {
        long sizeS = settings.smallestS();
        long untilS = Window.containing(sizeS, logTimeS.getAsLong()).endS();
        return ledger.adjustmentsOf(
                        new AdjustmentSpan(new Window(sizeS, 0), untilS, Selection.of(tenant), Long.MAX_VALUE, null))
                .thenApply(page -> !page.blocks().isEmpty());
    }
}
