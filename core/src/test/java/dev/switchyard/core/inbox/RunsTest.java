package dev.switchyard.core.inbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.PieceTable;
import dev.switchyard.protocol.cloudevents.CloudEvents;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** With a run whose rests a gateway has packed. */
class RunsTest {
    private final Random random = new Random(1);
    private int ids;

    @Test
    void aPartOfARunKeepsItsData() {
        Bytes run = run(new PieceTable(1), 3);
        List<String> all = listed(List.of(run));

        assertThat(listed(List.of(Runs.only(run, place -> place != 1)))).containsExactly(all.get(0), all.get(2));
    }

    private Bytes run(PieceTable gateway, int events) {
        String json = IntStream.range(0, events)
                .mapToObj(i ->
                        "{'specversion':'1.0','id':'%s','source':'s','type':'m','subject':'t%d','time':'2027-01-15T08:00:00Z','data':{'k%d':'%s'}}"
                                .formatted(
                                        ids++ + "x".repeat(200),
                                        random.nextInt(50),
                                        random.nextInt(3),
                                        random.nextInt(9))
                                .replace('\'', '"'))
                .collect(Collectors.joining(",", "[", "]"));
        return gateway.ended(CloudEvents.decodeJson(Bytes.utf8(json), events, new Encoder(), gateway)
                .run());
    }

    private static List<String> listed(List<Bytes> runs) {
        List<String> events = new ArrayList<>();
        for (Bytes run : runs) {
            assertThat(new EventReader(run).pieces()).isNotNull();
            for (EventReader event = new EventReader(run); event.next(); ) {

                events.add(event.id() + new String(event.rest().copy(), StandardCharsets.UTF_8));
            }
        }
        return events;
    }
}
