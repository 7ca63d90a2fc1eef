package dev.switchyard.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Verdicts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WireFuzzTest {
    private static final List<Claim> CLAIMS = List.of(
            new Claim(GroupId.CONTROL, 3, "a:1", List.of("a:1", "b:1")),
            new Claim(GroupId.partition(300), 0, null, List.of()));

    @Test
    void layoutsAndClaimsSurviveTheWire() {
        Layout layout = new Layout(new Partitioner(200, 200, 4), true, CLAIMS);
        assertThat(Layout.decode(layout.encode())).isEqualTo(layout);
        fuzz(layout.encode(), Layout::decode);
        fuzz(Claim.encode(CLAIMS), Claim::decode);
    }

    @Test
    void runsSurviveTheWire() {
        Encoder request = new Encoder();
        Stream.of(Run.encode(List.of(new Run(7, Bytes.of(new byte[] {1, 2})), new Run(300, Bytes.of(new byte[] {3})))))
                .forEach(request::putRaw);
        assertThat(Run.decode(request.bytes()))
                .map(run -> run.partition() + Arrays.toString(run.events().copy()))
                .containsExactly("7[1, 2]", "300[3]");
        fuzz(request.bytes(), Run::decode);
    }

    @Test
    void answersSurviveTheWire() {
        List<Optional<Verdicts>> verdicts = new ArrayList<>(List.of(Optional.empty()));
        for (Verdicts.Outcome outcome : Verdicts.Outcome.values()) {
            verdicts.add(Optional.of(new Verdicts(outcome, 1_800_000_000, new byte[] {0, 1, 5})));
        }
        Answers answers = new Answers(verdicts, -9, true);
        assertThat(Answers.decode(answers.encode())).usingRecursiveComparison().isEqualTo(answers);
        fuzz(answers.encode(), Answers::decode);
    }

    /** Damaged bytes decode or are malformed; no other exception and no huge allocation may come of them. */
    private static void fuzz(Bytes valid, Consumer<Bytes> decoder) {
        byte[] newer = valid.copy();
        newer[0]++;
        assertThatThrownBy(() -> decoder.accept(Bytes.of(newer))).hasMessageContaining("format 2");

        Random random = new Random(1);
        int refused = 0;
        for (int round = 0; round < 20_000; round++) {
            byte[] bytes = Arrays.copyOf(valid.copy(), valid.length() + random.nextInt(-5, 6));
            for (int damage = random.nextInt(5); damage > 0; damage--) {
                bytes[random.nextInt(bytes.length)] = (byte) (random.nextBoolean() ? 0xFF : random.nextInt());
            }
            try {
                decoder.accept(Bytes.of(bytes));
            } catch (MalformedException expected) {
                refused++;
            }
        }
        assertThat(refused).isBetween(1, 19_999);
    }
}
