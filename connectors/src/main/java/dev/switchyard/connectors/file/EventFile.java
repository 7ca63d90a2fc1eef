package dev.switchyard.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.cli.Failure;
import dev.switchyard.protocol.Bytes;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** The events of a file or a pipe, plain or gzipped, a chunk at a time. */
final class EventFile implements Closeable {
    private static final int CHUNK_BYTES = 256 * 1024;
    private static final byte[] GZIP_MARK = {0x1f, (byte) 0x8b};
    private static final byte[] UTF_8_MARK = "\uFEFF".getBytes(UTF_8);
    private static final byte[] UTF_16LE_MARK = {(byte) 0xff, (byte) 0xfe};
    private static final byte[] UTF_16BE_MARK = {(byte) 0xfe, (byte) 0xff};

    private final EventSplitter splitter = new EventSplitter();
    private final boolean mayPause;
    /** A read of a pipe has no time limit of its own, and cannot be interrupted. */
    private final ExecutorService reader = Executors.newSingleThreadExecutor(task -> {
        Thread thread = new Thread(task, "pipe-reader");
        thread.setDaemon(true);
        return thread;
    });

    private final byte[] buffer = new byte[CHUNK_BYTES];
    private final InputStream text;
    private boolean begun;
    private boolean ended;
    private boolean failed;
    private @Nullable Future<Integer> reading;
    /** For the object that is now in doubt. It adds up, so that blank lines which keep coming cannot hold an event. */
    private long waitedNs;

    /** @param file what the source reads, if that can be read twice */
    EventFile(InputStream source, @Nullable Path file) throws IOException {
        mayPause = file == null;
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
        reader.shutdown();
        text.close();
    }

    /** Waits for some input, but not for a whole chunk. A failure to read is the last piece. */
    List<EventSplitter.Piece> next() {
        try {
            if (!begun) {
                begun = true;
                passByteOrderMark();
            }
            int length = read();
            ended = length < 0;
            List<EventSplitter.Piece> pieces = ended ? splitter.finish() : splitter.feed(new Bytes(buffer, 0, length));
            waitedNs = pieces.isEmpty() ? waitedNs : 0;
            return pieces;
        } catch (TimeoutException e) {
            waitedNs = 0;
            return splitter.stopWaiting();
        } catch (IOException e) {
            ended = true;
            failed = true;
            String problem =
                    "the input cannot be read from here on: " + Objects.toString(e.getMessage(), "it ends early");
            return splitter.cutOff(problem);
        }
    }

    /** A read that times out goes on, and the next call takes it up. */
    private int read() throws IOException, TimeoutException {
        Duration patience = mayPause ? splitter.patience() : null;
        if (patience == null && reading == null) {
            return text.read(buffer);
        }
        if (reading == null) {
            reading = reader.submit(() -> text.read(buffer));
        }
        long beganNs = System.nanoTime();
        try {
            int length =
                    patience == null ? reading.get() : reading.get(patience.toNanos() - waitedNs, TimeUnit.NANOSECONDS);
            waitedNs += patience == null ? 0 : System.nanoTime() - beganNs;
            reading = null;
            return length;
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    private static boolean startsWith(InputStream in, byte[] mark) throws IOException {
        in.mark(mark.length);
        byte[] start = in.readNBytes(mark.length);
        in.reset();
        return Arrays.equals(start, mark);
    }
}
