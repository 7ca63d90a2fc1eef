package dev.switchyard.connectors.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.backup.Era;
import dev.switchyard.core.backup.History;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class InheritanceTest {
    private static final Settings SETTINGS = Settings.of(List.of(2L, 10L), 8, 1, 1, 3);

    private final Random random = new Random(1);

    @Test
    void theSpansHoldExactlyTheIncompleteWindowsAfterTwoRestoresWithLaggingAndHeldOwners() {
        for (int round = 0; round < 300; round++) {
            List<Era> eras = List.of(era(100, Long.MIN_VALUE), era(200, 100 + upTo(50)), era(300, 200 + upTo(50)));
            Inheritance inheritance = new Inheritance(new History(eras, 0, Map.of(), 0, 1), SETTINGS);
            for (long sizeS : SETTINGS.windowsS()) {
                assertThat(inheritance.windows().incomplete(sizeS).stream()
                                .flatMapToLong(span -> startsS(sizeS, span.fromS(), span.toS()))
                                .toArray())
                        .isEqualTo(startsS(sizeS, 0, 400)
                                .filter(startS -> inheritance.windows().isIncomplete(new Window(sizeS, startS)))
                                .toArray());
            }
        }
    }

    @Test
    void onlyArchivesBringEventsBackAndOnlyAsFarAsTheyHadCome() {
        History first = new History(List.of(era(100, Long.MIN_VALUE)), 0, Map.of(), 0, 1);
        Era archived = first.relivedFrom(80, 130).newest();
        Era own = era(300, Long.MIN_VALUE);

        assertThat(of(archived, own).archivedThrough(1)).isEqualTo(Instant.ofEpochSecond(130));
        assertThat(of(first.newest(), own).archivedThrough(1)).as("from a file").isNull();
        assertThat(of(archived, era(200, Long.MIN_VALUE), own).archivedThrough(1))
                .as("and then from a file")
                .isNull();
    }

    private static Inheritance of(Era... eras) {
        return new Inheritance(new History(List.of(eras), 0, Map.of(), 0, 1), SETTINGS);
    }

    private Era era(long timeS, long completeFromS) {
        Epoch second = new Epoch(2, upTo(timeS), Epoch.first("v2").owners(), Map.of(), null, null, null);
        Map<String, Map<String, Long>> holds =
                random.nextBoolean() ? Map.of() : Map.of("v2", Map.of("v2", upTo(timeS)));
        Map<String, Long> committedS = Map.of("v1", upTo(2 * timeS), "v2", upTo(2 * timeS));
        return new Era(
                timeS,
                new Routing(List.of(Epoch.first("v1"), second)),
                committedS,
                holds,
                completeFromS,
                null,
                0,
                null);
    }

    private long upTo(long most) {
        return random.nextLong(most);
    }

    private static LongStream startsS(long sizeS, long sinceS, long untilS) {
        return LongStream.iterate(sinceS, startS -> startS < untilS, startS -> startS + sizeS);
    }
}
