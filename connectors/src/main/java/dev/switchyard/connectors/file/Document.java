package dev.switchyard.connectors.file;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.switchyard.cli.Failure;
import dev.switchyard.protocol.Bytes;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * JSON that is not one event a line. A stray or lost brace can make a part of an event look whole, and shows only later, so
 * all of it is parsed before any is given out. It waits in a {@link Spool} meanwhile.
 */
final class Document implements Closeable {
    final long firstLine;

    private final Spool copy = new Spool(this::noRoom);
    /** Where each event lies in the copy, so that the text is parsed only once. */
    private final Spool spans = new Spool(this::noRoom);

    private long spansLeft;
    /** How many bytes of the copy lie before the next event's gap. */
    private long given;

    private @Nullable Replay replay;

    private record Replay(DataInputStream text, DataInputStream spans) {}

    Document(long firstLine) {
        this.firstLine = firstLine;
    }

    /** Reads the text to its end, or to its first flaw, which it returns. */
    @Nullable
    Piece check(InputStream text) throws IOException {
        DataOutputStream found = new DataOutputStream(spans);
        try (JsonValues all = new JsonValues(copying(text))) {
            try {
                for (JsonValues.Span span; (span = all.next()) != null; spansLeft++) {
                    found.writeLong(span.linesBefore());
                    found.writeLong(span.from());
                    found.writeLong(span.to());
                }
                return null;
            } catch (JsonProcessingException e) {
                return new Piece(firstLine + all.linesRead(), Bytes.EMPTY, all.describe(e));
            }
        }
    }

    /** What {@link #check} has taken of the text. */
    InputStream taken() throws IOException {
        return copy.read();
    }

    /** About a chunk of events, or none at the end. Only for a text with no flaw. */
    List<Piece> next() throws IOException {
        if (replay == null) {
            replay = new Replay(new DataInputStream(taken()), new DataInputStream(spans.read()));
        }
        List<Piece> pieces = new ArrayList<>();
        for (long until = given + EventFile.CHUNK_BYTES; given < until && spansLeft > 0; spansLeft--) {
            pieces.add(nextPiece(replay));
        }
        return pieces;
    }

    @Override
    public void close() throws IOException {
        try (spans) {
            copy.close();
        }
    }

    private Piece nextPiece(Replay from) throws IOException {
        long line = firstLine + from.spans().readLong();
        long start = from.spans().readLong();
        long length = from.spans().readLong() - start;
        from.text().skipNBytes(start - given);
        given = start + length;
        if (length > Piece.MAX_BYTES) {
            from.text().skipNBytes(length);
            return Piece.tooLong(line);
        }
        byte[] text = new byte[(int) length];
        from.text().readFully(text);
        return new Piece(line, Bytes.of(text), null);
    }

    private InputStream copying(InputStream text) {
        return new FilterInputStream(text) {
            @Override
            public int read(byte[] into, int offset, int length) throws IOException {
                int read = in.read(into, offset, length);
                copy.write(into, offset, Math.max(read, 0));
                return read;
            }
        };
    }

    private Failure noRoom(IOException e) {
        return Failure.refused("the temporary folder cannot take a copy of the input, so nothing from line " + firstLine
                + " on was sent. Make room, or put each event on one line: " + e.getMessage());
    }
}
