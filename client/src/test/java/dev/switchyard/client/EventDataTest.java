package dev.switchyard.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.cloudevents.RestCheck;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EventDataTest {
    private static final List<String> KEYS =
            List.of("", "\0", "a", "a\0", "é\"", "data", "k".repeat(245), "k".repeat(300));
    private static final List<Object> VALUES = List.of(
            "", "}\\\n😀", -7L, 1e21, new BigDecimal("1E+3"), true, "x".repeat(300), Map.of("a", Map.of()), List.of(1));

    @Test
    void aNodeAcceptsAnyValidData() {
        Random random = new Random(1);
        RestCheck check = new RestCheck();
        EventBatch batch = new EventBatch();

        for (int round = 0; round < 2000; round++) {
            Map<String, Object> data = new HashMap<>();
            for (int key = random.nextInt(4); key > 0; key--) {
                data.put(KEYS.get(random.nextInt(KEYS.size())), VALUES.get(random.nextInt(VALUES.size())));
            }
            for (int key = round % 20 == 0 ? 254 : 0; key > 0; key--) {
                data.put("n" + key, key);
            }
            batch.clear();
            batch.add(new UsageEvent("t", "m", "s", "i", Instant.EPOCH, BigDecimal.ONE, data));
            EventReader sent = new EventReader(batch.encoded());
            assertThat(sent.next()).isTrue();
            assertThat(check.problem(sent)).as("%s", data).isNull();
        }
    }
}
