package dev.switchyard.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.choice.AckTiming;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.protocol.Waits;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class JourneyTest {
    private static final Waits AT_LEADER = Waits.inBatch(503, 510).between(500, 540);

    private final Journey journey = new Journey(10, 1000);

    @Test
    void thePhasesFollowTheLogThatHeldUpTheLastReplyAndAddUp() {
        journey.answered(new Journey.Leg(1, "a", 1010, 1030, new Waits(0, 0, 1, 5, 10, "")), 6);
        journey.answered(new Journey.Leg(2, "relay", 1010, 1070, AT_LEADER.relayed(12, 44, "b")), 2);
        journey.answered(new Journey.Leg(3, "relay", 1010, 1070, new Waits(0, 0, 1, 1, 1, "")), 2);

        assertThat(timing().header())
                .isEqualTo("queue;dur=0.0, gateway;dur=10.0, relay;dur=12.0, network;dur=8.0, leader;dur=3.0,"
                        + " cut;dur=7.0, commit;dur=30.0, slowest;dur=40.0, log;desc=2, node;desc=b");
        assertThat(timing().totalUs()).isEqualTo(70_000);
    }

    @Test
    void aRelayThatStoodStillIsNamedInPlaceOfTheLeader() {
        journey.answered(new Journey.Leg(2, "relay", 1010, 1270, AT_LEADER.relayed(12, 44, "b")), 10);
        assertThat(timing().node()).isEqualTo("relay");
    }

    @Test
    void waitsFollowAllThatAnOlderClientReads() {
        Verdicts plain = new Verdicts(Verdicts.Outcome.JUDGED, 7, new byte[2]);
        Waits waits = AT_LEADER.relayed(12, 44, "b");
        byte[] older = answers(plain, plain).encode().copy();
        Answers timed = answers(plain, plain.with(waits));

        assertThat(timed.encode().copy()).startsWith(older);
        assertThat(Answers.decode(timed.encode())).usingRecursiveComparison().isEqualTo(timed);
    }

    private static Answers answers(Verdicts first, Verdicts last) {
        return new Answers(List.of(Optional.of(first), Optional.empty(), Optional.of(last)), 5, false);
    }

    private AckTiming timing() {
        AckTiming timing = new AckTiming();
        journey.addTo(timing, address -> address);
        return timing;
    }
}
