package dev.switchyard.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.Grant;
import dev.switchyard.core.control.Jobs;
import dev.switchyard.core.control.Past;
import dev.switchyard.core.worker.WorkerReport.Stuck;
import dev.switchyard.protocol.Json;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RequestTest {
    @Test
    void thePastOfAClusterThatCaughtAJobFinishingLateCanBeRead() {
        Stuck late = Stuck.withoutEvent(0, Instant.EPOCH, "too late").asLateUse();
        Command relive = new Command.Relive(
                new Past("backup", List.of(), 0),
                new Jobs(1, List.of(), null, Map.of("v1-b0", late), Map.of()),
                List.of());

        assertThat(withBody(relive).json(Command.class)).isEqualTo(relive);
    }

    @Test
    void aMisspelledOptionIsRefused() {
        Request request = withBody(Map.of("command", "rollback", "recomput", true));

        assertThatThrownBy(() -> request.json(Command.class))
                .isInstanceOf(Problem.class)
                .hasMessageContaining("\"recomput\"");
    }

    private static Request withBody(Object body) {
        Grant operator = new Grant("ops", Grant.Role.OPERATE, null);
        return new Request(operator, Map.of(), EmptyHttpHeaders.INSTANCE, Json.encode(body), Runnable::run, () -> true);
    }
}
