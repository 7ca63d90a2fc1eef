package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Words;
import dev.switchyard.protocol.cloudevents.RestScanner;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Gathers each event's {@code rest} as a string of {@link Piece}s. It follows the event's cuts, and reads no JSON unless there are
 * none. Any bytes come back exactly as they were.
 *
 * <pre>
 * lengths  numbers: how many of the bytes below each event has
 * usual    the varint numbers of the {@link UsualPieces}; then numbers: for each event, a bit for each place that has that piece
 * pieces   bytes: for each value, a piece's varint number unless it is the usual, and what follows that. The braces after the last are left out.
 * </pre>
 */
final class RestWriter {
    private static final int MAX_LEADS = 2048;

    /** Storing a reference costs a write barrier, and where fields come in any order it gains nothing. A prime. */
    private static final int MISSES_PER_CHANGE = 31;

    /** A value grows by no more than its lead, which is left out. This is for whole words, and for a rest that is kept whole. */
    private static final int SPARE_BYTES = 32 + Words.COPY_SLACK;

    private final UsualPieces usual = new UsualPieces();
    private NumberColumn lengths = new NumberColumn();
    private NumberColumn leftOut = new NumberColumn();
    private Encoder stored = new Encoder();
    private NewPieces pieces = new NewPieces();
    private TextTable leads = new TextTable();
    private ValueWriter[] byLead = {};
    /** Stands before each rest's first lead. */
    private ValueWriter beginning = new ValueWriter(Bytes.EMPTY, pieces, usual);

    private int misses;
    private @Nullable RestScanner scanner;

    void add(ScannedRun run, int event) {
        int from = run.restOffsets[event];
        int length = run.restLengths[event];
        int cutsEnd = run.starts[event + 1];
        int cutsFrom = from + length + 1;
        if (cutsFrom >= cutsEnd) {
            addUncut(run.array, from, length);
        } else if (!addPieces(run.array, from, length, run.array, cutsFrom, cutsEnd)) {
            addWhole(run.array, from, length);
        }
    }

    private void addUncut(byte[] json, int from, int length) {
        if (length > 0) {
            scanner = scanner == null ? new RestScanner() : scanner;
            Bytes cuts = scanner.cut(json, from, length);
            if (!cuts.isEmpty() && addPieces(json, from, length, cuts.array(), 0, cuts.length())) {
                return;
            }
        }
        addWhole(json, from, length);
    }

    /** Keeps the text as it is, and so defines nothing. */
    void addWhole(byte[] json, int from, int length) {
        int start = stored.size();
        if (length > 0) {
            stored.putByte(0).putBytes(json, from, length);
        }
        lengths.add((long) stored.size() - start);
        leftOut.add(0);
    }

    /** Adds nothing, and returns false, if there is no room for a piece that it needs. */
    private boolean addPieces(byte[] json, int from, int length, byte[] cuts, int cutsFrom, int cutsEnd) {
        int start = stored.size();
        byte[] out = stored.extend(length + SPARE_BYTES);
        int at = start;
        int leadFrom = from;
        int next = cutsFrom;
        ValueWriter writer = beginning;
        usual.beginEvent();
        do {
            int cut = EventFormat.cutAt(cuts, next);
            int valueFrom = leadFrom + EventFormat.leadLength(cut);
            writer = writer.next.leadsTo(json, valueFrom, valueFrom - leadFrom)
                    ? writer.next
                    : writerAfter(writer, json, leadFrom, valueFrom);
            at = writer == null ? at : writer.write(json, valueFrom, EventFormat.valueLength(cut), out, at);
            if (writer == null || at == ValueWriter.NO_PIECE) {
                stored.truncate(start);
                return false;
            }
            leadFrom = valueFrom + EventFormat.valueLength(cut);
            next += EventFormat.CUT_BYTES;
            usual.nextPlace();
        } while (next != cutsEnd);
        stored.truncate(at);
        lengths.add((long) at - start);
        leftOut.add(usual.leftOut());
        return true;
    }

    /** Null if the lead is new, and there is no room for it. */
    private @Nullable ValueWriter writerAfter(ValueWriter last, byte[] json, int from, int end) {
        int number = leads.find(json, from, end - from);
        if (number == TextTable.ABSENT) {
            number = leads.size();
            if (number == MAX_LEADS) {
                return null;
            }
            byLead = number < byLead.length ? byLead : Arrays.copyOf(byLead, 2 * number + 8);
            byLead[number] = new ValueWriter(Bytes.of(Arrays.copyOfRange(json, from, end)), pieces, usual);
            leads.addMissed(json, from, end - from, number);
        }
        if (++misses % MISSES_PER_CHANGE == 0) {
            last.next = byLead[number];
        }
        return byLead[number];
    }

    int bytes() {
        return stored.size() + pieces.definedBytes();
    }

    /** Empties the columns. */
    void writeTo(Encoder out) {
        lengths.writeTo(out);
        usual.writeTo(out);
        leftOut.writeTo(out);
        out.putBytes(stored.bytes());
        stored.truncate(0);
    }

    /** Lets go of the buffers of empty columns, and of the last run. */
    void shrink() {
        lengths = new NumberColumn();
        leftOut = new NumberColumn();
        stored = new Encoder();
        scanner = null;
    }

    /** The pieces defined since the last call, valid until the next definition. */
    Bytes takePieces() {
        return pieces.take();
    }

    void renumber() {
        pieces = new NewPieces();
        leads = new TextTable();
        byLead = new ValueWriter[0];
        beginning = new ValueWriter(Bytes.EMPTY, pieces, usual);
    }
}
