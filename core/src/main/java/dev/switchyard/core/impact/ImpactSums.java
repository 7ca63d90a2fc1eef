package dev.switchyard.core.impact;

import dev.switchyard.core.rows.Row;
import dev.switchyard.core.rows.RowFolder;
import dev.switchyard.core.rows.RowKey;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.spill.Page;
import dev.switchyard.core.spill.RowFiles;
import dev.switchyard.core.spill.RowSorter;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Adds up an {@link Impact} in bounded memory. Its sums are themselves rows, in parts that add up in any order, so a part can be stored
 * or made on another node.
 */
public final class ImpactSums implements AutoCloseable {
    private static final int MOVERS_OF_A_METER = 10;
    private static final int MOST_WAITING_BYTES = 16 << 20;
    private static final int PART_BYTES = 256 * 1024;
    private static final Comparator<Impact.Mover> LARGEST_FIRST = Comparator.comparing(
                    (Impact.Mover mover) -> mover.change().abs())
            .reversed()
            .thenComparing(Impact.Mover::tenant);

    /** A meter's sums over all tenants. They are rows of the empty name, which no tenant has. */
    private enum Total {
        BEFORE,
        AFTER,
        DIFFERING
    }

    private final RowSorter sorter;
    private final Consumer<Bytes> onPart;
    private RowTable waiting = new RowTable();

    /** @param onPart hears of each part that it makes */
    public ImpactSums(RowFiles files, Consumer<Bytes> onPart) {
        this.onPart = onPart;
        sorter = new RowSorter(files);
    }

    public void add(Sides sides) {
        Sides.Read rows = sides.read();
        rows.all().forEach(row -> {
            add(Total.BEFORE, row, amountOf(row.before()));
            add(Total.AFTER, row, amountOf(row.after()));
        });
        rows.differing().forEach(row -> {
            add(Total.DIFFERING, row, BigDecimal.ZERO);
            add(row.name().tenant(), row, Map.of(), amountOf(row.after()).subtract(amountOf(row.before())));
        });
        if (waiting.memoryBytes() > MOST_WAITING_BYTES) {
            flush();
        }
    }

    private static BigDecimal amountOf(@Nullable Row row) {
        return row == null || row.value() == null ? BigDecimal.ZERO : row.value();
    }

    private void add(Total total, Sides.Change row, BigDecimal amount) {
        add("", row, Map.of("total", total.name()), amount);
    }

    private void add(String tenant, Sides.Change row, Map<String, String> dimensions, BigDecimal amount) {
        Bytes series = new RowKey(row.name().meter(), Aggregate.SUM, new TreeMap<>(dimensions), null).seriesOf(tenant);
        waiting.add(series.array(), series.offset(), series.length(), 1, new Amount().set(amount));
    }

    /** Makes parts of all that has been added since the last. */
    public void flush() {
        Page.cut(waiting.encode(), PART_BYTES).forEach(part -> {
            addPart(part);
            onPart.accept(part);
        });
        waiting = new RowTable();
    }

    /** One that another has made. */
    public void addPart(Bytes part) {
        sorter.add(0, part);
    }

    public Impact result() {
        flush();
        Map<String, Map<Total, Row>> totals = new TreeMap<>();
        Map<String, NavigableSet<Impact.Mover>> movers = new TreeMap<>();
        RowFolder folder = new RowFolder(row -> {
            if (row.tenant().isEmpty()) {
                totals.computeIfAbsent(row.meter(), first -> new EnumMap<>(Total.class))
                        .put(Total.valueOf(row.dimensions().getOrDefault("total", "")), row);
                return;
            }
            NavigableSet<Impact.Mover> most =
                    movers.computeIfAbsent(row.meter(), first -> new TreeSet<>(LARGEST_FIRST));
            most.add(new Impact.Mover(row.tenant(), row.meter(), row.count(), row.sum()));
            if (most.size() > MOVERS_OF_A_METER) {
                most.pollLast();
            }
        });
        sorter.pages().forEach(page -> {
            for (RowReader row = new RowReader(page.rows()); row.next(); ) {
                folder.add(row);
            }
        });
        return new Impact(
                totals.entrySet().stream()
                        .map(each -> meter(each.getKey(), each.getValue()))
                        .toList(),
                movers.values().stream().flatMap(Set::stream).toList());
    }

    private static Impact.Meter meter(String name, Map<Total, Row> totals) {
        Row before = totals.get(Total.BEFORE);
        Row differing = totals.get(Total.DIFFERING);
        return new Impact.Meter(
                name,
                before == null ? 0 : before.count(),
                differing == null ? 0 : differing.count(),
                amountOf(before),
                amountOf(totals.get(Total.AFTER)));
    }

    @Override
    public void close() {
        sorter.close();
    }
}
