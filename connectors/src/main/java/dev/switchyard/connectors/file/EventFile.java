package dev.switchyard.connectors.file;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.switchyard.cli.Failure;
import dev.switchyard.connectors.file.Lines.Line;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.cloudevents.CloudEvents;
import dev.switchyard.protocol.cloudevents.PlainObjects;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The events of a file or a pipe, plain or gzipped, a chunk at a time. An event comes only from a line that is JSON as a
 * whole, or from a {@link Document} that is. Nothing is salvaged from the rest, since a part of an event would use up its identity.
 */
final class EventFile implements Closeable {
    static final int CHUNK_BYTES = 256 * 1024;

    private static final byte[] GZIP_MARK = {0x1f, (byte) 0x8b};

    private enum Layout {
        UNKNOWN,
        LINES,
        DOCUMENT
    }

    private final InputStream text;
    private final boolean isPipe;
    private final boolean zipped;
    private final Consumer<String> notes;
    private final NestedLines nested = new NestedLines();
    private final PlainObjects plainObjects = new PlainObjects();
    private Lines lines;
    private Layout layout = Layout.UNKNOWN;
    /** Only one is tried, or each broken line could have the rest read again. */
    private @Nullable Document document;

    private @Nullable Piece documentsFlaw;
    /** The first line of a document with a flaw. The next tells whether it was only a line that was cut short. */
    private @Nullable Piece unfinished;

    private long nextLine = 1;
    private boolean ended;
    private boolean failed;
    private boolean explained;

    /** @param file what the source reads, if that can be read twice */
    EventFile(InputStream source, @Nullable Path file, Consumer<String> notes) throws IOException {
        this.notes = notes;
        isPipe = file == null;
        InputStream raw = new BufferedInputStream(source);
        raw.mark(GZIP_MARK.length);
        zipped = Arrays.equals(raw.readNBytes(GZIP_MARK.length), GZIP_MARK);
        raw.reset();
        text = zipped ? new BufferedInputStream(CheckedGzip.open(raw, file)) : raw;
        lines = new Lines(text, 1);
    }

    boolean hasMore() {
        return !ended;
    }

    boolean wasReadToEnd() {
        return ended && !failed;
    }

    @Override
    public void close() throws IOException {
        try (text) {
            if (document != null) {
                document.close();
            }
        }
    }

    /** Waits for some input, but not for a whole chunk. A failure to read is the last piece. */
    List<Piece> next() {
        List<Piece> pieces = new ArrayList<>();
        try {
            if (layout == Layout.DOCUMENT) {
                pieces.addAll(Objects.requireNonNull(document).next());
                ended = pieces.isEmpty();
            } else {
                readLines(pieces);
            }
        } catch (IOException e) {
            String cause = Objects.toString(e.getMessage(), "it ends early");
            nested.end(pieces);
            fail(pieces, nextLine, "the input cannot be read from here on: " + cause);
        }
        return pieces;
    }

    private void readLines(List<Piece> pieces) throws IOException {
        lines.read();
        for (Line line; !ended && (line = lines.next()) != null; ) {
            if (line.number() == 1 && CloudEvents.isUtf16(line.text())) {
                throw Failure.refused("the input is in UTF-16, but JSON must be UTF-8: save it as UTF-8");
            }
            if (line.first() >= 0 && !take(line, pieces)) {
                return;
            }
            nextLine = line.number() + 1;
        }
        if (!ended && lines.hasEnded() && unfinished != null) {
            pieces.add(unfinished);
        }
        if (lines.hasEnded()) {
            nested.end(pieces);
            ended = true;
        } else if (isPipe && !zipped && lines.isDrained()) {
            nested.pause(pieces, notes);
        }
    }

    /** False if the line was left to be read again. */
    private boolean take(Line line, List<Piece> pieces) throws IOException {
        List<Piece> found = line.isTooLong() ? List.of(Piece.tooLong(line.number())) : split(line);
        boolean whole = found.isEmpty() || found.get(0).problem() == null;
        boolean opens = line.opens() || (!whole && line.first() == '[' && JsonValues.isUnfinished(line.text()));
        boolean isEvent = whole && opens;
        nested.decideBy(line, isEvent, pieces);
        if (unfinished != null) {
            if (!isEvent && continuesDocument(line)) {
                refuseDocument(pieces);
                return true;
            }
            pieces.add(unfinished);
            unfinished = null;
        }
        if (whole || !opens) {
            layout = opens && !found.isEmpty() ? Layout.LINES : layout;
            nested.add(line, isEvent, found, pieces);
        } else if (document == null && mayBeginDocument(line)) {
            tryDocument(line);
            return false;
        } else if (layout == Layout.UNKNOWN && line.first() == '[') {
            refuseDocument(pieces);
        } else if (document != null && document.firstLine == line.number()) {
            unfinished = found.get(0);
            nested.add(line, false, List.of(), pieces);
        } else {
            explainLinesOnly(line);
            nested.add(line, false, found, pieces);
        }
        return true;
    }

    /** Two broken lines in a row are only that if they do not fit together, and follow whole lines or each begin an event. */
    private boolean continuesDocument(Line second) {
        long flawed = Objects.requireNonNull(documentsFlaw).line();
        return flawed > second.number()
                || (layout == Layout.UNKNOWN && !(flawed < second.number() && second.beginsWithBrace()));
    }

    /** A pipe of lines may never end, so a broken line must not make the others wait for that. */
    private boolean mayBeginDocument(Line line) {
        return layout == Layout.UNKNOWN || !isPipe || (line.isTooLong() && line.first() == '[');
    }

    private void explainLinesOnly(Line broken) {
        if (document == null && !explained) {
            explained = true;
            notes.accept("Line " + broken.number() + " is not one event. Once a pipe has given an event on one line,"
                    + " each must have its own line: use `jq -c`, or send a file.");
        }
    }

    private void tryDocument(Line first) throws IOException {
        if (isPipe) {
            notes.accept(
                    "Line " + first.number() + " is not one event. If it begins an array or an object of many lines,"
                            + " nothing more is sent until the input ends.");
        }
        InputStream rest = lines.fromLastLine();
        document = new Document(first.number());
        documentsFlaw = document.check(rest);
        if (documentsFlaw == null) {
            layout = Layout.DOCUMENT;
        } else {
            lines = new Lines(new SequenceInputStream(document.taken(), rest), first.number());
        }
    }

    private void refuseDocument(List<Piece> pieces) {
        Piece flaw = Objects.requireNonNull(documentsFlaw);
        fail(
                pieces,
                flaw.line(),
                "not valid JSON: " + flaw.problem()
                        + ". Unless each event has a line of its own, none is sent until all" + " is valid");
    }

    private void fail(List<Piece> pieces, long line, String problem) {
        ended = true;
        failed = true;
        pieces.add(new Piece(line, Bytes.EMPTY, problem));
    }

    /** Its values, or else one problem. */
    private List<Piece> split(Line line) throws IOException {
        Bytes text = line.text();
        Bytes only = plainObjects.only(text);
        if (only != null) {
            return List.of(new Piece(line.number(), only, null));
        }
        try (JsonValues values = new JsonValues(text)) {
            List<Piece> found = new ArrayList<>(1);
            try {
                for (JsonValues.Span span; (span = values.next()) != null; ) {
                    int from = text.offset() + (int) span.from();
                    found.add(new Piece(
                            line.number(), new Bytes(text.array(), from, (int) (span.to() - span.from())), null));
                }
                return found;
            } catch (JsonProcessingException e) {
                return List.of(new Piece(line.number(), text, "the line is not valid JSON: " + values.describe(e)));
            }
        }
    }
}
