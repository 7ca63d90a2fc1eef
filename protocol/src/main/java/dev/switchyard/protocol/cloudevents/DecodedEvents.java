package dev.switchyard.protocol.cloudevents;

import dev.switchyard.protocol.Bytes;
import java.util.List;
import java.util.SortedMap;

/**
 * What a body held.
 *
 * @param run the valid events, in order, in {@link dev.switchyard.protocol.EventFormat}
 * @param count how many events were sent, valid or not
 * @param problems why each invalid event is invalid, by its place among those sent, from 0
 * @param invalid the same events, in order. Their texts may lie in the body.
 */
public record DecodedEvents(Bytes run, int count, SortedMap<Integer, String> problems, List<InvalidEvent> invalid) {
    public int validCount() {
        return count - problems.size();
    }
}
