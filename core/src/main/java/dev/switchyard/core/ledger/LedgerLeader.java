package dev.switchyard.core.ledger;

import dev.switchyard.core.Log;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.timeline.Advance;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Writes the ledger's log. Offers gather into entries, and each is answered from the state just after its
 * own entry. That entry was proposed after the request arrived, which makes the answer linearizable.
 */
public final class LedgerLeader {
    /** What a request's commits may add up to. */
    public static final int MAX_COMMIT_BYTES = 1536 * 1024;

    private static final int MAX_IN_FLIGHT = 2;
    private static final int MAX_WAITING = 20_000;
    private static final long GIVE_UP_AFTER_MS = 10_000;

    /** Exactly one of the two is called. */
    public interface Reply {
        void confirmed(LedgerReads reads);

        void inDoubt();
    }

    private record Request(Offer offer, int bytes, long sinceMs, Reply reply) {}

    private record Sent(long sinceMs, List<Request> requests) {}

    private final LedgerState state;
    private final Log log;
    private final ArrayDeque<Request> waiting = new ArrayDeque<>();
    private final Map<Long, Sent> inFlight = new LinkedHashMap<>();
    private List<Window> expire = List.of();
    private List<WindowRun> spare = List.of();
    private List<Cursors.Cursor> root = List.of();
    private long nextId;
    private long heardS;
    private long sentS;
    private long sentEpoch;
    private boolean resigned;

    LedgerLeader(LedgerState state, Log log, long nonce) {
        this.state = state;
        this.log = log;
        nextId = nonce;
    }

    /** Confirmation means only that it was offered: the reads say what was taken. Call {@link #poll} afterwards. */
    public void offer(Offer offer, long nowMs, Reply reply) {
        if (resigned || waiting.size() >= MAX_WAITING) {
            reply.inDoubt();
        } else {
            waiting.add(new Request(offer, offer.bytes(), nowMs, reply));
        }
    }

    /** Whether some request has yet to be answered. */
    public boolean isBusy() {
        return !waiting.isEmpty() || !inFlight.isEmpty();
    }

    /** The next entry carries it. */
    void followRoot(List<Cursors.Cursor> everywhere) {
        root = everywhere;
    }

    /**
     * The next entry drops what is past retention. A shard drops what the root has dropped instead.
     *
     * @param retention from a view of control that is no older than the last timeline given to {@link #poll}
     */
    public void retain(Retention retention) {
        if (!state.isShard()) {
            LedgerReads reads = state.reads();
            List<Window> firstKept = reads.expiring(retention, heardS);
            expire(firstKept, reads.toSpare(firstKept));
        }
    }

    /** The next entry carries it. */
    void expire(List<Window> firstKept, List<WindowRun> toSpare) {
        expire = firstKept;
        spare = toSpare;
    }

    /** Appends what is due. Call it after anything that changes the timeline or the log, and about once a second. */
    public void poll(Timeline timeline, long nowMs) {
        heardS = timeline.timeS();
        List.copyOf(inFlight.keySet()).stream()
                .filter(id -> nowMs - Objects.requireNonNull(inFlight.get(id)).sinceMs > GIVE_UP_AFTER_MS)
                .forEach(this::doubt);
        while (!waiting.isEmpty() && nowMs - waiting.element().sinceMs > GIVE_UP_AFTER_MS) {
            waiting.remove().reply.inDoubt();
        }
        while (!resigned && inFlight.size() < MAX_IN_FLIGHT) {
            if (inFlight.isEmpty()) {
                rewind();
            }
            Advance advance = timeline.after(sentS, sentEpoch);
            if (advance != null) {
                sentS = advance.lastS();
                sentEpoch = advance.lastEpoch();
            }
            List<Request> requests = takeReady();
            if (advance == null && requests.isEmpty()) {
                return;
            }
            append(advance, requests, nowMs);
        }
    }

    /** A commit waits until its tick is in the log. */
    private List<Request> takeReady() {
        List<Request> ready = new ArrayList<>();
        int bytes = 0;
        for (int left = waiting.size(); left > 0; left--) {
            Request request = waiting.remove();
            if (request.offer.neededS() <= sentS && (bytes == 0 || bytes + request.bytes <= MAX_COMMIT_BYTES)) {
                ready.add(request);
                bytes += request.bytes;
            } else {
                waiting.add(request);
            }
        }
        return ready;
    }

    private void append(@Nullable Advance advance, List<Request> requests, long nowMs) {
        long id = nextId++;
        inFlight.put(id, new Sent(nowMs, requests));
        Offer all = Offer.join(requests.stream().map(Request::offer).toList());
        LedgerEntry entry = new LedgerEntry(
                id,
                advance,
                all.commits(),
                all.reports(),
                root,
                expire,
                all.slice(),
                all.adjustments(),
                all.revisions(),
                spare);
        log.append(entry.encode(), () -> doubt(id));
        root = List.of();
        expire(List.of(), List.of());
    }

    void applied(long id) {
        Sent sent = inFlight.remove(id);
        if (sent != null) {
            LedgerReads reads = state.reads();
            sent.requests.forEach(request -> request.reply.confirmed(reads));
        }
    }

    private void doubt(long id) {
        Sent sent = inFlight.remove(id);
        if (sent != null) {
            rewind();
            sent.requests.forEach(request -> request.reply.inDoubt());
        }
    }

    /** Ticks and epochs that may have been lost are sent again. Repeats do no harm. */
    private void rewind() {
        sentS = state.timeS();
        sentEpoch = state.epoch();
    }

    void resign() {
        resigned = true;
        List.copyOf(inFlight.keySet()).forEach(this::doubt);
        while (!waiting.isEmpty()) {
            waiting.remove().reply.inDoubt();
        }
    }
}
