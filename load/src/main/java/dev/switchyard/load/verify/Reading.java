package dev.switchyard.load.verify;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.switchyard.client.api.Row;
import dev.switchyard.load.generate.Population;
import dev.switchyard.protocol.Window;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The rows of one reply, for a range of series. Each row is checked against the window's owners as it arrives, and its
 * owner's rule is undone, so that what is left compares with what was sent.
 */
public final class Reading implements Consumer<Row> {
    final int fromSeries;
    final int toSeries;
    /** Count and units of each series. */
    final long[] totals;

    final Map<String, Long> eventsByOwner = new TreeMap<>();
    private final Window window;
    private final Population population;
    private final List<String> owners;
    private final Map<String, BigDecimal> scales;
    private final Violations violations;

    /** @param owners by bucket */
    Reading(Window window, int fromSeries, int toSeries, List<String> owners, Rules rules, Violations violations) {
        this.window = window;
        this.fromSeries = fromSeries;
        this.toSeries = toSeries;
        this.owners = owners;
        this.violations = violations;
        population = rules.population();
        scales = rules.scales();
        totals = new long[2 * (toSeries - fromSeries)];
    }

    @Override
    public void accept(Row row) {
        int series = population.series(row.tenant(), row.meter());
        if (series < 0) {
            if (population.claims(row.tenant())) {
                wrong(row, "was never sent");
            }
        } else if (series < fromSeries || series >= toSeries) {
            // A sliced tenant may lie in this part's buckets, and has a read of its own.
            if (series >= population.slicedSeries() || toSeries < population.seriesCount()) {
                wrong(row, "was not asked for");
            }
        } else if (row.bucket() != population.bucket(series)) {
            wrong(row, "belongs in bucket " + population.bucket(series));
        } else if (!row.owner().equals(owners.get(row.bucket()))) {
            wrong(row, "is in a bucket that " + owners.get(row.bucket()) + " owns");
        } else {
            keep(row, 2 * (series - fromSeries));
        }
    }

    private void keep(Row row, int at) {
        if (totals[at] != 0 || row.count() <= 0) {
            wrong(row, "is repeated or counts nothing");
        }
        totals[at] += row.count();
        eventsByOwner.merge(row.owner(), row.count(), Long::sum);
        BigDecimal scale = scales.get(row.owner());
        try {
            BigDecimal sent = scale == null ? row.sum() : row.sum().divide(scale);
            totals[at + 1] += sent.movePointRight(population.decimals()).longValueExact();
        } catch (ArithmeticException e) {
            wrong(row, "has a sum that its owner's rule cannot give");
        }
    }

    private void wrong(Row row, String why) {
        violations.add(window + ": " + row + " " + why);
    }

    long digest() {
        return Hashing.komihash5_0().hashStream().putLongArray(totals).getAsLong();
    }
}
