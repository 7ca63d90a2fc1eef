package dev.switchyard.chaos.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.protocol.Json;
import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** A record on disk: gzipped JSON, one {@link Entry} a line. It also keeps the clock that orders them. */
public final class History implements AutoCloseable {
    private static final int BUFFER_BYTES = 1 << 16;

    private final long originUs = System.currentTimeMillis() * 1000;
    private final long originNs = System.nanoTime();
    private final OutputStream file;

    public History(Path path) throws IOException {
        file = new BufferedOutputStream(new GZIPOutputStream(Files.newOutputStream(path)), BUFFER_BYTES);
    }

    public static List<Entry> read(Path path) throws IOException {
        try (BufferedReader lines = new BufferedReader(
                new InputStreamReader(new GZIPInputStream(Files.newInputStream(path), BUFFER_BYTES), UTF_8))) {
            List<Entry> entries =
                    Json.MAPPER.readerFor(Entry.class).<Entry>readValues(lines).readAll();
            if (entries.isEmpty() || !(entries.get(0) instanceof Entry.Start start) || start.format() > Entry.FORMAT) {
                throw new IOException(path + " is not a record of format " + Entry.FORMAT + " or older");
            }
            return entries;
        }
    }

    public long nowUs() {
        return originUs + (System.nanoTime() - originNs) / 1000;
    }

    public long nowS() {
        return nowUs() / 1_000_000;
    }

    public Entry.Span since(long beginUs) {
        return new Entry.Span(beginUs, nowUs());
    }

    public void add(Entry entry) {
        try {
            byte[] line = Json.MAPPER.writeValueAsBytes(entry);
            synchronized (file) {
                file.write(line);
                file.write('\n');
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        synchronized (file) {
            file.close();
        }
    }
}
