package dev.switchyard.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DurationsTest {
    @ParameterizedTest
    @ValueSource(strings = {"6M", " 1M ", "1M15d", "6mo", "1y"})
    void whatCouldMeanMonthsIsRefused(String text) {
        assertThatIllegalArgumentException().isThrownBy(() -> Durations.parse(text));
    }

    @ParameterizedTest
    @CsvSource({"6m, 360000", "500MS, 500", "1H30m, 5400000", "2D, 172800000"})
    void otherUnitsMayBeInEitherCase(String text, long millis) {
        assertThat(Durations.parse(text).toMillis()).isEqualTo(millis);
    }
}
