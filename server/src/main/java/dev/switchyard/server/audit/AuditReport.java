package dev.switchyard.server.audit;

import dev.switchyard.core.ledger.reply.Comparison;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.protocol.Durations;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A window computed again from the log, beside what the ledger holds, both as of the same log time.
 *
 * @param builds the build with which each version was computed again
 * @param differences the largest first, and as many as the heap has room for; {@code other} is the new computation
 */
public record AuditReport(
        String window,
        Instant start,
        long version,
        boolean sealed,
        Instant asOf,
        Map<String, String> builds,
        int rows,
        int differing,
        List<Difference> differences) {
    /** Sums are plain decimal strings. */
    public record Difference(
            String tenant,
            String meter,
            String owner,
            long ownerCount,
            String ownerSum,
            long otherCount,
            String otherSum,
            @Nullable String detail) {}

    static AuditReport of(WindowHeader header, Map<String, String> builds, Comparison comparison) {
        List<Difference> differences = comparison.largest().stream()
                .map(row -> new Difference(
                        row.tenant(),
                        row.meter(),
                        row.owner(),
                        row.ownerCount(),
                        plain(row.ownerSum()),
                        row.otherCount(),
                        plain(row.otherSum()),
                        row.detail()))
                .toList();
        return new AuditReport(
                Durations.format(header.window().sizeS()),
                Instant.ofEpochSecond(header.window().startS()),
                header.version(),
                header.sealed(),
                Instant.ofEpochSecond(header.asOfS()),
                builds,
                comparison.rows(),
                comparison.differing(),
                differences);
    }

    private static String plain(BigDecimal sum) {
        return sum.stripTrailingZeros().toPlainString();
    }
}
