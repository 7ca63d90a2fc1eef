package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
class DemoTest {
    @Test
    void demoProvesItsTotalsAndLeavesNothingBehind() {
        Cli demo = Cli.run("demo", "--json").exits(0);

        JsonNode result = demo.json();
        assertThat(result.get("exact").asBoolean()).isTrue();
        assertThat(result.at("/check/windows_unsealed").asLong()
                        + result.at("/check/windows_unchecked").asLong())
                .isZero();
        for (JsonNode owners : result.at("/check/verified")) {
            assertThat(owners.get("v1").asLong()
                            + owners.get("v2").asLong()
                            + owners.path("bad").asLong())
                    .isEqualTo(result.at("/check/events/accepted").asLong());
        }
        assertThat(result.at("/machine/vcpu_seconds").asLong())
                .isPositive()
                .isEqualTo(4 * result.at("/machine/seconds").asLong());
        assertThat(result.at("/repair/sum_before").asLong()).isEqualTo(100_000);
        assertThat(result.at("/repair/sum_after").asLong()).isEqualTo(100);
        assertThat(result.at("/repair/version_after").asLong())
                .isGreaterThan(result.at("/repair/version_before").asLong());
        assertThat(result.at("/late/0/events_by_owner").fieldNames())
                .toIterable()
                .containsExactly("v1");
        assertThat(result.at("/late/1/events_by_owner").fieldNames())
                .toIterable()
                .containsExactly("v1", "v2");
        assertThat(result.get("late")).allSatisfy(late -> {
            assertThat(late.get("accepted").asInt()).isEqualTo(1000);
            assertThat(late.get("version_after").asLong())
                    .isGreaterThan(late.get("version_before").asLong());
        });
        assertThat(demo.stderr()).containsPattern("http://127.0.0.1:\\d+/#token=");
        assertThat(ProcessHandle.current().descendants()).isEmpty();
    }
}
