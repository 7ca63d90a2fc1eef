package dev.switchyard.storage.identity;

import dev.switchyard.protocol.Settings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Decides what leaves a store's memory and its disk, oldest first, and keeps the record of what has. */
final class Forgetting {
    /** Each costs every event about 3 µs, so with more a node would do little else. */
    private static final int MOST_SPILLED_VOLUMES = 16;

    private final Settings settings;
    private final Volumes volumes;
    private final SegmentWriter writer;
    private final OpenFiles files;
    private final SweepDepth depth;
    private Extent extent;
    private long served;
    private long timeS;
    private long expiredEntries;
    private long spilledEntries;

    Forgetting(
            Settings settings,
            Volumes volumes,
            Extent extent,
            SegmentWriter writer,
            OpenFiles files,
            SweepDepth depth) {
        this.depth = depth;
        this.settings = settings;
        this.volumes = volumes;
        this.extent = extent;
        this.writer = writer;
        this.files = files;
        dateSegments();
        // The newest generation shows how far the count had come, so that a start does not take all of them for needed.
        long longestKeepS = settings.latenessS() + settings.maxFutureS() + 2;
        volumes.segments()
                .reduce((older, newer) -> newer)
                .ifPresent(newest -> advance(endOf(newest).keepThrough() - longestKeepS, 0));
    }

    Extent extent() {
        return extent;
    }

    long served() {
        return served;
    }

    /** How many of the sealed identities {@code lateness} needs. */
    long neededEntries() {
        return volumes.entries() - expiredEntries;
    }

    /** How many of those are in memory, or will be once it has loaded. */
    long neededEntriesInMemory() {
        return neededEntries() - spilledEntries;
    }

    /** A replay passes counts that the files are already beyond. */
    void advance(long servedNow, long logTimeS) {
        served = Math.max(served, servedNow);
        timeS = Math.max(timeS, logTimeS);
        countExpired();
    }

    void countExpired() {
        List<Segment> expired = expired();
        expiredEntries = Segment.entries(expired);
        depth.expiredThrough(
                expired.isEmpty()
                        ? extent.forgottenThrough()
                        : endOf(expired.get(expired.size() - 1)).index());
        List<Segment> onDisk = volumes.oldest(
                segment -> segment.generationEnd() != null && endOf(segment).index() <= extent.onDiskThrough());
        spilledEntries = Math.max(0, Segment.entries(onDisk) - expiredEntries);
    }

    private List<Segment> expired() {
        return volumes.oldest(segment -> segment.isExpiredAt(served)
                && segment.serial() <= volumes.tabledThroughSerial()
                && segment.times().latestS() != Extent.UNKNOWN_S);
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
            volumes.all().forEach(Volume::recount);
            volumes.changed();
        }
    }

    void keepWithin(Allowance allowance) {
        long longerS = Math.max(0, allowance.rememberS() - settings.latenessS());
        List<Segment> expired = expired();
        List<Segment> forgotten = expired.stream()
                .takeWhile(segment ->
                        segment.isExpiredAt(served - longerS) || endOf(segment).closedAtS() <= allowance.diskAfterS())
                .toList();
        if (!forgotten.isEmpty()) {
            forget(forgotten);
        }
        leaveMemory(expired.size() - forgotten.size(), allowance);
        if (allowance.spills() && extent.isDated() && depth.needed() < MOST_SPILLED_VOLUMES) {
            spill();
        }
        countExpired();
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

    private void leaveMemory(int expiredSegments, Allowance allowance) {
        int left = expiredSegments;
        for (Volume volume : volumes.all()) {
            left -= volume.segments().size();
            if (left < 0) {
                return;
            }
            Segment.End end = endOf(volume.last());
            if (end.closedAtS() > allowance.memoryAfterS() && end.index() > extent.onDiskThrough()) {
                return;
            }
            if (volume.isInMemory()) {
                leaveMemory(volume);
            }
        }
    }

    /** One a generation keeps up with the growth, and leaves the node time to say that it is enough. */
    private void spill() {
        for (Volume volume : volumes.tabled()) {
            if (volume.last().generationEnd() == null) {
                return;
            }
            leaveMemory(volume);
            if (depth.needed() > 0) {
                return;
            }
        }
    }

    private void leaveMemory(Volume volume) {
        volume.close();
        volume.segments().forEach(Segment::dropDirectory);
        volumes.changed();
        extent = extent.leftMemory(endOf(volume.last()));
        retire(List.of());
    }

    /** Records the extent, and deletes the files. */
    void retire(List<Path> unneeded) {
        unneeded.forEach(files::close);
        writer.delete(unneeded, extent);
    }

    Holdings holdings() {
        List<Holdings.Spare> spare = new ArrayList<>();
        int left = expired().size();
        for (int i = 0; left > 0; i++) {
            Volume volume = volumes.all().get(i);
            List<Segment> expired = volume.segments()
                    .subList(0, Math.min(left, volume.segments().size()));
            left -= expired.size();
            boolean whole = expired.size() == volume.segments().size();
            TagFile file = whole ? volume.file() : null;
            long diskBytes = expired.stream().mapToLong(Segment::fileBytes).sum() + (file == null ? 0 : file.bytes());
            long closedAtS = endOf(expired.get(expired.size() - 1)).closedAtS();
            spare.add(
                    new Holdings.Spare(closedAtS, whole && volume.isInMemory() ? volume.memoryBytes() : 0, diskBytes));
        }
        double threads = depth.threadsPerVolume((double) neededEntries() / Math.max(1, settings.latenessS()));
        // Times that an older release did not store are known once the partition has had a leader.
        return extent.rememberedSinceS() == Extent.UNKNOWN_S
                ? new Holdings(spare, timeS, timeS, threads)
                : new Holdings(
                        spare, Math.min(extent.rememberedSinceS(), sweptSinceS()), extent.forgottenThroughS(), threads);
    }

    /** The identities that were accepted from this log time on are in memory, or in a volume that is swept. */
    private long sweptSinceS() {
        if (depth.unswept() > 0) {
            return endOf(volumes.onDisk().get(depth.unswept() - 1).last()).closedAtS();
        }
        if (extent.forgottenThrough() < 0 && extent.forgottenThroughS() == Long.MIN_VALUE) {
            return 0;
        }
        // When the last forgotten generation closed is not stored, so the next one stands in.
        return volumes.onDisk().isEmpty()
                ? Long.MAX_VALUE
                : endOf(volumes.onDisk().get(0).segments().get(0)).closedAtS();
    }

    private static Segment.End endOf(Segment segment) {
        return Objects.requireNonNull(segment.generationEnd());
    }
}
