package dev.switchyard.server.api.reads;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.spill.Page;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Partitioner;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RowsJsonTest {
    private static final List<String> NAMES = List.of("a", "tenant-17", "é😀", "a\"b", "a\\", "a\n", "\0", " ");
    private static final long[] DIGITS = {0, 1, -1, 10, -1500, 1_000_000, Long.MAX_VALUE, Long.MIN_VALUE};

    @Test
    void everyRowReadsBackWhateverItsNamesAndNumbers() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        Encoder rows = new Encoder();
        List<Map<String, Object>> expected = new ArrayList<>();
        for (int i = 0; i < 5000; i++) {
            String tenant = NAMES.get(random.nextInt(NAMES.size()));
            String meter = NAMES.get(random.nextInt(3)) + i;
            long digits = random.nextBoolean()
                    ? DIGITS[random.nextInt(DIGITS.length)]
                    : random.nextLong() >> random.nextInt(64);
            int scale = random.nextInt(22);
            BigDecimal sum = BigDecimal.valueOf(digits, scale);
            long count = 1 + (random.nextLong() >>> random.nextInt(20, 64));
            Encoder series = new Encoder().putString(tenant).putString(meter);
            Amount amount = scale <= Amount.MAX_NARROW_SCALE ? new Amount().set(digits, scale) : new Amount().set(sum);
            RowReader.write(rows, series.array(), 0, series.size(), count, amount);
            int bucket = Partitioner.bucket(tenant);
            expected.add(Map.of(
                    "tenant",
                    tenant,
                    "meter",
                    meter,
                    "bucket",
                    bucket,
                    "owner",
                    "v" + bucket % 2,
                    "count",
                    count,
                    "sum",
                    sum.stripTrailingZeros().toPlainString(),
                    "without_value",
                    0));
        }
        JsonParts json = new JsonParts();
        Encoder text = new Encoder();
        json.parts(json.object(
                        Map.of("status", "final"),
                        json.array("totals", json.rows(Page.cut(rows.bytes(), 999), bucket -> "v" + bucket % 2))))
                .forEach(text::putRaw);

        JsonNode wanted = Json.MAPPER.readTree(Json.MAPPER.writeValueAsBytes(expected));
        assertThat(Json.MAPPER.readTree(text.bytes().copy()).get("totals")).isEqualTo(wanted);
    }
}
