package dev.switchyard.server.late;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.core.partition.Intake;
import dev.switchyard.core.partition.Vouchers;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;

class JustStartedTest {
    private static final long LOG_TIME_S = 1_800_000_000;
    private static final Verdicts MAY_HAVE_COUNTED =
            new Verdicts(Verdicts.Outcome.JUDGED, LOG_TIME_S, new byte[] {Verdict.MAY_HAVE_COUNTED});

    @Test
    void aNodeThatKnowsLessThanItsLogRefusesNoOldBackfill() {
        assertThat(judgedBy(Timeline.EMPTY).outcome()).isEqualTo(Verdicts.Outcome.IN_DOUBT);
    }

    @Test
    void aClusterThatKeepsNoVouchersStillRefusesIt() {
        assertThat(judgedBy(Timeline.founding("v1", false, ClusterVersion.SECOND)))
                .isSameAs(MAY_HAVE_COUNTED);
    }

    /** By a node with that timeline, whose log is in the first epoch and has forgotten the event's time. */
    private static Verdicts judgedBy(Timeline known) {
        LateHost host = (LateHost) Proxy.newProxyInstance(
                LateHost.class.getClassLoader(),
                new Class<?>[] {LateHost.class},
                (self, method, arguments) -> switch (method.getName()) {
                    case "timeline" -> known;
                    case "submit" -> completedFuture(MAY_HAVE_COUNTED);
                    case "memory" -> completedFuture(new LateHost.Memory(LOG_TIME_S, 1, LOG_TIME_S, Long.MIN_VALUE));
                    default -> throw new AssertionError(method.getName());
                });
        Settings settings = Settings.of(List.of(60L), 900, 300, 2, 1);
        return new OldBackfills(host, settings, new IdentityKey(1, 2), new Vouchers(1 << 20))
                .judge(0, Bytes.of(new byte[0]), Intake.BACKFILL)
                .join();
    }
}
