package dev.switchyard.core.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.math.BigDecimal;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RowSumsTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void itAddsUpAsATableDoesThroughOverflowsScalesAndMissingAmounts() {
        RowSums sums = new RowSums();
        for (int round = 0; round < 300; round++) {
            Bytes block = rows(random.nextInt(200), true);
            RowTable expected = tableOf(block);

            Bytes summed = sums.of(block);

            assertThat(RowDigest.of(summed).rows()).isEqualTo(expected.size());
            assertThat(RowDifference.between(expected, tableOf(summed)).isEmpty())
                    .isTrue();
        }
    }

    @Test
    void addingUpKeepsADigestAndOneMoreRowChangesIt() {
        for (int round = 0; round < 300; round++) {
            Bytes block = rows(random.nextInt(200), false);
            RowDigest digest = RowDigest.of(block);

            assertThat(RowDigest.of(tableOf(block).encode()).hash()).isEqualTo(digest.hash());
            assertThat(digest.plus(RowDigest.of(rows(1, true))).against(digest).hash())
                    .isNotZero();
        }
    }

    private static RowTable tableOf(Bytes block) {
        RowTable table = new RowTable();
        table.addAll(block);
        return table;
    }

    private Bytes rows(int count, boolean extreme) {
        Encoder out = new Encoder();
        for (int i = 0; i < count; i++) {
            Amount amount = switch (random.nextInt(extreme ? 9 : 6)) {
                case 0 -> new Amount();
                case 6 -> new Amount().set(random.nextLong(), random.nextInt(2));
                case 7 -> new Amount().set(random.nextInt(), Amount.MAX_NARROW_SCALE);
                case 8 -> new Amount().set(BigDecimal.valueOf(random.nextLong(), 30));
                default -> new Amount().set(random.nextInt(), random.nextInt(4));
            };
            out.putString("tenant".repeat(random.nextInt(4)) + random.nextInt(8))
                    .putString("m" + random.nextInt(2));
            new RowState()
                    .set(1 + random.nextInt(300), amount)
                    .declared(random.nextInt(20) == 0)
                    .write(out);
        }
        return out.bytes();
    }
}
