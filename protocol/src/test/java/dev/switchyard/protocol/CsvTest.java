package dev.switchyard.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvTest {
    @ParameterizedTest
    @ValueSource(chars = {0, '\t', ' ', 0x7f, 0x85, 0x9f})
    void aNameThatStartsWithASpaceOrAnyControlCharacterIsDefused(char first) {
        assertThat(Csv.defuse(first + "=1")).isEqualTo("'" + first + "=1");
    }
}
