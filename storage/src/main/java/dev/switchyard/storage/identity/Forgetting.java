package dev.switchyard.storage.identity;

import dev.switchyard.protocol.Settings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Decides what a store forgets, oldest first, and keeps the record of it. */
final class Forgetting {
    private static final int GENERATIONS_FOR_A_RATE = 4;
    /** A node works through them twice a second. */
    private static final int MOST_PARTS = 400;

    private final Settings settings;
    private final Volumes volumes;
    private final SegmentWriter writer;
    private final OpenFiles files;
    private Extent extent;
    private long served;
    /** The count by which it may forget. Its partition may hold that back, so the files cannot tell it. */
    private long allowed;

    private long timeS;

    Forgetting(Settings settings, Volumes volumes, Extent extent, SegmentWriter writer, OpenFiles files) {
        this.settings = settings;
        this.volumes = volumes;
        this.extent = extent;
        this.writer = writer;
        this.files = files;
        dateSegments();
        // The newest generation shows how far the count had come, so that a start does not take all of them for new.
        long longestKeepS = settings.latenessS() + settings.maxFutureS() + 2;
        volumes.segments()
                .reduce((older, newer) -> newer)
                .ifPresent(newest -> served = Math.max(0, endOf(newest).keepThrough() - longestKeepS));
    }

    Extent extent() {
        return extent;
    }

    long served() {
        return served;
    }

    /** A replay passes counts that the files are already beyond. */
    void advance(long servedNow, long logTimeS) {
        served = Math.max(served, servedNow);
        allowed = Math.max(allowed, servedNow);
        timeS = Math.max(timeS, logTimeS);
    }

    void date(long logTimeS) {
        if (!extent.isDated()) {
            extent = extent.dated(logTimeS, settings.latenessS());
            dateSegments();
            retire(List.of());
        }
    }

    private void dateSegments() {
        if (extent.isDated()) {
            volumes.segments().forEach(segment -> segment.date(extent.upgradedAtS(), settings.maxFutureS()));
        }
    }

    /** Nothing but age ends an identity: a node that lacks room refuses new events instead. */
    void forgetExpired(Allowance allowance) {
        long longerS = Math.max(0, allowance.rememberS() - settings.latenessS());
        long unheardS = Math.max(0, timeS - allowance.asOfS());
        List<Segment> expired = volumes.oldest(segment -> segment.isExpiredAt(allowed - unheardS - longerS)
                && segment.serial() <= volumes.tabledThroughSerial()
                && segment.times().latestS() != Extent.UNKNOWN_S);
        if (!expired.isEmpty()) {
            forget(expired);
        }
    }

    private void forget(List<Segment> oldest) {
        long latestS = oldest.stream()
                .mapToLong(segment -> segment.times().latestS())
                .max()
                .orElseThrow();
        // An older release's times are only bounds, and nothing expires within lateness of its time.
        long boundS = timeS == 0 ? latestS : timeS - settings.latenessS();
        boolean undated = oldest.get(oldest.size() - 1).header().format() == SegmentFormat.UNDATED;
        extent = extent.forgot(endOf(oldest.get(oldest.size() - 1)), undated ? Math.min(latestS, boundS) : latestS);
        retire(volumes.forget(oldest));
    }

    /** Records the extent, and deletes the files. */
    void retire(List<Path> unneeded) {
        unneeded.forEach(files::close);
        writer.delete(unneeded, extent);
    }

    Holdings holdings() {
        List<Holdings.Part> parts = new ArrayList<>();
        long recentS = GENERATIONS_FOR_A_RATE * settings.flushS();
        long recent = 0;
        List<Segment> segments = Volume.segmentsOf(volumes.all());
        long gathered = 0;
        for (int i = 0; i < segments.size(); i++) {
            Segment segment = segments.get(i);
            Segment.End end = segment.generationEnd();
            long ageS = end == null ? 0 : served - end.keepThrough() + settings.latenessS();
            recent += end != null && end.closedAtS() > timeS - recentS && ageS <= recentS ? segment.count() : 0;
            gathered += segment.count();
            if (gathered >= volumes.entries() / MOST_PARTS || i == segments.size() - 1) {
                parts.add(new Holdings.Part(ageS, gathered));
                gathered = 0;
            }
        }
        double eventsPerS = (double) recent / recentS;
        // Times that an older release did not store are known once the partition has had a leader.
        return extent.rememberedSinceS() == Extent.UNKNOWN_S
                ? new Holdings(parts, eventsPerS, timeS, timeS)
                : new Holdings(parts, eventsPerS, rememberedSinceS(), extent.forgottenThroughS());
    }

    /** Up to release 0.4, the extent told since when all were in memory, which can be later. */
    private long rememberedSinceS() {
        if (extent.forgottenThrough() < 0 && extent.forgottenThroughS() == Long.MIN_VALUE) {
            return 0;
        }
        return volumes.segments()
                .limit(1)
                .map(Segment::generationEnd)
                .filter(Objects::nonNull)
                .mapToLong(Segment.End::closedAtS)
                .reduce(extent.rememberedSinceS(), Math::min);
    }

    private static Segment.End endOf(Segment segment) {
        return Objects.requireNonNull(segment.generationEnd());
    }
}
