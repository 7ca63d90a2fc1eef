package dev.switchyard.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.server.audit.AuditReport;
import java.io.IOException;
import java.io.StringWriter;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuditCommandTest {
    @ParameterizedTest
    @CsvSource({
        "2, --limit=5, 2 differences in 2 rows",
        "2, --tenant=small, 1 difference for this tenant",
        "1, --tenant=small, not known"
    })
    void aDifferenceThatTheNodeHasNoRoomToListStillCounts(
            int clusterVersion, String option, String shown, @TempDir Path dir) throws IOException {
        StringWriter said = new StringWriter();

        CannedNode.runByUri(
                call -> reply(call, clusterVersion), dir, said, List.of("audit", "1h", "2027-01-04T10:00:00Z", option));

        assertThat(said.toString()).contains(shown);
    }

    /** Two tenants differ, and it lists one. */
    private static Object reply(URI call, int clusterVersion) {
        if (!call.getPath().endsWith("/audit")) {
            return Map.of(
                    "cluster_version",
                    clusterVersion,
                    "builds",
                    Map.of(),
                    "amended_at",
                    List.of(),
                    "totals",
                    List.of(),
                    "owners",
                    Map.of());
        }
        boolean small = "tenant=small".equals(call.getQuery());
        var listed = new AuditReport.Difference(small ? "small" : "large", "m", "v1", 1, "1", 1, "2", null);
        return new AuditReport(
                "1h", Instant.EPOCH, 1, true, Instant.EPOCH, Map.of(), small ? 1 : 2, small ? 1 : 2, List.of(listed));
    }
}
