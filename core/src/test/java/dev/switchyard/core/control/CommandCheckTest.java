package dev.switchyard.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Settings;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** These texts become the names of JSON fields in control's log, where one that cannot be read back stops every node. */
class CommandCheckTest {
    private static final Settings SETTINGS = Settings.of(List.of(10L, 60L), 30, 30, 2, 1);

    @Test
    void boundsNeedANameThatAMeterCanHave() {
        assertThat(objectionTo(rampWithBoundsOn("a\ud83d"))).contains("half of a surrogate pair");
        assertThat(objectionTo(rampWithBoundsOn("a".repeat(60_000)))).contains("1024 bytes");
        assertThat(objectionTo(rampWithBoundsOn("a\ud83d\ude00"))).isEmpty();
    }

    @Test
    void aSettingsKeyMustBeWholeText() {
        assertThat(objectionTo(deployWithSetting("a\ud83d"))).contains("half of a surrogate pair");
        assertThat(objectionTo(deployWithSetting("a\ud83d\ude00"))).isEmpty();
    }

    @Test
    void aTokenInThePlaceOfItsNameNeverReachesTheLog() {
        String token = "sy_" + "0123456789abcdef".repeat(3);

        assertThat(objectionTo(Map.of("command", "revoke_token", "name", token)))
                .contains("name")
                .doesNotContain(token);
        assertThat(objectionTo(
                        Map.of("command", "create_token", "name", token, "sha256", "0".repeat(64), "role", "READ")))
                .contains("name")
                .doesNotContain(token);
        assertThat(objectionTo(Map.of("command", "revoke_token", "name", "sy_sender")))
                .isEmpty();
    }

    private static Map<String, Object> rampWithBoundsOn(String meter) {
        return Map.of("command", "ramp_start", "version", "v2", "expect_diff", List.of(meter + "=-20%..0%"));
    }

    private static Map<String, Object> deployWithSetting(String key) {
        return Map.of("command", "deploy", "version", "v2", "settings", Map.of(key, "1"));
    }

    private static String objectionTo(Map<String, Object> command) {
        Outcome refusal = CommandCheck.invalid(Json.MAPPER.convertValue(command, Command.class), SETTINGS);
        return refusal == null ? "" : refusal.message();
    }
}
