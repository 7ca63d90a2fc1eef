package dev.switchyard.connectors.file;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.switchyard.cli.Failure;
import dev.switchyard.protocol.Bytes;
import java.io.Closeable;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * JSON that is not one event a line. A stray or lost brace can make a part of an event look whole, and shows only later, so
 * all of it is parsed before any is given out. It waits in a temporary file meanwhile.
 */
final class Document implements Closeable {
    final long firstLine;

    private final FileChannel copy = TemporaryFile.open(".json");
    private @Nullable JsonValues values;

    Document(long firstLine) throws IOException {
        this.firstLine = firstLine;
    }

    /** Reads the text to its end, or to its first flaw, which it returns. */
    @Nullable
    Piece check(InputStream text) throws IOException {
        try (JsonValues all = new JsonValues(copying(text))) {
            try {
                while (all.next() != null) {
                    // Only a flaw matters yet.
                }
                return null;
            } catch (JsonProcessingException e) {
                return new Piece(firstLine + all.linesRead(), Bytes.EMPTY, all.describe(e));
            }
        }
    }

    /** What {@link #check} has taken of the text. */
    InputStream taken() throws IOException {
        return Channels.newInputStream(copy.position(0));
    }

    /** About a chunk of events, or none at the end. Only for a text with no flaw. */
    List<Piece> next() throws IOException {
        if (values == null) {
            values = new JsonValues(taken());
        }
        List<Piece> pieces = new ArrayList<>();
        long bytes = 0;
        for (JsonValues.Span span; bytes < EventFile.CHUNK_BYTES && (span = values.next()) != null; ) {
            pieces.add(pieceAt(span));
            bytes += span.to() - span.from();
        }
        return pieces;
    }

    @Override
    public void close() throws IOException {
        copy.close();
    }

    private Piece pieceAt(JsonValues.Span span) throws IOException {
        long line = firstLine + span.linesBefore();
        if (span.to() - span.from() > Piece.MAX_BYTES) {
            return Piece.tooLong(line);
        }
        ByteBuffer text = ByteBuffer.allocate((int) (span.to() - span.from()));
        while (text.hasRemaining()) {
            if (copy.read(text, span.from() + text.position()) < 0) {
                throw new IOException("its temporary copy was cut short");
            }
        }
        return new Piece(line, Bytes.of(text.array()), null);
    }

    private InputStream copying(InputStream text) {
        return new FilterInputStream(text) {
            @Override
            public int read(byte[] into, int offset, int length) throws IOException {
                int read = in.read(into, offset, length);
                try {
                    Channels.newOutputStream(copy).write(into, offset, Math.max(read, 0));
                } catch (IOException e) {
                    throw Failure.refused("the temporary folder cannot take a copy of the input, so nothing from line "
                            + firstLine + " on was sent. Make room, or put each event on one line: " + e.getMessage());
                }
                return read;
            }
        };
    }
}
