package dev.switchyard.core.block;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShapeFormatTest {
    /** Written by the last writer of shapes. */
    private static final String BLOCK = """
            AwQBdAFtAgFzPBx7ImRhdGEiOnsiciI6ASwiaCI6ASwibiI6AX19HnsiZGF0YSI6eyJvIjogeyJlIjp7fSwibCI6AX19fQ4EImV1
            IgMxZTMEbnVsbPwBBQAAAADAhD0AAAEAAAAAAgAFaWlpaWkAAuICAgIDAAEAAAAAAiADdm0tAWgKGwAAAAAAAAAAAAAAAAAAAAAA
            AAAAAAAAAAAAAAAAAAAA/wcRERERERERERERERERERERERERERERERERERERERERERI0IiIiIiIiIiIiIiIiIiIiIiIiIiIiIiIi
            IiIiIiIiIiIAAAIAjgEAAAEAAAPFAKsCCACXnQMBRFsieHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4eHh4
            eHh4eHh4eHh4eHh4eHh4eHh4eHh4eCJdAQAEAIgBAAAAAAAAAAAA
            """;

    @Test
    void aBlockOfAnEarlierReleaseGivesBackEveryKindOfValueAlsoOnceItIsCopied() {
        EventBlock block =
                EventBlock.read(new Decoder(Bytes.of(Base64.getMimeDecoder().decode(BLOCK))));
        List<String> rests = new ArrayList<>();
        for (BlockReader event = BlockReader.alone(block.copy()); event.next(); ) {
            assertThat(event.id()).isEqualTo("i");
            rests.add(new String(event.rest().copy(), UTF_8).replace('"', '\'')
                    + event.data().get("r"));
        }
        assertThat(rests)
                .containsExactly(
                        "{'data':{'r':'eu','h':'vm-0a1b" + "0".repeat(64) + "','n':-1.50}}eu",
                        "null",
                        "{'data':{'r':'eu','h':'vm-ff07" + "1".repeat(64) + "','n':1e3}}eu",
                        "{'data':{'o': {'e':{},'l':['" + "x".repeat(64) + "']}}}null",
                        "{'data':{'r':null,'h':'vm-1234" + "2".repeat(64) + "','n':7}}null");
    }
}
