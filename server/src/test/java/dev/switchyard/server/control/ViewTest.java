package dev.switchyard.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.Config;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.control.cluster.Roster;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ViewTest {
    private static final Settings SETTINGS = Settings.of(List.of(2L), 10, 5, 1, 200);
    private static final Charter CHARTER = new Charter(
            Charter.FORMAT,
            "c",
            "s",
            1,
            2,
            "t",
            SETTINGS,
            Retention.defaults(SETTINGS),
            false,
            IntStream.range(0, 200).mapToObj(ViewTest::member).toList());

    private final View.Writer writer = new View.Writer();
    private final List<View> views = new ArrayList<>();

    ViewTest() {
        Roster roster = Roster.founding(CHARTER);
        for (int step = 0; step < 10; step++) {
            Member joining = member(200 + step);
            String leaving = "n" + step;
            var move = Map.of(GroupId.partition(step), List.of("n100", "n101", joining.name()));
            roster = publish(
                    roster.withSeats(seats -> seats.put(joining.name(), new Roster.Seat(joining, true, false))));
            roster = publish(roster.withMoves(move, Map.of()));
            roster = publish(roster.withMoves(Map.of(), move));
            roster = publish(roster.withSeats(seats -> seats.remove(leaving)));
        }
    }

    @Test
    void aCopyOfAnyAgeGetsTheNewestRoster() {
        views.forEach(
                copy -> assertThat(copy.updated(Methods.open(updateFor(copy)))).isEqualTo(newest()));
    }

    @Test
    void aRecentCopyIsSentOnlyWhatHasChanged() {
        assertThat(10 * updateFor(views.get(views.size() - 3)).length())
                .isLessThan(updateFor(views.get(0)).length());
    }

    @Test
    void changesAreNotAppliedToAnotherRevisionThanTheirOwn() {
        View other = views.get(views.size() - 4);
        assertThat(other.updated(Methods.open(updateFor(views.get(views.size() - 2)))))
                .isEqualTo(other);
    }

    private Roster publish(Roster roster) {
        views.add(new View(Config.founding(CHARTER), roster, Timeline.EMPTY));
        updateFor(newest());
        return roster;
    }

    private Bytes updateFor(View copy) {
        return writer.update(newest(), copy.position()).bytes();
    }

    private View newest() {
        return views.get(views.size() - 1);
    }

    private static Member member(int number) {
        return new Member("n" + number, "host" + number, 7400, null);
    }
}
