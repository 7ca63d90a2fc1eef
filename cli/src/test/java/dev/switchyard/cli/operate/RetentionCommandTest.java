package dev.switchyard.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.cli.Switchyard;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetentionCommandTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "--window=1h=6M",
                "--window=1m=6m",
                "--window=10s=1M",
                "--log=1M",
                "--remember=2M",
                "--log=3m",
                "--log=06m",
                "--remember=12m"
            })
    void aTimeThatCouldMeanMonthsIsAWrongCall(String option, @TempDir Path dir) {
        StringWriter said = new StringWriter();
        PrintWriter out = new PrintWriter(said);

        assertThat(Switchyard.run(out, out, "retention", option, "--dir", dir.toString()))
                .isEqualTo(2);
        assertThat(said.toString()).contains("could mean months");
    }
}
