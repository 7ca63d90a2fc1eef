package dev.switchyard.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Grant;
import dev.switchyard.core.timeline.Timeline;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TokenCheckTest {
    private static final Grant KNOWN = new Grant("portal", Grant.Role.READ, null);

    private final List<Runnable> listeners = new ArrayList<>();
    private Timeline timeline = Timeline.EMPTY;
    private long nowMs;

    private final ClusterLink link = (ClusterLink) Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ClusterLink.class},
            (proxy, method, arguments) -> switch (method.getName()) {
                case "onChange" -> listeners.add((Runnable) arguments[0]);
                case "timeline" -> timeline;
                case "isInTouch" -> false;
                default -> throw new UnsupportedOperationException(method.getName());
            });

    @Test
    void aCopyIsTrustedThroughAnElectionButNotForGood() {
        TokenCheck tokens = new TokenCheck(link, () -> nowMs);
        assertThat(tokens.doubt(KNOWN)).as("a stored copy").isNotNull();

        tick(100);
        nowMs += TokenCheck.TRUSTED_MS - 1;
        listeners.forEach(Runnable::run);
        assertThat(tokens.doubt(KNOWN)).isNull();

        nowMs++;
        assertThat(tokens.doubt(KNOWN)).contains("may have been revoked");

        tick(101);
        assertThat(tokens.doubt(KNOWN)).isNull();
    }

    private void tick(long timeS) {
        timeline = timeline.withTick(timeS);
        listeners.forEach(Runnable::run);
    }
}
