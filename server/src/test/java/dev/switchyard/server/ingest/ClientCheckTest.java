package dev.switchyard.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ClientCheckTest {
    private static final String DATA = "{\"data\":{\"region\":\"eu\"}}";

    private final ClientCheck check = new ClientCheck();

    @Test
    void onlyEventsThatALogWouldTakeMayBeStored() {
        Encoder run = new Encoder();
        write(run, "acme", "");
        write(run, "", "");
        write(run, "acme", "{\"data\":");
        write(run, "x".repeat(EventFormat.MAX_NAME_BYTES + 1), "");
        write(run, "acme", DATA);

        ClientCheck.Passed passed = check.onlyValid(run.bytes());

        assertThat(passed.of()).isEqualTo(5);
        assertThat(passed.places().stream()).containsExactly(0, 4);
        assertThat(rests(ended(passed))).containsExactly("", DATA);
    }

    @Test
    void aClientsOwnPackingIsRefusedAndItsPiecesAreLeftBehind() {
        Bytes packed = ended(check.onlyValid(write(new Encoder(), "acme", DATA).bytes()));
        assertThatThrownBy(() -> check.onlyValid(packed)).isInstanceOf(MalformedException.class);

        Encoder run = write(new Encoder(), "acme", "");
        int length = run.size();
        run.putFixed(1).putFixed(0).putFixed(-1).putUtf8("no definitions");
        assertThat(new ClientCheck().onlyValid(run.bytes()).rows().length()).isEqualTo(length);
    }

    @Test
    void whateverPassesOfADamagedRunIsValid() {
        SplittableRandom random = new SplittableRandom(1);
        Bytes sound = write(write(new Encoder(), "acme", DATA), "zeta", "").bytes();
        int passed = 0;
        for (int trial = 0; trial < 20_000; trial++) {
            byte[] damaged = sound.copy();
            damaged[random.nextInt(damaged.length)] = (byte) random.nextInt(256);
            Bytes run;
            try {
                run = ended(check.onlyValid(Bytes.of(damaged)));
            } catch (MalformedException refused) {
                continue;
            }
            for (EventReader event = new EventReader(run); event.next(); passed++) {
                assertThat(event.isValid()).isTrue();
                assertThat(check.onlyValid(event.plain()).places().get(0)).isTrue();
            }
        }
        assertThat(passed).isGreaterThan(10_000);
    }

    private static Bytes ended(ClientCheck.Passed passed) {
        return passed.pieces().ended(passed.rows());
    }

    private static Encoder write(Encoder run, String tenant, String rest) {
        Bytes name = Bytes.utf8("n");
        EventFormat.write(run, 0, Bytes.utf8(tenant), name, name, name, new Amount(), Bytes.utf8(rest));
        return run;
    }

    private static List<String> rests(Bytes run) {
        List<String> rests = new ArrayList<>();
        for (EventReader event = new EventReader(run); event.next(); ) {
            rests.add(new String(event.rest().copy(), UTF_8));
        }
        return rests;
    }
}
