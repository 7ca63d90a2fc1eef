package dev.switchyard.core.restore;

import static dev.switchyard.core.restore.ModelGroups.LOG;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A log goes on from an old disk, and writes other entries at indexes that the archive has. */
class LineTest {
    private final ModelGroups cluster = new ModelGroups();
    private final List<String> entries = cluster.group(LOG).entries;
    private StateCut old;
    private List<String> givenUp;

    @BeforeEach
    void goBack() {
        cluster.append(LOG, 6);
        old = cluster.cut();
        givenUp = cluster.held();
        entries.subList(2, 6).clear();
    }

    @Test
    void aLogThatIsSeenBehindTheLastCutIsUploadedAgainThoughItHasPassedThatByThen() {
        var unused = cluster.tryCut();
        writeOthers();

        assertThat(cluster.download(cluster.cut())).isEqualTo(cluster.held());
        assertThat(cluster.download(old)).isEqualTo(givenUp);
    }

    @Test
    void soIsOneThatWasDeclaredCurrentAndNeverSeenBehind() {
        writeOthers();
        cluster.control = new Reading.OfControl(1, 2, 50, 99);
        var unused = cluster.tryCut();

        assertThat(cluster.download(cluster.cut())).isEqualTo(cluster.held());
    }

    @Test
    @ExpectedToFail(
            value = "nothing compares the two histories; see journal/bugs/old-disks-spoil-the-archive.md",
            withExceptions = AssertionError.class)
    void andOneThatWasNeither() {
        writeOthers();
        var unused = cluster.tryCut();

        assertThat(cluster.download(cluster.cut())).isEqualTo(cluster.held());
    }

    @Test
    void aDeclarationThatLeavesTheTrailBeginsNoLine() {
        soIsOneThatWasDeclaredCurrentAndNeverSeenBehind();
        cluster.control = new Reading.OfControl(1, 2, 50, 0);

        assertThat(cluster.cut().getGroupsList()).allMatch(part -> part.getLine() == 1);
    }

    @Test
    void theEarlierLineExpiresWithItsLastCut() {
        var unused = cluster.tryCut();
        writeOthers();
        cluster.cut();
        cluster.cut();

        cluster.archive.expire(2);

        assertThat(cluster.store.objects.keySet()).noneMatch(key -> key.startsWith("state/" + LOG + "/"));
        assertThat(cluster.download(cluster.archive.newest().orElseThrow())).isEqualTo(cluster.held());
    }

    private void writeOthers() {
        while (entries.size() < 9) {
            entries.add("other " + entries.size());
        }
    }
}
