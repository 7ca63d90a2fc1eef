package dev.switchyard.core.block;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.core.RandomEvents;
import dev.switchyard.core.RandomEvents.Sample;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.MalformedException;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RunPackerTest {
    private final RandomEvents events = new RandomEvents(1);
    private final RunPacker packer = new RunPacker();

    @Test
    void aPackedRunOfAnyLengthGivesBackItsRowsAndWeighsWhatTheyDo() {
        for (int count : List.of(1, 2, 7, 8, 9, 300, 3, 5000, 1)) {
            Bytes rows = RandomEvents.encode(events.next(count, 200, 1000));
            Bytes packed = packer.pack(rows);
            assertThat(PackedRun.isPacked(packed)).isTrue();
            assertThat(PackedRun.rows(packed).copy()).isEqualTo(rows.copy());
            assertThat(PackedRun.weight(packed)).isEqualTo(rows.length());
            assertThat(List.of(PackedRun.count(packed), PackedRun.count(rows))).containsOnly(count);
        }
    }

    @Test
    void namesThatDifferInOneByteAtAnyPlaceStayApart() {
        Random random = new Random(1);
        for (int length = 1; length < 40; length++) {
            int bytes = length;
            // So many, that some must share the slot of a guess.
            List<Sample> sent = Stream.generate(
                            () -> new Sample(alike(random, bytes), "m", alike(random, bytes), "i", 0, null, ""))
                    .limit(3000)
                    .toList();
            Bytes rows = RandomEvents.encode(sent);
            assertThat(PackedRun.rows(packer.pack(rows)).copy()).isEqualTo(rows.copy());
        }
    }

    private static String alike(Random random, int length) {
        StringBuilder name = new StringBuilder("n".repeat(length));
        name.setCharAt(random.nextInt(length), (char) random.nextInt(128));
        return name.toString();
    }

    @Test
    void aNameThatManyEventsHaveIsSentOnce() {
        String source = "https://example.com/" + "s".repeat(100);
        List<Sample> sent = events.next(1000, 1, 10).stream()
                .map(event -> new Sample("t".repeat(15), "m", source, event.id(), 0, null, ""))
                .toList();
        assertThat(packer.pack(RandomEvents.encode(sent)).length()).isLessThan(24 * sent.size());
    }

    @Test
    void aRunThatIsCutShortOrPackedAlreadyStaysAsItIs() {
        Bytes rows = RandomEvents.encode(events.next(10, 10, 10));
        Bytes cut = new Bytes(rows.array(), 0, rows.length() - 1);
        Bytes packed = packer.pack(rows);
        assertThat(packer.pack(cut)).isSameAs(cut);
        assertThat(packer.pack(packed)).isSameAs(packed);
    }

    /** So the check at the client port refuses one, and no row that has passed it is ever taken for one. */
    @Test
    void aPackedRunIsNoRow() {
        Bytes packed = packer.pack(RandomEvents.encode(events.next(10, 10, 10)));
        assertThatThrownBy(() -> new EventReader(packed).next()).isInstanceOf(MalformedException.class);
    }
}
