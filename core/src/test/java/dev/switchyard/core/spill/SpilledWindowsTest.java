package dev.switchyard.core.spill;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.rows.RowDifference;
import dev.switchyard.core.rows.RowKey;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.rows.RowShare;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.core.rows.WindowTables;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Window;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpilledWindowsTest {
    private static final long FIRST_S = 1_800_000_000;

    @ParameterizedTest
    @CsvSource({"1, 200000, 150000", "60, 3000, 200000", "40000, 50, 20000", "3, 1, 0"})
    void anyPieceHasWhatAddingItsRowsUpInMemoryGives(int windows, int tenants, int rows) {
        Random random = new Random(windows);
        HeapFiles files = new HeapFiles();
        WindowTables expected = new WindowTables(60);
        SpilledWindows spilled;
        try (SpilledWindows.Writer writer = new SpilledWindows.Writer(new Window(60L * windows, FIRST_S), 60, files)) {
            for (int left = rows; left > 0; left -= 50) {
                Encoder block = new Encoder();
                for (int i = 0; i < 50; i++) {
                    Bytes series = new RowKey("m", Aggregate.SUM, new TreeMap<>(), null)
                            .seriesOf("a rather long name " + random.nextInt(tenants));
                    RowReader.write(
                            block,
                            series.array(),
                            series.offset(),
                            series.length(),
                            1,
                            new Amount().set(random.nextInt(), 0));
                }
                long timeS = FIRST_S + random.nextInt(60 * windows);
                writer.add(timeS, block.bytes());
                expected.add(timeS, block.bytes());
            }
            spilled = writer.finish();
        }

        for (int piece = 0; piece < 6; piece++) {
            int first = piece == 0 ? 0 : random.nextInt(windows);
            Window span = new Window(
                    60L * (piece == 0 ? windows : 1 + random.nextInt(windows - first)), FIRST_S + 60L * first);
            int least = random.nextInt(Partitioner.BUCKETS);
            BucketSet buckets = piece == 0
                    ? BucketSet.ALL
                    : BucketSet.of(IntStream.range(least, Math.min(Partitioner.BUCKETS, least + 700)));
            RowShare share = piece == 5 ? RowShare.ALL.halves().get(1) : RowShare.ALL;
            WindowTables found = new WindowTables(60);
            found.addAll(Objects.requireNonNull(spilled.read(span, buckets, share, Long.MAX_VALUE)));
            for (long startS = FIRST_S; startS < FIRST_S + 60L * windows; startS += 60) {
                Window window = new Window(60, startS);
                RowTable wanted = new RowTable();
                if (startS >= span.startS() && startS < span.endS()) {
                    wanted.addAll(share.of(RowReader.rowsWhere(
                            row -> buckets.contains(row.bucket()),
                            expected.of(window).encode())));
                }
                assertThat(RowDifference.between(wanted, found.of(window)).length())
                        .isZero();
            }
        }
        assertThat(spilled.read(new Window(60L * windows, FIRST_S), BucketSet.ALL, RowShare.ALL, 1000) == null)
                .isEqualTo(rows > 0);
        spilled.close();
        assertThat(files.count()).isZero();
    }
}
