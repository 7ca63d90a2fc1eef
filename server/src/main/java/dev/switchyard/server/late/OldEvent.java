package dev.switchyard.server.late;

import dev.switchyard.core.backfill.late.IdentitySearch;
import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.core.partition.Vouchers;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * An event of a run that is being looked into.
 *
 * @param index in that run
 * @param bytes its own copy, since the work may outlast the run
 */
record OldEvent(int index, Vouchers.Key key, Bytes bytes) {
    static List<OldEvent> of(Bytes run, IdentityKey key, IntPredicate wanted) {
        Fingerprints all = IdentitySearch.fingerprints(run, key);
        List<OldEvent> events = new ArrayList<>();
        EventReader event = new EventReader(run);
        for (int i = 0; event.next(); i++) {
            if (wanted.test(i)) {
                events.add(new OldEvent(
                        i,
                        new Vouchers.Key(all.high(i), all.low(i), event.timeNanos()),
                        Bytes.of(event.plain().copy())));
            }
        }
        return events;
    }

    static Bytes run(List<OldEvent> events) {
        Encoder run = new Encoder();
        events.forEach(event -> run.putRaw(event.bytes));
        return run.bytes();
    }
}
