package dev.switchyard.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.ledger.reply.Total;
import dev.switchyard.core.ledger.reply.Totals;
import dev.switchyard.core.rows.Row;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.SortedRows;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Partitioner;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SortedRowsTest {
    private static final List<String> PIECES = List.of("\0", "\1", "a", "b", "tenant-", "é", "😀", "long".repeat(31));
    private static final Comparator<String> BY_BYTES =
            Comparator.comparing(name -> name.getBytes(UTF_8), Arrays::compareUnsigned);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 5000})
    void rowsComeByTenantThenMeterWhateverTheirNamesShare(int count) {
        Random random = new Random(count);
        TreeSet<Total> expected =
                new TreeSet<>(Comparator.comparing(Total::tenant, BY_BYTES).thenComparing(Total::meter, BY_BYTES));
        while (expected.size() < count) {
            String tenant = name(random);
            BigDecimal sum = BigDecimal.valueOf(random.nextLong(), random.nextInt(30));
            Row row = new Row(tenant, name(random), null, Map.of(), 1 + expected.size(), 0, sum);
            expected.add(new Total(row, Partitioner.bucket(tenant), "v1"));
        }
        List<Total> shuffled = new ArrayList<>(expected);
        Collections.shuffle(shuffled, random);
        List<Encoder> blocks = List.of(new Encoder(), new Encoder(), new Encoder());
        for (Total row : shuffled) {
            Encoder block = blocks.get(random.nextInt(blocks.size()));
            new Amount()
                    .set(row.sum())
                    .write(block.putString(row.tenant()).putString(row.meter()).putVarint(row.count()));
        }
        assertThat(new Totals(blocks.stream().map(Encoder::bytes).toList(), Epoch.first("v1")))
                .containsExactlyElementsOf(expected);

        SortedRows sorted = new SortedRows(blocks.stream().map(Encoder::bytes).toList());
        for (int i = 1; i < count; i++) {
            RowReader before = sorted.moveTo(i - 1, sorted.reader());
            RowReader row = sorted.moveTo(i, sorted.reader());
            assertThat(RowReader.compare(before, row)).isNegative();
            assertThat(RowReader.compare(row, before)).isPositive();
            assertThat(RowReader.compare(row, sorted.moveTo(i, before))).isZero();
        }
    }

    private static String name(Random random) {
        return random.ints(1 + random.nextInt(4), 0, PIECES.size())
                .mapToObj(PIECES::get)
                .collect(Collectors.joining());
    }
}
