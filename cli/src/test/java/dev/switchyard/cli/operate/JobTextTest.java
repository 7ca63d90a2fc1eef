package dev.switchyard.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.worker.Build;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JobTextTest {
    @Test
    void aShortSettingIsWholeAndALongOneIsCut() {
        Build build = new Build("v1-b1", null, Map.of("meters", "x".repeat(60_000), "scale", "1000"));

        assertThat(JobText.of(build))
                .isEqualTo("stock meters=" + "x".repeat(32) + "... (60,000 characters, all in --json) scale=1000");
    }

    @Test
    void manySettingsAreCounted() {
        Map<String, String> prices =
                IntStream.range(1000, 6000).boxed().collect(Collectors.toMap(i -> "price" + i, i -> "1"));

        assertThat(JobText.of(new Build("v1-b1", null, prices)))
                .startsWith("stock price1000=1 ")
                .endsWith(" more settings")
                .hasSizeLessThan(160);
    }
}
