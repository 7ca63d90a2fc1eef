package dev.switchyard.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CpuMeterTest {
    @TempDir
    Path proc;

    @BeforeEach
    void allowTwoOfThreeCores() throws IOException {
        Files.writeString(
                Files.createDirectory(proc.resolve("self")).resolve("status"),
                "Name:\tjava\nCpus_allowed_list:\t0,2-2\n");
    }

    @Test
    void stolenTimeIsBusyAndOnlyItsOwnCoresCount() throws IOException {
        CpuMeter meter = new CpuMeter(proc, 2, () -> 0);
        writeStat("5 5 5 500 5 5 5 5 0 0");
        meter.get();
        writeStat("25 15 15 515 10 5 5 45 0 0");
        assertThat(meter.get()).isEqualTo(new CpuMeter.Reading(0.8, 0.7));
    }

    @Test
    void underAQuotaItsShareCounts() throws IOException {
        writeStat("5 5 5 500 5 5 5 5 0 0");
        assertThat(new CpuMeter(proc, 1, () -> 0.9).get()).isEqualTo(new CpuMeter.Reading(0.9, 0.9));
    }

    private void writeStat(String own) throws IOException {
        Files.writeString(
                proc.resolve("stat"),
                "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 %1$s\ncpu1 0 0 0 %2$d 0 0 0 0 0 0\ncpu2 %1$s\nintr 1 2\n"
                        .formatted(own, 1000 * own.length()));
    }
}
