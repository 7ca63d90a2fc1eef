package dev.switchyard.server.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Release;
import dev.switchyard.protocol.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KnownVersionTest {
    private static final Settings SETTINGS = Settings.of(List.of(10L), 30, 30, 2, 3);
    private static final Timeline FOUNDED = Timeline.EMPTY.withEpoch(Map.of("v1", BucketSet.ALL), Map.of(), SETTINGS);
    private static final Release OLD = new Release("1.0", 1, 1);
    private static final Release NEW = new Release("2.0", 1, 2);

    @TempDir
    Path folder;

    private KnownVersion start(Release release) throws IOException {
        return new KnownVersion(folder.resolve("version.json"), release, Runnable::run);
    }

    @Test
    void aNodeCanGoBackUntilTheVersionRises() throws IOException {
        start(NEW).hear(FOUNDED.routing());
        assertThat(start(OLD).get()).hasValue(1);

        start(NEW).hear(FOUNDED.withClusterVersion(2, SETTINGS).routing());
        assertThatThrownBy(() -> start(OLD)).hasMessageContainingAll("release 1.0", "release 2.0", "no way back");
    }

    @Test
    void aReleaseCannotBeSkipped() throws IOException {
        start(OLD).hear(FOUNDED.routing());
        assertThatThrownBy(() -> start(new Release("3.0", 2, 3)))
                .hasMessageContainingAll("release 1.0", "release 3.0", "one release at a time");
    }

    @Test
    void anOlderCopyOfTheTimelineDoesNotLowerIt() throws IOException {
        start(NEW).hear(FOUNDED.withClusterVersion(2, SETTINGS).routing());
        KnownVersion restarted = start(NEW);
        restarted.hear(FOUNDED.routing());
        assertThat(restarted.get()).hasValue(2);
    }

    @Test
    void aVersionThatItsOwnWriterDoesNotSupportIsDamage() throws IOException {
        start(NEW).hear(FOUNDED.routing());
        Path file = folder.resolve("version.json");
        Files.writeString(file, Files.readString(file).replace(":1", ":9"));

        assertThat(start(NEW).get()).isEmpty();
    }

    @Test
    void aDamagedFileDoesNotStopTheNode() throws IOException {
        Files.writeString(folder.resolve("version.json"), "{\"cluster_ver");
        KnownVersion known = start(OLD);
        known.hear(Routing.EMPTY);
        assertThat(known.get()).isEmpty();
    }
}
