package dev.switchyard.system.connect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.system.Fixture;
import dev.switchyard.system.TestCluster;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

@Tag("long")
class OldSchemaTest {
    @RegisterExtension
    static final Children CHILDREN = new Children();

    @Test
    void theSinkGoesOnInTheTablesOfRelease04() throws Throwable {
        Fixture fixture = Fixture.of("release-0.4/in-recompute");
        List<String> invoices = fixture.expected()
                .get("invoices")
                .propertyStream()
                .map(each -> each.getKey() + " " + each.getValue().get("calls").asText())
                .toList();
        try (Postgres postgres = new Postgres(CHILDREN)) {
            // Lines with a backslash are for psql.
            postgres.sql(Files.readAllLines(fixture.files().resolve("sink.sql")).stream()
                    .filter(line -> !line.startsWith("\\"))
                    .collect(Collectors.joining("\n")));
            assertThat(postgres.sql("SELECT sum FROM switchyard.adjustments")).isNotEmpty();

            fixture.withItsCluster(cluster -> {
                fixture.awaitLastWindowSealed(cluster);
                TestCluster.await(
                        "the sink has copied it all",
                        () -> cluster.run("sink", "postgres", "--once", "--database", postgres.url())
                                        .exitCode()
                                == 0);
            });

            assertThat(postgres.sql("SELECT tenant || ' ' || sum(sum) FROM switchyard.adjusted_totals"
                            + " WHERE meter = 'calls' AND window_s = 10 GROUP BY tenant"))
                    .containsExactlyInAnyOrderElementsOf(invoices);
        }
    }
}
