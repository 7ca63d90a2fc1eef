package dev.switchyard.core.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.ledger.reply.Sealing;
import dev.switchyard.protocol.Settings;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchiveReportTest {
    private static final Settings SETTINGS = Settings.of(List.of(60L, 3600L), 900, 300, 2, 1);

    @ParameterizedTest
    @CsvSource({"3299, 4500, false", "3300, 4500, true", "3299, 4499, true", "3300, 8100, false"})
    void itWarnsWhileAnUnsealedWindowHasEventsFromBeforeTheArchive(long sinceS, long sealedS, boolean warns) {
        Sealing sealing = new Sealing(Map.of("v1", sealedS), Map.of(), List.of(), List.of());
        assertThat(ArchiveReport.beginsTooLate(Instant.ofEpochSecond(sinceS), sealing, SETTINGS)
                        .isPresent())
                .isEqualTo(warns);
    }
}
