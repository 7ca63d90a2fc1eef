package dev.switchyard.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.cli.Failure;
import dev.switchyard.protocol.Bytes;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The events of a file or a pipe, plain or gzipped, a chunk at a time. */
final class EventFile implements Closeable {
    private static final int CHUNK_BYTES = 256 * 1024;
    private static final byte[] GZIP_MARK = {0x1f, (byte) 0x8b};
    private static final byte[] UTF_8_MARK = "\uFEFF".getBytes(UTF_8);
    private static final byte[] UTF_16LE_MARK = {(byte) 0xff, (byte) 0xfe};
    private static final byte[] UTF_16BE_MARK = {(byte) 0xfe, (byte) 0xff};

    private final EventSplitter splitter;
    private final byte[] buffer = new byte[CHUNK_BYTES];
    private final InputStream text;
    private boolean begun;
    private boolean ended;
    private boolean failed;

    /** @param file what the source reads, if that can be read twice */
    EventFile(InputStream source, @Nullable Path file) throws IOException {
        splitter = new EventSplitter(file == null);
        InputStream raw = new BufferedInputStream(source);
        text = startsWith(raw, GZIP_MARK) ? new BufferedInputStream(CheckedGzip.open(raw, file)) : raw;
    }

    private void passByteOrderMark() throws IOException {
        if (startsWith(text, UTF_16LE_MARK) || startsWith(text, UTF_16BE_MARK)) {
            throw Failure.refused("the input is in UTF-16, but JSON must be UTF-8: save it as UTF-8");
        }
        if (startsWith(text, UTF_8_MARK)) {
            text.skipNBytes(UTF_8_MARK.length);
        }
    }

    boolean hasMore() {
        return !ended;
    }

    boolean wasReadToEnd() {
        return ended && !failed;
    }

    @Override
    public void close() throws IOException {
        text.close();
    }

    /** Waits for some input, but not for a whole chunk. A failure to read is the last piece. */
    List<EventSplitter.Piece> next() {
        try {
            if (!begun) {
                begun = true;
                passByteOrderMark();
            }
            int length = text.read(buffer);
            ended = length < 0;
            return ended ? splitter.finish() : splitter.feed(new Bytes(buffer, 0, length));
        } catch (IOException e) {
            ended = true;
            failed = true;
            String problem =
                    "the input cannot be read from here on: " + Objects.toString(e.getMessage(), "it ends early");
            return splitter.cutOff(problem);
        }
    }

    private static boolean startsWith(InputStream in, byte[] mark) throws IOException {
        in.mark(mark.length);
        byte[] start = in.readNBytes(mark.length);
        in.reset();
        return Arrays.equals(start, mark);
    }
}
