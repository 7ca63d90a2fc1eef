package dev.switchyard.conversion.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.JobVersion;
import dev.switchyard.core.control.JobVersion.Stage;
import dev.switchyard.core.control.Jobs;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.Json;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FormerBuildsTest {
    private static final JobVersion OLDEST = version(9, Stage.RETIRED);
    private static final JobVersion OLDER = version(10, Stage.RETIRED);
    private static final JobVersion RUNNING = version(11, Stage.DEPLOYED);
    private static final Jobs JOBS = new Jobs(
            12,
            List.of(OLDEST, OLDER, RUNNING),
            null,
            Map.of(),
            Map.of("v9+last", OLDEST.build(), "v10+last", OLDER.build()));

    @Test
    void whatFitsIsLeftAlone() {
        assertThat(FormerBuilds.shed(JOBS, 0)).isEqualTo(JOBS);
    }

    @ParameterizedTest
    @CsvSource({"15000, v10+last v9+last", "25000, v10+last", "35000, ''"})
    void keptBuildsGoLastAndTheOldestOfThemFirst(int bytes, String kept) {
        Jobs less = FormerBuilds.shed(JOBS, bytes);

        assertThat(Json.encode(less).length())
                .isLessThanOrEqualTo(Json.encode(JOBS).length() - bytes);
        assertThat(String.join(" ", less.keptBuilds().keySet())).isEqualTo(kept);
        assertThat(less.versions()).hasSize(3).contains(RUNNING);
    }

    private static JobVersion version(int number, Stage stage) {
        String name = "v" + number;
        return new JobVersion(
                name, new Build(Build.id(name, number), null, Map.of("meters", "m".repeat(10_000))), stage, null);
    }
}
