package dev.switchyard.core.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExpectedDiffTest {
    @ParameterizedTest
    @CsvSource({
        "egress=-20%..0%, [] {egress=-20%..0%}",
        "egress = -20 % .. 0, [] {egress=-20%..0%}",
        "egress=+.5%..+1000%, [] {egress=0.5%..1000%}",
        "tier=1=0%..5%, [] {tier=1=0%..5%}",
        "tier=gold;egress;egress, '[tier=gold, egress] {}'"
    })
    void boundsAreReadAsPeopleWriteThem(String texts, String read) {
        ExpectedDiff found = ExpectedDiff.parse(List.of(texts.split(";")));

        assertThat(found.unbounded() + " " + found.bounded()).isEqualTo(read);
    }

    @ParameterizedTest
    @CsvSource({
        "egress=20%, such as -20%..0%",
        "egress=, such as -20%..0%",
        "egress=±20%, such as -20%..0%",
        "egress=0%...5%, such as -20%..0%",
        "egress=0.8..1, 0.8 needs a % sign",
        "egress=0%..-20%, the lower bound comes first",
        "=0%..1%, cannot be empty",
        "egress;egress=0%..1%, egress twice"
    })
    void whatIsWrongIsNamed(String texts, String cause) {
        assertThatThrownBy(() -> ExpectedDiff.parse(List.of(texts.split(";"))))
                .isInstanceOfSatisfying(
                        Refusal.class, refusal -> assertThat(refusal.reason()).contains(cause));
    }
}
