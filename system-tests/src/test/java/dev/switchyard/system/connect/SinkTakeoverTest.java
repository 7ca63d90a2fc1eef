package dev.switchyard.system.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.protocol.Settings;
import dev.switchyard.system.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A sink that meets a cluster that was not restored straight from its own. */
@Tag("long")
class SinkTakeoverTest {
    private static final Settings SETTINGS = Settings.of(List.of(2L), 8, 1, 1, 3);

    @RegisterExtension
    static final Children CHILDREN = new Children();

    @TempDir
    private Path folder;

    @Test
    void aWindowThatAClusterInBetweenSealedEmptyIsSetAside() throws Exception {
        try (Postgres postgres = new Postgres(CHILDREN)) {
            try (TestCluster first = TestCluster.of(3, SETTINGS).start()) {
                Events.send(first, Events.json("t", "calls", 1, Instant.now(), 5));
                backUpAll(first, "older");
                Events.send(first, Events.json("t", "calls", 2, Instant.now(), 70));
                backUpAll(first, "newer");
                sink(first, postgres);
            }
            try (TestCluster second = TestCluster.awaitingRestore(SETTINGS).start()) {
                second.done("restore", folder.resolve("older"), "--nothing-lost");
                backUpAll(second, "second");
            }
            try (TestCluster third = TestCluster.awaitingRestore(SETTINGS).start()) {
                third.done("restore", folder.resolve("second"), "--nothing-lost");
                sink(third, postgres);
            }

            assertThat(postgres.sql("SELECT sum FROM s.known_totals")).containsExactly("5");
            assertThatThrownBy(() -> postgres.sql("SELECT sum FROM s.adjusted_totals"))
                    .hasMessageContaining("as superseded");
            assertThat(postgres.sql("SELECT sum FROM s.superseded_totals")).containsExactly("70");
        }
    }

    @Test
    void soundWindowsThatAreNoLongerWantedDoNotStayAside() throws Exception {
        Settings twoSizes = Settings.of(List.of(2L, 4L), 8, 1, 1, 3);
        try (TestCluster first = TestCluster.of(3, twoSizes).start()) {
            Events.send(first, Events.json("t", "calls", 1, Instant.now(), 5));
            backUpAll(first, "all");
        }
        try (Postgres postgres = new Postgres(CHILDREN);
                TestCluster second = TestCluster.awaitingRestore(twoSizes).start()) {
            second.done("restore", folder.resolve("all"), "--nothing-lost");
            sink(second, postgres);
            assertThat(postgres.sql("SELECT sum FROM s.totals WHERE window_s = 2"))
                    .containsExactly("5");
            second.done("sink", "postgres", "--once", "--database", postgres.url(), "--schema", "s", "--window", "4s");

            // As after a second founding, which cannot tell that it shares the window's era.
            postgres.sql("UPDATE s.feed SET taking_over = true, shared_eras = 0, position = 0 RETURNING 1");
            sink(second, postgres);

            assertThat(postgres.sql("SELECT sum FROM s.superseded_totals")).isEmpty();
            assertThat(postgres.sql("SELECT sum FROM s.totals WHERE window_s = 2"))
                    .containsExactly("5");
            assertThat(postgres.sql("SELECT sum FROM s.adjusted_totals WHERE window_s = 2"))
                    .isEmpty();
        }
    }

    private void backUpAll(TestCluster cluster, String name) throws IOException {
        cluster.done("backup", folder.resolve(name + "-original"), "--close");
        Files.copy(folder.resolve(name + "-original"), folder.resolve(name));
        cluster.done("reopen");
    }

    private static void sink(TestCluster cluster, Postgres postgres) {
        cluster.done("sink", "postgres", "--once", "--database", postgres.url(), "--schema", "s");
    }
}
