package dev.switchyard.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Settings;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SnapshotScheduleTest {
    /** With a grace of 2 s and a flush every 15 s, a snapshot falls 3 s after a multiple of 15. */
    @ParameterizedTest
    @CsvSource({
        "1, 1, 256, false, 138",
        "1, 0, 256, false, 78",
        "50, 1, 1024, false, 108",
        "50, 0, 1024, false, 63",
        "4000, 1, 1024, false, 138",
        "1, 0, 1024, true, 513",
        "1, 0, 1, false, 513",
        "1, 1, 1, false, 603"
    })
    void aSnapshotWaitsForEnoughLogAndForFollowers(
            long stateMib, double lot, int kibASecond, boolean followerBehind, long dueS) {
        SnapshotSchedule schedule = new SnapshotSchedule(Settings.of(List.of(60L), 900, 300, 2, 6), () -> lot);
        schedule.restart(0, stateMib << 20);
        long timeS = 1;
        while (!schedule.isDueAfter(kibASecond << 10, timeS, followerBehind)) {
            timeS++;
        }
        assertThat(timeS).isEqualTo(dueS);
    }
}
