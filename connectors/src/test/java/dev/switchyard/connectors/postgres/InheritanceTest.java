package dev.switchyard.connectors.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.backup.Era;
import dev.switchyard.core.backup.History;
import dev.switchyard.core.backup.Loss;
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

    @Test
    void aLossWithinAnEraIsATakeoverFromWhereItsArchiveEnded() {
        Era era = new Era(300, new Routing(List.of(Epoch.first("v1"))), Map.of("v1", 300L), Long.MIN_VALUE);
        Loss loss = new Loss(0, "lost", 97, 200, 100, Map.of("v1", 98L), Map.of(), 0, 7, 42, 0);
        Inheritance heir =
                new Inheritance(new History(List.of(era), 0, Map.of(), 0, 1, List.of(), List.of(loss)), SETTINGS);

        assertThat(heir.history().eras()).extracting(Era::clusterId).containsExactly("lost", null);
        assertThat(heir.keepsCopy(new Window(10, 80), 1)).isTrue();
        assertThat(heir.keepsCopy(new Window(2, 90), 1))
                .as("it sealed after the archive's end")
                .isFalse();
        assertThat(heir.windows().incomplete(2)).isEmpty();
        assertThat(heir.sharedPosition(1)).isEqualTo(42);
        assertThat(heir.archivedThrough(1)).isEqualTo(Instant.ofEpochSecond(97));
        assertThat(heir.hasOnlyMoved(1)).isFalse();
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
