package dev.switchyard.cli.operate;

import dev.switchyard.cli.Table;
import dev.switchyard.core.impact.Impact;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An {@link Impact} for a terminal. */
final class ImpactText {
    private static final int METERS_SHOWN = 40;
    private static final int MOVERS_SHOWN = 3;

    private ImpactText() {}

    static String of(Impact impact) {
        List<Impact.Meter> shown = impact.summary().stream()
                .sorted(Comparator.comparing(meter -> meter.differing() == 0))
                .limit(METERS_SHOWN)
                .toList();
        Table meters = new Table("METER", "ROWS", "DIFFER", "BEFORE", "AFTER", "CHANGE");
        Table movers = new Table("METER", "MOVES MOST", "CHANGE");
        for (Impact.Meter meter : shown) {
            meters.row(
                    meter.meter(),
                    meter.rows(),
                    meter.differing(),
                    plain(meter.before()),
                    plain(meter.after()),
                    percent(meter));
            impact.movers().stream()
                    .filter(mover -> mover.meter().equals(meter.meter()))
                    .limit(MOVERS_SHOWN)
                    .forEach(mover -> movers.row(mover.meter(), mover.tenant(), signed(mover.change())));
        }
        return (shown.isEmpty() ? "" : "\n" + meters)
                + (shown.size() < impact.summary().size() ? "--json has every meter.\n" : "")
                + (impact.movers().isEmpty() ? "" : "\n" + movers + "\n");
    }

    private static @Nullable String percent(Impact.Meter meter) {
        BigDecimal change = meter.after().subtract(meter.before());
        return meter.before().signum() == 0
                ? null
                : signed(change.movePointRight(2).divide(meter.before().abs(), new MathContext(4))) + "%";
    }

    private static String signed(BigDecimal amount) {
        return (amount.signum() > 0 ? "+" : "") + plain(amount);
    }

    private static String plain(BigDecimal amount) {
        return amount.stripTrailingZeros().toPlainString();
    }
}
