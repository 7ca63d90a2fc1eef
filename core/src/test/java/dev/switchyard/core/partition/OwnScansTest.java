package dev.switchyard.core.partition;

import static dev.switchyard.core.RandomEvents.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.RandomEvents;
import dev.switchyard.protocol.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class OwnScansTest {
    private static final Bytes RUN = RandomEvents.encode(new RandomEvents(1).next(5000, 50, 100));

    private final OwnScans scans = new OwnScans(KEY);

    @Test
    void itLendsNoScanTwiceAndOnlySoMuchUntilSomeComeBackOrAreWrittenOff() {
        List<PreparedRun> lent = new ArrayList<>();
        for (PreparedRun next = readAndLend(); next != null && lent.size() < 1000; next = readAndLend()) {
            lent.add(next);
        }
        assertThat(lent).doesNotHaveDuplicates().doesNotContain(scans.current());
        assertThat((long) lent.size() * RUN.length()).isBetween(3L << 20, 4L << 20);

        scans.takeBack(new PreparedRun(KEY));
        assertThat(readAndLend()).as("with another's scan back").isNull();

        scans.takeBack(lent.get(0));
        assertThat(readAndLend()).isNotNull().isNotIn(lent);
        assertThat(scans.current()).isSameAs(lent.get(0));
        assertThat(readAndLend()).isNull();

        scans.writeOff();
        assertThat(readAndLend()).isNotNull();
    }

    private @Nullable PreparedRun readAndLend() {
        scans.current().read(RUN);
        return scans.lend();
    }
}
