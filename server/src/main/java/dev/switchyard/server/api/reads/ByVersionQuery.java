package dev.switchyard.server.api.reads;

import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.spill.Page;
import dev.switchyard.core.spill.RowSorter;
import dev.switchyard.core.spill.Source;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import dev.switchyard.server.ledger.WindowRead;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** One window's rows, added up over all tenants for each owner. It is for charts, and not for invoices. */
record ByVersionQuery(Window window) implements RowReads.Query {
    /** Senders choose meters' names. Those that sort first are kept, so one that was dropped never returns with a part of its sum. */
    private static final int MOST_METERS = 100;

    private record Total(String version, long count, Map<String, String> sums) {}

    private static final class Adder {
        final TreeMap<String, BigDecimal> sums = new TreeMap<>();
        long count;

        void add(RowReader row) {
            count += row.count();
            if (row.aggregate() == Aggregate.SUM) {
                sums.merge(row.meter(), row.sum().toBigDecimal(), BigDecimal::add);
                if (sums.size() > MOST_METERS) {
                    sums.pollLastEntry();
                }
            }
        }

        Total of(String version) {
            Map<String, String> spelled = new TreeMap<>();
            sums.forEach(
                    (meter, sum) -> spelled.put(meter, sum.stripTrailingZeros().toPlainString()));
            return new Total(version, count, spelled);
        }
    }

    @Override
    public List<WindowRun> runs() {
        return List.of(WindowRun.of(window));
    }

    @Override
    public Selection rows() {
        return Selection.ALL;
    }

    @Override
    public void sort(int number, Bytes block, RowSorter sorter) {
        sorter.addUnique(0, block);
    }

    @Override
    public Source<Bytes> render(List<WindowRead> windows, RowSorter sorted) {
        if (WindowReply.headerOf(windows.get(0).rows(), false) == null) {
            return Source.of(List.of(WindowQuery.PENDING.body()));
        }
        Epoch owners = Objects.requireNonNull(windows.get(0).owners());
        Map<String, Adder> adders = new TreeMap<>();
        Source<Page> pages = sorted.pages();
        for (Page page; (page = pages.next()) != null; ) {
            for (RowReader row = new RowReader(page.rows()); row.next(); ) {
                adders.computeIfAbsent(owners.owner(row.bucket()), version -> new Adder())
                        .add(row);
            }
        }
        List<Total> totals = adders.entrySet().stream()
                .map(each -> each.getValue().of(each.getKey()))
                .toList();
        return Source.of(List.of(Json.encode(Map.of("versions", totals))));
    }
}
