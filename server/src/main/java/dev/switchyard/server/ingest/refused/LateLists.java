package dev.switchyard.server.ingest.refused;

import dev.switchyard.core.refusal.ListCheck;
import dev.switchyard.core.refusal.Refusal;
import dev.switchyard.core.refusal.RefusalList;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.server.late.LateHost.ListPage;
import dev.switchyard.server.late.LateHost.Listed;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What the billing of old events needs of the late lists that this node leads. See {@link dev.switchyard.server.late.LateHost}. */
public final class LateLists {
    /** Their look-ups share the leader's thread with live events. */
    private static final int MOST_PAGE_EVENTS = 4_000;

    /** With the largest event on top, a page is still one run. */
    private static final int MOST_PAGE_BYTES = EventFormat.MAX_RUN_BYTES / 2;

    private final ListService service;

    LateLists(ListService service) {
        this.service = service;
    }

    public static byte[] keyOf(Refusal late) {
        return new RefusalKeys().of(late);
    }

    public CompletableFuture<ListPage> from(int log, long position) {
        return service.read(log, view -> view.lists().askWithSettlements(view.ends(), list -> page(list, position)));
    }

    private static ListPage page(IndexedList list, long from) throws IOException {
        long end = list.records().end();
        long position = Math.max(from, list.records().start());
        ListCheck check = list.check();
        List<Listed> events = new ArrayList<>();
        Decoder in = new Decoder(position < end ? list.records().recordsFrom(position) : Bytes.EMPTY);
        for (int bytes = 0; in.hasMore() && events.size() < MOST_PAGE_EVENTS && bytes < MOST_PAGE_BYTES; ) {
            int start = in.position();
            Refusal record = Refusal.read(in);
            long clearBeforeS = check.clearBeforeS(record, position);
            if (clearBeforeS != ListCheck.UNKNOWN_S && !list.isBilled(record)) {
                events.add(new Listed(record, clearBeforeS));
                bytes += record.event().length();
            }
            position += in.position() - start;
        }
        return new ListPage(events, position, end, check);
    }

    public CompletableFuture<List<Long>> lookUp(int log, Bytes events) {
        return service.read(
                log,
                view -> view.lists().ask(RefusalList.LATE, view.ends(), view.forgottenS(), list -> {
                    List<Long> clearBeforeS = new ArrayList<>();
                    for (EventReader event = new EventReader(events); event.next(); ) {
                        clearBeforeS.add(list.clearBeforeS(event));
                    }
                    return clearBeforeS;
                }));
    }

    public CompletableFuture<Void> append(int log, List<Refusal> records) {
        return RemoteLists.inRuns(RefusalList.LATE, records, 0, false, run -> service.append(log, run));
    }
}
