package dev.switchyard.raft.message;

import static dev.switchyard.raft.message.Stretch.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class StretchTest {
    private static List<String> route(Position after, Stretch... pieces) {
        return Stretch.route(after, List.of(pieces)).stream()
                .map(step -> step.term() + ":" + step.first() + "-" + step.last())
                .toList();
    }

    @Test
    void piecesOfOneTermAreJoinedUpToTheFirstGap() {
        assertThat(route(
                        new Position(2, 5),
                        new Stretch(2, 8, 12, 2),
                        new Stretch(2, 3, 7, UNKNOWN),
                        new Stretch(2, 14, 20, UNKNOWN)))
                .containsExactly("2:6-12");
    }

    @Test
    void whatALaterLeaderHasReplacedIsLeftOut() {
        assertThat(route(Position.START, new Stretch(1, 0, 9, 0), new Stretch(2, 4, 20, 1), new Stretch(3, 7, 8, 1)))
                .containsExactly("1:0-6", "3:7-8");
    }

    @Test
    void aTermIsNotPutAfterAnEntryThatNobodyHasHeldBeforeIt() {
        assertThat(route(new Position(1, 5), new Stretch(3, 6, 9, UNKNOWN), new Stretch(4, 6, 9, 2)))
                .isEmpty();
    }

    @Test
    void aLogThatEndsInReplacedEntriesGetsNothingOfTheirSuccessor() {
        assertThat(route(new Position(1, 5), new Stretch(2, 4, 5, 1), new Stretch(2, 6, 9, 2)))
                .isEmpty();
    }
}
