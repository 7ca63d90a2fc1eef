package dev.switchyard.client.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class AmbiguousKeysHeaderTest {
    @Test
    void aKeyCannotBreakOutOfTheHeader() {
        List<String> sentences = List.of("a,b\r\nSet-Cookie: c", "Müller + 100%");

        String value = AmbiguousKeysHeader.of(sentences);

        assertThat(value).matches("[!-~]+");
        assertThat(AmbiguousKeysHeader.read(value)).isEqualTo(sentences);
    }

    @Test
    void theLongestKeysFitAProxyAndStillNameOne() {
        String value = AmbiguousKeysHeader.of(Collections.nCopies(10, "😀".repeat(1024)));

        assertThat(value).hasSizeLessThanOrEqualTo(3_000);
        assertThat(AmbiguousKeysHeader.read(value)).containsExactly("😀".repeat(250));
    }
}
