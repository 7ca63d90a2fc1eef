package dev.switchyard.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ReleaseTest {
    @Test
    void theNumberIsThatOfTheJars() {
        assertThat(Path.of("pom.xml")).content().contains("<version>" + Release.NUMBER + "</version>");
    }
}
