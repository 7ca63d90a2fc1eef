package dev.switchyard.conversion.archive;

import dev.switchyard.core.archive.ArchiveOwner;
import dev.switchyard.core.archive.ObjectStore;
import dev.switchyard.core.archive.Series;
import dev.switchyard.core.backup.KeptWindows;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Json;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** All that an archive holds but the logs: a backup that follows the cluster, with its jobs and their jars. */
public final class ArchivedHistory {
    final Series pages;
    final Series cuts;
    final Blobs frames;
    final Blobs jars;

    /**
     * @param pages so many hold its history, and perhaps more
     * @param kept as of after those were read, since a window that expired meanwhile must not pass for an empty one
     */
    record Stored(long number, long pages, ClusterCut cut, KeptWindows kept) {}

    public ArchivedHistory(ObjectStore store, ArchiveOwner owner) {
        pages = new Series(store, owner, "history/");
        cuts = new Series(store, owner, "cuts/");
        frames = new Blobs(store, "frames/");
        jars = new Blobs(store, "jars/");
    }

    HistoryPage page(long number) {
        return Json.decodeExactly(pages.head(number).header, HistoryPage.class);
    }

    /** It has every epoch twice, and is written every few seconds, so it is packed. */
    boolean create(Stored stored) {
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(packed)) {
            Json.MAPPER.writeValue(out, stored);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Bytes header = new Encoder().putVarint(stored.cut.needsLogsThroughS()).bytes();
        return cuts.create(stored.number, header, List.of(Bytes.of(packed.toByteArray())));
    }

    Stored cut(long number) {
        Bytes packed = cuts.head(number).read(0, 1).get(0);
        try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(packed.copy()))) {
            return Json.decodeExactly(Bytes.of(in.readAllBytes()), Stored.class);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The number of the newest cut that can be restored with logs that reach so far. */
    OptionalLong newestCutFor(long logsThroughS) {
        long oldest = cuts.oldest().orElse(0);
        return LongStream.iterate(cuts.newest().orElse(-1), number -> number >= oldest, number -> number - 1)
                .filter(number -> new Decoder(cuts.head(number).header).getVarint() <= logsThroughS)
                .findFirst();
    }

    /** For an archive whose state has taken the place of all this. The cuts go first, so that no restore begins on what is left. */
    public void delete() {
        for (Series series : List.of(cuts, pages)) {
            long newest = series.newest().orElse(-1);
            LongStream.rangeClosed(series.oldest().orElse(0), newest).forEach(series::delete);
        }
        frames.deleteAll();
        jars.deleteAll();
    }

    public Bytes jar(String sha256) {
        return jars.get(sha256);
    }
}
