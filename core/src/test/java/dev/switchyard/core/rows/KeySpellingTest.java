package dev.switchyard.core.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.MalformedException;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class KeySpellingTest {
    private static final byte[] LETTERS = {'a', 'b', 0, 4, RowKey.END, RowKey.FIELD, RowKey.FIELD, (byte) 0xC3};

    @Test
    void theQuickTestPassesOnlyKeysThatAreWrittenBackTheSame() {
        SplittableRandom random = new SplittableRandom(1);
        int passed = 0;
        for (int round = 0; round < 400_000; round++) {
            Encoder text = new Encoder().putByte('m').putByte(RowKey.END).putByte(random.nextInt(5));
            for (int left = random.nextInt(10); left > 0; left--) {
                text.putByte(LETTERS[random.nextInt(LETTERS.length)]);
            }
            Bytes key = Bytes.of(
                    (round % 8 == 0 ? text : text.putByte(RowKey.END)).bytes().copy());
            boolean hasMember = random.nextBoolean();
            if (RowKey.isPlainlySpelled(key, hasMember)) {
                passed++;
                assertThat(isWrittenBack(key, hasMember))
                        .as(Arrays.toString(key.array()))
                        .isTrue();
            }
        }
        assertThat(passed).isGreaterThan(10_000);
    }

    private static boolean isWrittenBack(Bytes key, boolean hasMember) {
        try {
            RowKey read = RowKey.read(key);
            return (read.member() != null) == hasMember
                    && Arrays.equals(read.write(new Encoder()).bytes().copy(), key.array());
        } catch (MalformedException e) {
            return false;
        }
    }
}
